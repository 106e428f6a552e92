// Package router is the deterministic core of a gateway. It keeps each request until it has the
// result, sends it to the current primary, and resends it after a failover, so that clients
// need not notice one. It performs no I/O and reads no clock.
//
// A mutation's result comes from the gateway's own replica when that applies the entry, so it
// arrives even if the primary crashes after the commit. A read is served from the local state once that
// has reached a read index from the primary. A gateway whose replica lags relays whole requests instead.
//
// The router of a subscriber sends to its parent in place of the primary, and that of a parent serves its children.
package router

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// CallTimeout is how long a request may wait for a primary and its result.
	CallTimeout = 10 * time.Second
	// readRetryInterval spaces the requests for a read that all voters have failed to confirm, and those to a late
	// confirmer.
	readRetryInterval = 250 * time.Millisecond
	// HedgeDelay is how long a replica waits for the confirmation of its preferred peer before it asks all voters.
	HedgeDelay = 4 * time.Millisecond
)

// Call is a validated request and the function that receives its response, exactly once.
type Call struct {
	Request *wire.Request
	Caller  *logwire.Caller
	Done    func(*wire.Response)
	// Owner is for the submitter.
	Owner any
	// IsBulk makes a small request queue with the large ones.
	IsBulk bool
	// IsClientClosed, if not nil, points to a value that is true once nobody waits for the response.
	IsClientClosed *bool
	// Timeline, if not nil, receives the times of the call's steps.
	Timeline *Timeline

	deadline time.Duration
	// relayingPeer, unless it is empty, is the gateway that relayed the call.
	relayingPeer string
	// childRequest, if not nil, makes the call a child's request for a read index. It has no Request.
	childRequest *peerwire.ReadIndex
	forwarding
}

// View is what the local replica knows about the cell.
type View struct {
	// Primary is empty while there is none.
	Primary string
	Term    uint64
	// Lagging says that the local state is too far behind to wait for.
	Lagging bool
	// Stale says that a lagging state is also too far behind for open reads.
	Stale bool
	// LeaseClock is a recent lower bound of the primary's lease clock.
	LeaseClock time.Duration
	// StateFormat is a lower bound of the format of the primary's state.
	StateFormat uint32
	// CreditBytes is the primary's bound on this gateway's unanswered small, and large, mutations. One is always
	// allowed.
	CreditBytes int
	// Membership is the newest known membership, or nil. It is never modified.
	Membership *peerwire.Membership
	// Distances, which can be nil, orders the confirmers of reads.
	Distances *placement.Distances

	// IsSubscriber says that the member is outside the Raft configuration. It then relays only priority requests.
	IsSubscriber bool
	// Parent, unless it is empty, takes the requests in place of Primary. RouteEpoch is that parent's.
	Parent     string
	RouteEpoch uint64
}

// getUpstream returns the member that takes this router's requests.
func (v *View) getUpstream() string { return cmp.Or(v.Parent, v.Primary) }

func (v *View) hasRouteOf(other *View) bool {
	return v.Primary == other.Primary && v.Term == other.Term && v.Parent == other.Parent &&
		v.RouteEpoch == other.RouteEpoch
}

// Effects receives the I/O that a Router requests. No method may block or call back into the Router.
type Effects interface {
	// Send transmits message at most once; peer can be the local replica. It must be safe to call
	// from wherever Call.Done is called.
	Send(peer string, message *peerwire.PeerMessage)
	// CountQueuedBytes returns the size of the forwarded requests and relayed replies for peer that have not left yet.
	CountQueuedBytes(peer string) int
	// ExecuteReads answers calls from local state that has applied minIndex, or with UNAVAILABLE.
	ExecuteReads(calls []*Call, minIndex uint64)
	// FindChecksum returns the local state's checksum after one of its latest entries.
	FindChecksum(index uint64) (checksum uint64, found bool)
	// Administer executes request on the local replica. done gets UNAVAILABLE if that is not the primary.
	Administer(request *wire.Administer, principal string, done func(*wire.Response))
}

// Router is not safe for concurrent use. The caller repeats: Advance, any number of inputs, Flush.
type Router struct {
	name    string
	nonce   uint64
	effects Effects

	now  time.Duration
	view View
	// target is the last view with a primary, to which the pending requests were sent.
	target View
	// pendingRelays holds the unanswered mutations that other gateways have relayed.
	pendingRelays map[relayKey]bool
	// routedSince is when the primary or the term last changed.
	routedSince time.Duration
	// routeEpoch changes whenever the children's commands may have been lost. It starts at a random value.
	routeEpoch   uint64
	forwarder    forwarder
	reader       reader
	relayedReads []*relayedReads
}

// New returns the router of the replica called name. nonce is random, and not 0.
func New(name string, nonce uint64, effects Effects) *Router {
	return &Router{
		name: name, nonce: nonce, effects: effects, routeEpoch: nonce, pendingRelays: map[relayKey]bool{},
		forwarder: forwarder{callByToken: map[uint64]*Call{}},
	}
}

