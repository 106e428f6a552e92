// Package node is the deterministic state machine of one member's process: a voter or a subscriber, the router and
// the gateway. It starts no goroutine, performs no I/O and reads no clock. The server's loop and the
// simulator drive it in rounds.
package node

import (
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/shedding"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/core/trust"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Effects receives the outputs of a Node, during a round. No method may block or call back into the Node.
type Effects interface {
	// Send transmits message to another replica, at most once. The driver may hold it until the round ends.
	Send(peer string, message *peerwire.PeerMessage)
	// CountQueuedBytes is router.Effects.CountQueuedBytes.
	CountQueuedBytes(peer string) int
	// SetPeers replaces the addresses of the other replicas.
	SetPeers(addressByName map[string]string)
	// SetMachine reports that machine serves the reads from now on.
	SetMachine(machine *state.Machine)
	// Publish reports confirmed events, before any response at their revisions.
	Publish(publication apply.Publication)
	// ExecuteLocally answers GetStatus, GetTraffic, InitializeCell, ConfirmDisk or Promote outside the round,
	// and calls call.Done during one.
	ExecuteLocally(call *router.Call)
	// AddConditions completes status outside the round, and then passes done to Node.Step.
	AddConditions(status *wire.ReplicaStatus, done Input)
}

// Node lives as long as its process, and is not safe for concurrent use. A round is Advance with a clock reading taken
// after the inputs arrived, Step for each input, and Flush. The next round is due by NextWakeup.
type Node struct {
	// ObserveReads, if set, sees the reads that the router releases.
	ObserveReads func(machine *state.Machine, calls []*router.Call, minIndex uint64)
	// PollInterval is the mean time between two polls of the clients under load. With 0 they never wait.
	PollInterval time.Duration

	name string
	// isRestricted says that the member has a gateway certificate.
	isRestricted bool
	effects      Effects
	now          time.Duration

	// replica is nil while the data directory is being opened or replaced. cellID, genesis and machine outlive it.
	replica *Replica
	cellID  uint64
	genesis *peerwire.Genesis
	machine *state.Machine
	// lastCellID is the latest cellID that was not 0.
	lastCellID uint64
	// minGeneration is the latest generation that this process has known.
	minGeneration uint64
	// promotedCell is the latest successor that standby members have formed, or nil.
	promotedCell *peerwire.Genesis
	// isStandby says that the latest replica was a standby member.
	isStandby bool
	// wasRaftMember says that the latest replica was a voter or a learner.
	wasRaftMember bool
	// detachedHeartbeatAt is when a heartbeat last arrived while replica was nil.
	detachedHeartbeatAt time.Duration

	directories directories
	referrals   referralSchedule
	clientMoves clientMoves

	gateway *gateway.Gateway
	router  *router.Router
	shedder *shedding.Controller
	view    router.View
	// internal holds the inputs that the parts of the node pass to each other, so that none is reentered.
	internal []Input
	waits    []Wait

	// servingUntil is when the clients learn that there is no primary. It is 0 until there has been one.
	servingUntil time.Duration
	status       gatewayStatus
	isRetiring   bool
	// wasSlowPrimary is the result of Core.WasSlowPrimary in the previous round.
	wasSlowPrimary bool
	// aliasIDs are those of the latest status, and were derived from aliasMembership.
	aliasIDs        []uint64
	aliasMembership *peerwire.Membership

	// load counts the rounds with a request of a client or a peer, and clientLoad each request of a client.
	load, clientLoad loadMeter
	isPaced          bool
	// hasPolled is set from BeginPoll, which was at polledAt, until the end of the next round.
	hasPolled bool
	polledAt  time.Duration
	deferred  []deferredMessage
	// childRequests wait for the next poll, as the clients do.
	childRequests []Message
	// backlogUntil is when the latest report of a backlog of connections ends.
	backlogUntil time.Duration
	// contactedPeers get a frame in this round.
	contactedPeers []string
}

// New returns the node of the replica called name. gatewayNonce is random apart from trust.RestrictedNonceBit,
// and not 0.
func New(name string, gatewayNonce uint64, effects Effects, limits gateway.Limits, clients gateway.Effects) *Node {
	n := &Node{name: name, effects: effects, isRestricted: gatewayNonce&trust.RestrictedNonceBit != 0}
	n.gateway = gateway.New(limits, n.routeCall, clients)
	n.router = router.New(name, gatewayNonce, routerEffects{n})
	n.shedder = shedding.New(shedderEffects{n})
	return n
}

// Core returns nil unless a voter is attached.
func (n *Node) Core() *replica.Core {
	if n.replica == nil {
		return nil
	}
	return n.replica.Core
}

// Subscriber returns nil unless a subscriber is attached.
func (n *Node) Subscriber() *subscriber.Core {
	if n.replica == nil {
		return nil
	}
	return n.replica.Subscriber
}

// Now returns the time of the current round.
func (n *Node) Now() time.Duration { return n.now }

// CellID returns that of the latest replica.
func (n *Node) CellID() uint64 { return n.cellID }

// Advance begins a round.
func (n *Node) Advance(now time.Duration) {
	n.now = now
	if n.view.Primary != "" {
		n.servingUntil = now + notServingDelay + n.gateway.GetSendInterval()
	}
	n.gateway.Advance(now)
	n.router.Advance(now)
	if n.replica == nil {
		n.expireDetachedPrimary()
		return
	}
	n.replica.Member.Advance(now)
	n.replica.log.Advance(now)
	n.replica.publisher.Advance(now)
	n.replica.Member.SetDamage(n.machine.Damage())
	if core := n.Core(); core != nil {
		core.Proposer().SetLoaded(n.isPaced)
	}
}

// Step processes one input.
func (n *Node) Step(input Input) { input.applyTo(n) }

// Submit passes call to the router before the round ends. Unlike Step, it may be called from a Call.Done.
func (n *Node) Submit(call *router.Call) { n.internal = append(n.internal, Request{call}) }

// Flush ends a round: it runs due timers and emits all pending effects.
func (n *Node) Flush() {
	n.stepChildRequests()
	n.reportLoad()
	n.flushShedder()
	n.flushReferrals()
	n.flushRouterAndCore()
	n.updateStatus()
	n.gateway.Flush()
	hasChildRequests := n.stepChildRequests()
	if hasChildRequests || len(n.internal) > 0 {
		n.flushRouterAndCore()
	}
	if n.replica != nil {
		n.updateDirectory()
		n.serveChildren()
		n.replica.dispatchBatches()
	}
	n.updatePacing()
	n.sendDeferred()
	n.waits = slices.DeleteFunc(n.waits, func(isDone Wait) bool { return isDone(n) })
}

func (n *Node) flushRouterAndCore() {
	n.flushRouter()
	for isPending := true; isPending; isPending = n.flushRouter() {
		n.flushCore()
	}
}

// flushRouter reports whether the core may have received an input.
func (n *Node) flushRouter() (hasStepped bool) {
	for n.router.Flush(); len(n.internal) > 0; n.router.Flush() {
		for index := 0; index < len(n.internal); index++ { //nolint:intrange // An input can append further ones.
			n.Step(n.internal[index])
		}
		clear(n.internal)
		n.internal, hasStepped = n.internal[:0], true
	}
	return hasStepped
}

func (n *Node) flushCore() {
	current := n.replica
	if current == nil {
		return
	}
	if n.isRetiring && current.Core != nil {
		current.Core.Retire()
	}
	if current.Subscriber != nil && n.view.Primary == "" {
		current.Subscriber.SetStoredSubscribers(n.machine.GetSubscribers())
	}
	current.Member.Flush()
	if cause := current.Member.StopReason(); cause != nil {
		if replacement, ok := errors.AsType[*subscriber.ReplacementError](cause); ok {
			n.setSuccessor(replacement.Successor)
		}
		n.Step(Detach{current})
		current.workers.Stop(cause)
	}
}

// NextWakeup returns the time at which a round is due without further input.
func (n *Node) NextWakeup() time.Duration {
	wakeup := min(n.router.NextWakeup(), n.gateway.NextWakeup())
	if n.isPaced {
		wakeup = min(wakeup, n.getPollDeadline())
	} else if n.view.Primary != "" {
		wakeup = min(wakeup, n.shedder.NextWakeup(n.now))
	}
	if len(n.childRequests) > 0 && !n.isPaced {
		return n.now
	}
	if n.replica != nil {
		return min(wakeup, n.replica.Member.NextWakeup(), n.replica.publisher.NextWakeup())
	}
	return wakeup
}

// Retire begins a planned stop: clients are sent elsewhere, and the primary role is transferred.
func (n *Node) Retire() { n.isRetiring = true }

// IsRetired reports whether a planned stop has no role transfer left to wait for.
func (n *Node) IsRetired() bool { return n.isRetiring && (n.Core() == nil || !n.Core().CanTransfer()) }

func (n *Node) send(peer string, message *peerwire.PeerMessage) {
	if peer == n.name {
		n.internal = append(n.internal, Message{peer, message})
	} else {
		n.sendToPeer(peer, message)
	}
}

// routerEffects implements router.Effects.
type routerEffects struct{ *Node }

func (n routerEffects) Send(peer string, message *peerwire.PeerMessage) {
	message.CellId = n.cellID
	n.send(peer, message)
}

func (n routerEffects) CountQueuedBytes(peer string) int { return n.effects.CountQueuedBytes(peer) }

func (n routerEffects) FindChecksum(index uint64) (checksum uint64, found bool) {
	if n.replica == nil {
		return 0, false
	}
	return n.replica.Member.FindChecksum(index)
}
