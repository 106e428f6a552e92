package topology

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// recoveryTime is how long a candidate must have worked before it replaces a parent that still works. A change of
	// parent resends the pending commands, so under overload a subscriber makes at most one in this time.
	recoveryTime = time.Second
	// maxHoldTime bounds the backoff of repeated changes of the parent.
	maxHoldTime = 2 * time.Second
	// healthyContactCount is that of the parent and the second parent.
	healthyContactCount = 2
)

// grade says how well a candidate serves. A lower one is preferred, whatever the distance.
type grade int

const (
	gradeHealthy grade = iota
	gradeLateParent
	gradeRecovering
	gradeLate
	// gradePrimary keeps children away from the primary while any backup works, even a slow one.
	gradePrimary
	gradeLacksEntries
	// gradeCutOff is for a candidate without a primary, while another has one.
	gradeCutOff
	gradeSilentParent
	gradeUnusable
)

type candidate struct {
	Candidate
	// status is the latest from a contact, received at heardAt. It is nil before the first, and after a crash.
	status      *peerwire.ParentStatus
	heardAt     time.Duration
	isContacted bool
	// The candidate has yet to reach targetIndex, which a peer had confirmed at targetSetAt.
	targetIndex uint64
	targetSetAt time.Duration
	// routedAt is when the candidate last had a primary, or when no contact had one.
	routedAt time.Duration
	// recoversAt is recoveryTime after the latest failure.
	recoversAt time.Duration
	grade      grade
}

// Selector chooses a subscriber's parent. The subscriber contacts the candidates in order of preference, up to the
// second healthy one. It therefore always has a connection to a second parent, and notices when a better candidate
// returns. A parent is judged only against the other contacts, so a silent primary or a slow cell moves no child.
type Selector struct {
	// SilenceTimeout is the time without a status after which a candidate is unusable.
	SilenceTimeout time.Duration
	// MaxDelay is how far a candidate may be behind another.
	MaxDelay time.Duration

	candidates []*candidate
	parent     *candidate
	// primary is the latest that a parent has named.
	primary string
	// routedAt is when the parent last had a primary.
	routedAt time.Duration
	// The parent is kept until heldUntil, which is holdTime after the latest change, unless it is unusable.
	heldUntil, holdTime time.Duration
}

// SetCandidates takes a result of ListParents.
func (s *Selector) SetCandidates(candidates []Candidate) {
	next := make([]*candidate, len(candidates))
	for index, listed := range candidates {
		next[index] = cmp.Or(s.find(listed.Name), &candidate{})
		next[index].Candidate = listed
	}
	s.candidates = next
	if !slices.Contains(next, s.parent) {
		s.parent = nil
	}
}

func (s *Selector) find(name string) *candidate {
	if index := slices.IndexFunc(s.candidates, func(c *candidate) bool { return c.Name == name }); index >= 0 {
		return s.candidates[index]
	}
	return nil
}

// RecordStatus takes a status from the member called name, and reports whether it is the latest of a contact.
func (s *Selector) RecordStatus(name string, status *peerwire.ParentStatus, now time.Duration) bool {
	c := s.find(name)
	if c == nil || !c.isContacted || cmp.Or(
		cmp.Compare(status.SubscriptionSequence, c.status.GetSubscriptionSequence()),
		cmp.Compare(status.Sequence, c.status.GetSequence()),
	) <= 0 {
		return false
	}
	if c.status == nil {
		c.targetIndex, c.routedAt = 0, now
	}
	c.status, c.heardAt = status, now
	return true
}

// ReportDown reports that the process of the member called name has ended.
func (s *Selector) ReportDown(name string, now time.Duration) {
	if c := s.find(name); c != nil && c.status != nil {
		c.status, c.recoversAt = nil, now+recoveryTime
	}
}

// Parent describes the result of Select. Its Name is empty if no candidate is usable.
type Parent struct {
	Name   string
	Status *peerwire.ParentStatus
	// IsSilent says that Status is outdated, and no other candidate answers.
	IsSilent bool
}

