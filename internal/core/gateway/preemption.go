package gateway

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// With enough connections, one principal can fill the budget of watches, lock waits or backups, and a fleet with one
// certificate has to. Open reads need not end by themselves, so a principal that has fewer preempts those of the principal
// that has most. See journal/bugs/principal-limits-one-principal-takes-all-watches.md.

// principalReads has the open reads of one principal that are charged to one budget.
type principalReads struct {
	principal string
	reads     []openRead
}

func (p *principalReads) getCount() int {
	if p == nil {
		return 0
	}
	return len(p.reads)
}

// principalReadTable has the principals that hold a part of one budget.
type principalReadTable struct {
	byPrincipal map[string]*principalReads
	// largest is cached until largestExpiresAt, so that a flood of refused requests costs little.
	largest          *principalReads
	largestExpiresAt time.Duration
}

func (t *principalReadTable) addRead(principal string, open openRead) {
	if t.byPrincipal == nil {
		t.byPrincipal = map[string]*principalReads{}
	}
	owner := t.byPrincipal[principal]
	if owner == nil {
		owner = &principalReads{principal: principal}
		t.byPrincipal[principal] = owner
	}
	s := open.getState()
	s.owner, s.indexInOwner, owner.reads = owner, len(owner.reads), append(owner.reads, open)
}

func (t *principalReadTable) removeRead(s *openState) {
	if swapRemove(&s.owner.reads, s.indexInOwner).getState().indexInOwner = s.indexInOwner; len(s.owner.reads) == 0 {
		delete(t.byPrincipal, s.owner.principal)
	}
	s.owner = nil
}

// findLargest returns the principal with the most reads, or nil.
func (t *principalReadTable) findLargest(now time.Duration) *principalReads {
	if now >= t.largestExpiresAt {
		t.largest, t.largestExpiresAt = nil, now+ProbePeriod
		for _, owner := range t.byPrincipal { // Names break ties, so the order of the map has no effect.
			if difference := owner.getCount() - t.largest.getCount(); difference > 0 || difference == 0 && owner.principal < t.largest.principal {
				t.largest = owner
			}
		}
	}
	return t.largest
}

// admitOpenRead charges one open read of kind to c, or returns OVERLOADED. To c, the reads that the largest principal has
// beyond those of its own count as free, if its request is permitted.
func (g *Gateway) admitOpenRead(c *Client, kind budget, request *wire.Request) *wire.Error {
	refusal := g.admit(c.account, kind, 1)
	if refusal == nil || !g.isOpenReadPermitted(c.Caller, request) {
		return refusal
	}
	table := &g.principalReads[kind]
	largest := table.findLargest(g.now)
	if largest.getCount()-table.byPrincipal[c.Caller.GetPrincipal()].getCount() <= max(c.account.held[kind], 1) {
		return refusal
	}
	if g.getFree(kind) <= 0 {
		preempted := largest.reads[len(largest.reads)-1]
		g.failOpenRead(preempted, refusal)
		g.releaseOpenRead(preempted.getState()) // A stalled client would otherwise keep the budget.
	}
	g.charge(c.account, kind, 1)
	return nil
}

// isOpenReadPermitted uses the confirmed rules, because the check of the request itself follows its admission.
func (g *Gateway) isOpenReadPermitted(caller *logwire.Caller, request *wire.Request) bool {
	switch watch, wait := request.GetWatch(), request.GetWaitLock(); {
	case g.rules == nil:
		return false
	case watch != nil:
		return g.rules.IsPermitted(caller, watch.Path, getWatchPermission(watch.Locks))
	case wait != nil:
		return g.rules.IsPermitted(caller, wait.Path, wire.PermissionLock)
	default:
		return g.rules.IsPermitted(caller, "/", wire.PermissionAdmin)
	}
}