// Advance sets the time.
func (r *Router) Advance(now time.Duration) { r.now = now }

// Submit accepts a mutation, a linearizable read or an Administer request.
func (r *Router) Submit(call *Call) {
	call.deadline = r.now + CallTimeout
	call.Timeline.recordSubmit(r.now, r.view.Primary != "")
	switch {
	case r.view.IsSubscriber && r.view.Stale && (isRead(call) || !call.Request.HasPriority()):
		call.Done(wire.NewErrorResponse(wire.Code_UNAVAILABLE, "gateway %q is catching up; use another member", r.name))
	case isRead(call):
		r.reader.fresh = append(r.reader.fresh, call)
	default:
		r.enqueue(call)
	}
}

func isRead(call *Call) bool {
	class := call.Request.Class()
	return class == wire.ClassRead || class == wire.ClassOpenRead
}

// SetView reports a change in the local replica's view.
func (r *Router) SetView(view View) {
	hadPrimary := r.view.Primary != ""
	r.view = view
	if view.Primary == "" {
		return
	}
	if !hadPrimary {
		r.dropAbandonedRenewals()
		r.dropRelayedRenewals()
	}
	if r.target.Primary == r.name && view.Primary != r.name {
		r.abandonRelayedCalls()
	}
	if !view.hasRouteOf(&r.target) {
		r.restartRoute()
	} else if view.Lagging != r.target.Lagging && !view.IsSubscriber {
		r.restartReads()
	}
	for index := range laneCount {
		if view.relaysLane(index) != r.target.relaysLane(index) {
			r.requeueLane(index)
		}
	}
	if view.Primary != r.target.Primary || view.Membership != r.target.Membership {
		r.reader.confirmers = newConfirmerSet(r.name, view, r.target.Primary)
		r.repeatReads()
	} else if view.Distances != r.target.Distances {
		r.reader.confirmers.sortCandidates(view.Distances)
	}
	if view.Primary != r.target.Primary || view.Term != r.target.Term {
		r.routedSince = r.now
	}
	r.target = view
}

// ReportReconnect reports that messages to peer may have been lost.
func (r *Router) ReportReconnect(peer string) {
	if peer == r.target.getUpstream() {
		r.restartRoute()
	}
}

// ResetState reports that the local state was replaced by one at appliedIndex, skipping results.
func (r *Router) ResetState(appliedIndex uint64) {
	r.forwarder.resetCount++
	r.restartReads()
	r.resendAll()
	r.SetApplied(appliedIndex)
}

// ExpireCalls ends all pending calls as their deadlines would.
func (r *Router) ExpireCalls() {
	r.now += CallTimeout
	r.checkLaneTimeouts()
	r.expireReads()
	r.now -= CallTimeout
}

// restartRoute resends the requests that may have been lost, and makes the children do the same.
func (r *Router) restartRoute() {
	if !defect.IsEnabled(defect.KeepRouteEpoch) {
		r.routeEpoch++
	}
	r.dropRelayedRenewals()
	r.resendAll()
}

func (r *Router) resendAll() {
	for index := range laneCount {
		r.requeueLane(index)
	}
	r.repeatReads()
}

// Accepts reports whether message is for the Router rather than for the replica's core.
func Accepts(message *peerwire.PeerMessage) bool {
	return message.IsForParent || message.ReadIndexReply != nil || message.RelayRequest != nil ||
		message.RelayReply != nil
}

// Step processes a message from a replica of this cell.
func (r *Router) Step(peer string, message *peerwire.PeerMessage) {
	switch {
	case message.IsForParent:
		r.stepChild(peer, message)
	case message.ReadIndexReply.GetGatewayNonce() == r.nonce,
		message.ReadIndexReply != nil && r.view.IsSubscriber && defect.IsEnabled(defect.AcceptForeignReadIndex):
		r.receiveReadIndex(peer, message.ReadIndexReply)
	case message.RelayReply.GetGatewayNonce() == r.nonce:
		r.receiveRelayReply(peer, message.RelayReply)
	case message.RelayRequest != nil && r.target.Primary == r.name:
		r.receiveRelayRequest(peer, message)
	}
}

// Flush runs due timers and sends what is pending.
func (r *Router) Flush() {
	r.checkLaneTimeouts()
	r.expireReads()
	r.executeRelayedReads()
	if r.view.Primary != "" {
		r.requestReadIndex()
		r.sendQueued()
	}
}

// NextWakeup returns the time at which Flush is due without further input.
func (r *Router) NextWakeup() time.Duration {
	if retryTime, isNeeded := r.reader.getRetryTime(); isNeeded && r.view.Primary != "" {
		return retryTime
	}
	return r.now + readRetryInterval // The other timeouts are seconds long.
}

func (r *Router) newUnavailableResponse() *wire.Response {
	return wire.NewErrorResponse(
		wire.Code_UNAVAILABLE,
		"replica %q received no answer from a primary within %v",
		r.name,
		CallTimeout,
	)
}