// Select updates the parent and the contacts of a subscriber that needs the entries from nextIndex on.
func (s *Selector) Select(now time.Duration, nextIndex uint64) Parent {
	bestIndex, hasPrimary := s.findBestProgress(now)
	var best *candidate
	for _, c := range s.candidates {
		if c.status.GetConfirmed().GetIndex() >= c.targetIndex {
			c.targetIndex, c.targetSetAt = bestIndex, now
		}
		if !hasPrimary || c.status.GetPrimary() != "" {
			c.routedAt = now
		}
		c.grade = s.gradeCandidate(c, now, nextIndex)
		if c.grade != gradeUnusable && (best == nil || s.isBetter(c, best)) {
			best = c
		}
	}
	best = s.applyBackoff(best, now)
	s.parent = best
	if best == nil {
		s.updateContacts(now)
		return Parent{}
	}
	if best.status.Primary != "" {
		s.primary, s.routedAt = best.status.Primary, now
	}
	s.updateContacts(now)
	return Parent{best.Name, best.status, best.grade == gradeSilentParent}
}

// applyBackoff returns best, or the parent if that is held. On full links every candidate is late or silent in turn,
// and each change resends commands and entries. Changes in quick succession therefore double the time to the next one.
func (s *Selector) applyBackoff(best *candidate, now time.Duration) *candidate {
	switch {
	case best == s.parent, s.parent == nil, s.parent.grade == gradeUnusable:
		return best
	case now < s.heldUntil:
		return s.parent
	case now < s.heldUntil+recoveryTime:
		s.holdTime = min(2*s.holdTime+s.SilenceTimeout, maxHoldTime)
	default:
		s.holdTime = 0
	}
	s.heldUntil = now + s.holdTime
	return best
}

// findBestProgress disregards the index of the primary, which is always ahead, and of a candidate without a primary,
// whose entries the cell may have lost.
func (s *Selector) findBestProgress(now time.Duration) (bestIndex uint64, hasPrimary bool) {
	for _, c := range s.candidates {
		if c.status.GetPrimary() == "" || !c.status.AcceptsChildren || now-c.heardAt > s.SilenceTimeout {
			continue
		}
		hasPrimary = true
		if c.status.Primary != c.Name {
			bestIndex = max(bestIndex, c.status.Confirmed.GetIndex())
		}
	}
	return bestIndex, hasPrimary
}

func (s *Selector) gradeCandidate(c *candidate, now time.Duration, nextIndex uint64) grade {
	if c.status == nil {
		return gradeUnusable
	}
	isSilent, isCutOff := now-c.heardAt > s.SilenceTimeout, now-c.routedAt > s.MaxDelay
	isLate := now-c.targetSetAt > s.MaxDelay
	if isSilent || isCutOff || isLate || !c.status.AcceptsChildren {
		c.recoversAt = now + recoveryTime
	}
	switch {
	case !c.status.AcceptsChildren, isSilent && c != s.parent:
		return gradeUnusable
	case isSilent:
		return gradeSilentParent
	case isCutOff:
		return gradeCutOff
	case c.status.FirstIndex > nextIndex:
		return gradeLacksEntries
	case c.status.Primary == c.Name:
		return gradePrimary
	case isLate && c == s.parent:
		return gradeLateParent
	case isLate:
		return gradeLate
	case now < c.recoversAt && c != s.parent:
		return gradeRecovering
	default:
		return gradeHealthy
	}
}

// isBetter reports whether c is preferred to earlier, which precedes it. The parent stays among equals, so that the
// voters that take turns as the primary have no children.
func (s *Selector) isBetter(c, earlier *candidate) bool {
	order := cmp.Or(cmp.Compare(c.grade, earlier.grade), cmp.Compare(c.Distance, earlier.Distance))
	return order < 0 || order == 0 && c == s.parent
}

// updateContacts contacts every candidate while the parent has had no primary for longer than an election takes,
// because it and the second parent may both be cut off or removed from the cell.
func (s *Selector) updateContacts(now time.Duration) {
	healthyCount, requiredCount := 0, healthyContactCount
	if now-s.routedAt > s.SilenceTimeout {
		requiredCount = math.MaxInt
	}
	if s.parent != nil && s.parent.grade == gradeHealthy {
		healthyCount++
	}
	var primary *candidate
	for _, c := range s.candidates {
		switch {
		case c == s.parent:
		case c.Name == s.primary:
			primary = c
		default:
			c.setContacted(healthyCount < requiredCount)
			if c.isContacted && c.grade == gradeHealthy {
				healthyCount++
			}
		}
	}
	if primary != nil {
		primary.setContacted(healthyCount < requiredCount)
	}
}

func (c *candidate) setContacted(isContacted bool) {
	c.isContacted = isContacted
	if !isContacted {
		c.status = nil
	}
}

// VisitContacts passes the name of each member that the subscriber subscribes to, including its parent.
func (s *Selector) VisitContacts(visit func(name string)) {
	for _, c := range s.candidates {
		if c.isContacted {
			visit(c.Name)
		}
	}
}
