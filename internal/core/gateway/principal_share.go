package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Started requests share the log, the applier and the socket loops in order of arrival, so a principal with many
// connections could put thousands ahead of everybody else's. If the access rules admit several principals, each therefore
// has a window for its started mutations and one for its started reads. Its other requests wait here, where they delay
// nobody else, and its accounts take turns. See journal/decisions/principal-shares.md.
const (
	mutationShareBytes = 256 * wire.RequestOverheadBytes
	readShareBytes     = 512 * wire.RequestOverheadBytes
	// The calls of one turn start together, so their replies share a packet.
	turnBytes = 8 * wire.RequestOverheadBytes
	// The windows grow in proportion if even the fastest request took longer than shareLatency, as over a long link.
	shareLatency      = 5 * time.Millisecond
	shareQueueTimeout = router.CallTimeout / 2
)

var shareTimeoutError = wire.NewError(wire.Code_OVERLOADED,
	"the request waited over %v behind others of the same principal", shareQueueTimeout)

// shareWindow sizes the windows of all principals for one class of requests.
type shareWindow struct {
	baseBytes int
	// minLatency is 0 until a request has succeeded. A minimum cannot grow with the queue that the window permits.
	minLatency time.Duration
}

func (w *shareWindow) getBytes() int { return w.baseBytes * max(int(w.minLatency/shareLatency), 1) }

// share has the requests of one principal and class.
type share struct {
	window                     *shareWindow
	startedBytes, waitingBytes int
	// turns has the keys of waitingByAccount, each of which has a call.
	turns            queue[*account]
	waitingByAccount map[*account]queue[*Call]
}

func (s *share) isFull() bool { return s.startedBytes >= s.window.getBytes() }

func (s *share) pushWaiting(call *Call) {
	owner := call.Client.account
	if s.waitingByAccount == nil {
		s.waitingByAccount = map[*account]queue[*Call]{}
	}
	calls := s.waitingByAccount[owner]
	if len(calls) == 0 {
		s.turns.push(owner)
	}
	s.waitingByAccount[owner] = append(calls, call)
	s.waitingBytes += call.costBytes
}

// takeTurn returns the next account's oldest calls, up to turnBytes and at least one.
func (s *share) takeTurn() (taken []*Call) {
	owner := s.turns.pop()
	calls := s.waitingByAccount[owner]
	for takenBytes := 0; len(calls) > 0 && (takenBytes == 0 || takenBytes+calls[0].costBytes <= turnBytes); {
		takenBytes += calls[0].costBytes
		s.waitingBytes -= calls[0].costBytes
		taken = append(taken, calls.pop())
	}
	if len(calls) == 0 {
		delete(s.waitingByAccount, owner)
	} else {
		s.waitingByAccount[owner] = calls
		s.turns.push(owner)
	}
	return taken
}

type principalLoad struct{ mutations, reads share }

// getHeldBytes accepts nil for an idle principal.
func (p *principalLoad) getHeldBytes() int {
	if p == nil {
		return 0
	}
	return p.mutations.startedBytes + p.mutations.waitingBytes + p.reads.startedBytes + p.reads.waitingBytes
}

// shareUse is the part of a Call that holds a share.
type shareUse struct {
	// share is nil unless the call counts in its startedBytes.
	share     *share
	startedAt time.Duration
	// shareDeadline ends the wait for room in the share.
	shareDeadline time.Duration
}

type shareTable struct {
	mutationWindow, readWindow shareWindow
	loadByPrincipal            map[string]*principalLoad
	// backlogged has the shares with waiting calls.
	backlogged []*share
}

func newShareTable() shareTable {
	return shareTable{
		mutationWindow:  shareWindow{baseBytes: mutationShareBytes},
		readWindow:      shareWindow{baseBytes: readShareBytes},
		loadByPrincipal: map[string]*principalLoad{},
	}
}

func (t *shareTable) getShare(principal string, class wire.Class) *share {
	load := t.loadByPrincipal[principal]
	if load == nil {
		load = &principalLoad{mutations: share{window: &t.mutationWindow}, reads: share{window: &t.readWindow}}
		t.loadByPrincipal[principal] = load
	}
	if class == wire.ClassRead {
		return &load.reads
	}
	return &load.mutations
}

func (t *shareTable) removeIdlePrincipals() {
	maps.DeleteFunc(t.loadByPrincipal, func(_ string, load *principalLoad) bool { return load.getHeldBytes() == 0 })
}

func (t *shareTable) canStartWaitingCall() bool {
	return slices.ContainsFunc(t.backlogged, func(s *share) bool { return !s.isFull() })
}

// limitsPrincipals is false during an outage, so that the timeouts of the router apply to every request.
func (g *Gateway) limitsPrincipals() bool {
	return g.status.Serving && g.rules != nil && g.rules.AdmitsSeveralPrincipals() && !defect.IsEnabled(defect.OmitPrincipalShares)
}

// submitWithinShare passes an admitted call to the router, now or when its principal's share has room.
func (g *Gateway) submitWithinShare(call *Call) {
	isOrdinary := call.lane == wire.LaneGeneral && (call.class == wire.ClassMutation || call.class == wire.ClassRead)
	if !isOrdinary || call.Client.Caller == nil || !g.limitsPrincipals() {
		g.submit(&call.routed)
		return
	}
	s := g.shares.getShare(call.Client.Caller.Principal, call.class)
	call.shareDeadline = g.now + shareQueueTimeout
	switch {
	case len(s.turns) > 0:
		s.pushWaiting(call)
	case s.isFull():
		s.pushWaiting(call)
		g.shares.backlogged = append(g.shares.backlogged, s)
	default:
		g.startInShare(call, s)
	}
}

func (g *Gateway) startInShare(call *Call, s *share) {
	call.shareUse = shareUse{share: s, startedAt: g.now}
	s.startedBytes += call.costBytes
	g.submit(&call.routed)
}

// releaseShare ends the use of a share by call, if it has one.
func (g *Gateway) releaseShare(call *Call, hasSucceeded bool) {
	s := call.share
	if s == nil {
		return
	}
	call.share = nil
	s.startedBytes -= call.costBytes
	if hasSucceeded {
		latency := max(g.now-call.startedAt, 1)
		s.window.minLatency = min(cmp.Or(s.window.minLatency, latency), latency)
	}
}

func (g *Gateway) startWaitingCalls() {
	for _, s := range g.shares.backlogged {
		for len(s.turns) > 0 && (!s.isFull() || !g.limitsPrincipals()) {
			for _, call := range s.takeTurn() {
				if g.now >= call.shareDeadline {
					g.finishRouted(call, &wire.Response{Error: shareTimeoutError})
				} else {
					g.startInShare(call, s)
				}
			}
		}
	}
	g.shares.backlogged = slices.DeleteFunc(g.shares.backlogged, func(s *share) bool { return len(s.turns) == 0 })
}
