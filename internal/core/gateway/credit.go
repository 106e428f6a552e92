package gateway

import (
	"maps"
	"math"
	"math/bits"
	"time"

	"google.golang.org/protobuf/proto"

	logbudget "github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Clients share each budget by a dynamic threshold: an account may take more only while it holds at most a fixed
// fraction of what is still free. However many clients flood, a part stays free for those that hold little.
//
// A window is under half of that threshold, so the requests in flight are still admitted after it has shrunk.
// It is a power of two, so it rarely changes.
//
// The budget bounds memory, and would take seconds to work off. Above a target backlog, the accounts with unanswered
// requests therefore get equal windows that add up to that target. These double again once half of it is free.
const (
	shareDivisor   = 7
	windowDivisor  = 16
	backlogDivisor = 8
	// A principal is light while it holds at most 1/lightShareDivisor of an equal share of that backlog.
	lightShareDivisor = 4
	// SmallMessageBytes bounds the requests and responses of which an account may have one even if nothing is free.
	SmallMessageBytes    = 8 << 10
	maxConcurrentBackups = 2

	// The credit reports a write backlog for writeBacklogDuration after a mutation has taken writeBacklogLatency, which
	// is half of the time after which a client can hedge it. A gateway that completes nothing thus reports none.
	writeBacklogLatency  = 150 * time.Millisecond
	writeBacklogDuration = time.Second
)

// budget is a wire.Lane, or one of these.
type budget = wire.Lane

const (
	// budgetUnsent is in bytes, like the lanes. The others count calls.
	budgetUnsent = budget(wire.LaneCount + iota)
	budgetLockWaits
	budgetWatches
	budgetBackups
	budgetCount
)

var budgetDescriptions = [budgetCount]string{
	wire.LaneGeneral: "bytes of requests in flight", wire.LaneRenewals: "bytes of renewals in flight", wire.LaneReleases: "bytes of releases in flight",
	budgetUnsent: "bytes of unsent responses", budgetLockWaits: "lock waits", budgetWatches: "watches", budgetBackups: "backups",
}

// account is the unit of fairness: one framed connection, or all clients with one Client.AccountName.
type account struct {
	held          [budgetCount]int
	mutationCount int
	readCostBytes int
	largeReads    queue[*Call]
	// isQueued is set while the account is in readScheduler.largeReaders.
	isQueued bool
}

type admission struct {
	limit, total [budgetCount]int
	// refusals are formatted once, so that a flood costs little.
	refusals      [budgetCount]*wire.Error
	accountByName map[string]*account
	// activeCount accounts hold a part of wire.LaneGeneral.
	activeCount int
	// credit is immutable. The clients of a principal whose requests all fit in lightCredit's window get that instead, so
	// that the connections of another principal do not shrink their windows.
	credit, lightCredit                 *wire.Credit
	writeBacklogUntil, writeCompletedAt time.Duration
	// electedAt is the time of the latest RecordNewPrimary.
	electedAt time.Duration
	// completions measures the cost of the answered requests of wire.LaneGeneral.
	completions logbudget.RateMeter
}

func newAdmission(limits Limits) admission {
	a := admission{accountByName: map[string]*account{}, limit: [budgetCount]int{
		wire.LaneGeneral: limits.MaxBytesInFlight, wire.LaneRenewals: limits.MaxBytesInFlight / 2, wire.LaneReleases: limits.MaxBytesInFlight / 2,
		budgetUnsent: limits.MaxBufferedBytes, budgetLockWaits: limits.MaxLockWaits, budgetWatches: limits.MaxWatches, budgetBackups: maxConcurrentBackups,
	}}
	for kind, description := range budgetDescriptions {
		a.refusals[kind] = wire.NewError(wire.Code_OVERLOADED, "too many %s: this client has its share of the replica's limit of %d", description, a.limit[kind])
	}
	return a
}

func (a *admission) getAccount(name string) *account {
	found := a.accountByName[name]
	if found == nil {
		if found = new(account); name != "" {
			a.accountByName[name] = found
		}
	}
	return found
}

func (a *admission) removeIdleAccounts() {
	maps.DeleteFunc(a.accountByName, func(_ string, owner *account) bool { return owner.held == [budgetCount]int{} })
}

func (a *admission) getFree(kind budget) int { return a.limit[kind] - a.total[kind] }

func (a *admission) isWithinShare(kind budget, held int) bool {
	if kind <= budgetUnsent {
		held *= shareDivisor
	}
	return max(held, 1) <= a.getFree(kind)
}

// admit charges amount to owner, or returns OVERLOADED.
func (a *admission) admit(owner *account, kind budget, amount int) *wire.Error {
	isOnlySmallRequest := kind < budgetUnsent && owner.held[kind] == 0 && amount <= SmallMessageBytes
	if !isOnlySmallRequest && !a.isWithinShare(kind, owner.held[kind]) {
		return a.refusals[kind]
	}
	a.charge(owner, kind, amount)
	return nil
}

// charge releases if amount is negative.
func (a *admission) charge(owner *account, kind budget, amount int) {
	if kind == wire.LaneGeneral {
		a.activeCount += min(owner.held[kind]+amount, 1) - min(owner.held[kind], 1)
	}
	owner.held[kind] += amount
	a.total[kind] += amount
}

// returnCredit follows the response to call. hasResult is false for a refusal, which shows no capacity.
func (g *Gateway) returnCredit(call *Call, hasResult bool) {
	g.charge(call.Client.account, call.lane, -call.costBytes)
	if hasResult && call.lane == wire.LaneGeneral {
		g.completions.RecordCompletion(g.now, call.costBytes)
	}
}

// RecordNewPrimary reports that the member has learned of a new primary. The wait of a mutation for that election shows
// no backlog, and must not keep the clients of the failed primary from hedging their writes here.
func (g *Gateway) RecordNewPrimary() { g.electedAt = g.now }

// recordWriteLatency takes the response to a mutation.
func (g *Gateway) recordWriteLatency(call *Call, response *wire.Response) {
	code := response.GetError().GetCode()
	hasResult := !code.IsRetryable() && code != wire.Code_OUTCOME_UNKNOWN
	if !hasResult || call.lane != wire.LaneGeneral {
		return
	}
	g.writeCompletedAt = g.now
	if g.now-max(call.admittedAt, g.electedAt) >= writeBacklogLatency && !call.routed.Request.IsLargeWrite() {
		g.writeBacklogUntil = g.now + writeBacklogDuration
	}
}

// getTargetBacklogBytes returns what the gateway has recently completed in a second, within the bounds of its memory.
// A smaller backlog would hold the clients below that rate whenever a stall delays their requests.
func (g *Gateway) getTargetBacklogBytes() int {
	limitBytes := g.limit[wire.LaneGeneral]
	return min(max(g.completions.GetPeakBytesPerSecond(), limitBytes/backlogDivisor), limitBytes/2)
}

func (g *Gateway) updateCredit(isNewPeriod bool) {
	roundDown := func(sizeBytes int) uint32 { return 1 << bits.Len(uint(max(sizeBytes, 0)/2)) }
	computeWindow := func(freeBytes int) uint32 { return roundDown((freeBytes - 1) / windowDivisor) }
	windowBytes := g.credit.GetWindowBytes()
	switch backlogBytes, targetBytes := g.total[wire.LaneGeneral], g.getTargetBacklogBytes(); {
	case backlogBytes == 0:
		windowBytes = math.MaxUint32
	case backlogBytes > targetBytes && isNewPeriod:
		windowBytes = roundDown(targetBytes / g.activeCount)
	case backlogBytes > targetBytes:
		windowBytes = min(windowBytes, roundDown(targetBytes/g.activeCount))
	case isNewPeriod && backlogBytes <= targetBytes/2:
		windowBytes *= 2
	}
	windowBytes = min(windowBytes, computeWindow(g.getFree(wire.LaneGeneral)))
	reservedBytes := computeWindow(min(g.getFree(wire.LaneRenewals), g.getFree(wire.LaneReleases)))
	intervalMs := uint32(g.GetSendInterval() / time.Millisecond)
	hasWriteBacklog := g.now < g.writeBacklogUntil
	if !hasWriteBacklog && g.credit.GetHasWriteBacklog() && g.unpushedCount == 0 {
		g.unpushedCount, g.nextPushAt, g.pushSlowdown = len(g.connections), g.now, 1
	}
	if windowBytes != g.credit.GetWindowBytes() || reservedBytes != g.credit.ReservedWindowBytes ||
		intervalMs != g.credit.SendIntervalMs || hasWriteBacklog != g.credit.HasWriteBacklog {
		g.credit = &wire.Credit{
			WindowBytes: windowBytes, ReservedWindowBytes: reservedBytes, SendIntervalMs: intervalMs,
			HasWriteBacklog: hasWriteBacklog,
		}
	}
	if principalCount := len(g.shares.loadByPrincipal); principalCount > 0 {
		shareBytes := g.limit[wire.LaneGeneral] / backlogDivisor / principalCount
		windowBytes = max(windowBytes, min(roundDown(shareBytes/lightShareDivisor), computeWindow(g.getFree(wire.LaneGeneral))))
	}
	g.updateLightCredit(windowBytes)
}

func (g *Gateway) updateLightCredit(windowBytes uint32) {
	common, light := g.credit, g.lightCredit
	switch {
	case windowBytes == common.WindowBytes:
		g.lightCredit = common
	case windowBytes != light.WindowBytes, common.ReservedWindowBytes != light.ReservedWindowBytes,
		common.SendIntervalMs != light.SendIntervalMs, common.HasWriteBacklog != light.HasWriteBacklog:
		g.lightCredit = proto.CloneOf(common)
		g.lightCredit.WindowBytes = windowBytes
	}
}

func (g *Gateway) getCredit(c *Client) *wire.Credit {
	if g.lightCredit == g.credit || g.shares.loadByPrincipal[c.Caller.GetPrincipal()].getHeldBytes() > int(g.lightCredit.WindowBytes) {
		return g.credit
	}
	return g.lightCredit
}

func (g *Gateway) hasOutdatedCredit(c *Client) bool {
	return c.isConnected && c.sentCredit != g.getCredit(c)
}

// awaitsEndedBacklog reports whether c expects a backlog to explain the wait of its writes, although none completes.
func (g *Gateway) awaitsEndedBacklog(c *Client) bool {
	return c.sentCredit.GetHasWriteBacklog() && c.account.mutationCount > 0 &&
		g.now >= g.writeCompletedAt+writeBacklogDuration
}

// maybePushCredit sends a smaller window at once. Any other change waits for the next response.
func (g *Gateway) maybePushCredit(c *Client) {
	credit := g.getCredit(c)
	isSmaller := credit.WindowBytes < c.sentCredit.GetWindowBytes() ||
		credit.ReservedWindowBytes < c.sentCredit.GetReservedWindowBytes()
	if c.isConnected && isSmaller {
		g.sendStatus(Origin{Client: c})
	}
}
