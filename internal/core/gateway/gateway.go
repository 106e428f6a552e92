// Package gateway is the deterministic core of the client-facing part of a replica. It admits requests by credit,
// passes them to the router, schedules reads within the memory for their responses, and serves the calls that stay
// open: lock waits, watches and backups. It starts no goroutine, performs no I/O and reads no clock.
//
// See journal/decisions/gateway-credit.md.
package gateway

import (
	"cmp"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DefaultMaxWatches is the default of Limits.MaxWatches.
const DefaultMaxWatches = 100_000

// Limits apply to one replica. A field that is 0 has its default.
type Limits struct {
	MaxWatches, MaxLockWaits int
	// MaxBytesInFlight bounds the cost of the unanswered requests in wire.LaneGeneral. The other lanes each have half.
	MaxBytesInFlight int
	// MaxBufferedBytes bounds the unsent responses of reads, watches and backups.
	MaxBufferedBytes int
}

// WithDefaults returns l without a field that is 0.
func (l Limits) WithDefaults() Limits {
	return Limits{
		MaxWatches: cmp.Or(l.MaxWatches, DefaultMaxWatches), MaxLockWaits: cmp.Or(l.MaxLockWaits, 400_000),
		MaxBytesInFlight: cmp.Or(l.MaxBytesInFlight, 128<<20), MaxBufferedBytes: cmp.Or(l.MaxBufferedBytes, 64<<20),
	}
}

// Effects receives the outputs of a Gateway. No method may block or call back into the Gateway.
type Effects interface {
	// Send passes reply to its client, in order, and later passes reply.ChargedBytes to ReportSent.
	Send(reply Reply)
	// ExecuteRead passes call, whose client is connected or has ExecutesReads, to RunReads outside the round. It then sends the
	// result of call.GetReply, if there is one, and passes call to FinishRead.
	ExecuteRead(call *Call)
	// RunTask calls work outside the round, and then done during one.
	RunTask(work, done func())
	// OpenBackup starts a backup of a state that has applied minIndex. Only tasks read it. Close interrupts a Read.
	OpenBackup(origin Origin, minIndex uint64) io.ReadCloser
}

// Gateway is not safe for concurrent use. A round is Advance, any number of inputs, and Flush.
// The next round is due by NextWakeup.
type Gateway struct {
	effects Effects
	submit  func(*router.Call)
	now     time.Duration

	admission
	confirmation
	readScheduler
	openReadTable
	watchTable
	statusPublisher
	shedSelector
	referrer
	link   linkMonitor
	shares shareTable
}

// New returns a Gateway that is not serving until SetStatus. submit queues a call for the router, also from inside
// the router. It must also take the requests of wire.ClassLocal and wire.ClassAdministration that have one response.
func New(limits Limits, submit func(*router.Call), effects Effects) *Gateway {
	g := &Gateway{effects: effects, submit: submit, admission: newAdmission(limits.WithDefaults()), watchTable: newWatchTable()}
	g.status, g.lockWaits = new(wire.GatewayStatus), map[claim][]*lockWait{}
	g.deriveSheddingStatus(g.status)
	g.shares = newShareTable()
	g.internalClient.account = new(account)
	g.updateCredit(false)
	return g
}

// Advance begins a round.
func (g *Gateway) Advance(now time.Duration) {
	g.now = now
	isNewPeriod := g.link.advance(now)
	if isNewPeriod {
		g.removeIdleAccounts()
		g.shares.removeIdlePrincipals()
		g.stepEventBytes = max(g.stepEventBytes, progressStepBytes) // A progress step is due.
	}
	g.updateCredit(isNewPeriod)
}

// Flush ends a round, with a bounded amount of work.
func (g *Gateway) Flush() {
	g.expireConfirmations()
	g.expireReads()
	g.startReadTasks()
	g.startWaitingCalls()
	g.trackOutage()
	g.pushStatus()
	g.advanceProgressWheel()
	g.advanceOpenReads()
	g.maybeLoadHistory()
}

// NextWakeup returns the time at which a round is due without further input.
func (g *Gateway) NextWakeup() time.Duration {
	switch {
	case len(g.due)+len(g.dueLockWaits)+len(g.taskReads)+len(g.lookups) > 0 || g.canStartLargeReads():
		return g.now
	case g.shares.canStartWaitingCall():
		return g.now
	case g.unpushedCount > 0:
		return max(g.nextPushAt, g.now+time.Millisecond)
	default:
		return g.now + ProbePeriod
	}
}

// Load is what the clients hold.
type Load struct {
	Watches, LockWaits, BytesInFlight, UnsentBytes int
	// ShedFraction is the argument of SetShedFraction.
	ShedFraction float64
}

// GetLoad returns the current values.
func (g *Gateway) GetLoad() Load {
	return Load{
		Watches: g.total[budgetWatches], LockWaits: g.total[budgetLockWaits], UnsentBytes: g.total[budgetUnsent],
		BytesInFlight: g.total[wire.LaneGeneral] + g.total[wire.LaneRenewals] + g.total[wire.LaneReleases],
		ShedFraction:  g.shedFraction,
	}
}

// queue is first in, first out.
type queue[T any] []T

func (q *queue[T]) push(items ...T) { *q = append(*q, items...) }

func (q *queue[T]) pop() T {
	first := (*q)[0]
	clear((*q)[:1])
	if len(*q) == 1 {
		*q = (*q)[:0] // A queue that is mostly empty then needs no allocation.
	} else {
		*q = (*q)[1:]
	}
	return first
}

func (q *queue[T]) takeAll() []T {
	items := *q
	*q = nil
	return items
}
