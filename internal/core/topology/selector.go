package topology

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/topology/distance"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// recoveryTime is how long a candidate must have worked before it replaces a parent that still works. A change of
	// parent resends the pending commands, so under overload a subscriber makes at most one in this time.
	recoveryTime = time.Second
	// maxHoldTime bounds the backoff of repeated changes of the parent.
	maxHoldTime       = 2 * time.Second
	roundTripInterval = 10 * time.Second
	// minHealthyContactCount is that of the parent and the second parent.
	minHealthyContactCount = 2
	// maxHealthyContactCount lets a child of a voter compare all backups of five voters.
	maxHealthyContactCount = 4
	// lateDelayFactor times the usual delay of the best similar candidate, or times the transfer time of the entries,
	// is added to the timeouts of a candidate, so that no child moves while all are equally slow.
	lateDelayFactor = 2
)

// grade says how well a candidate serves. A lower one is preferred, whatever the distance.
type grade int

const (
	gradeHealthy grade = iota
	// gradeSlow is for a candidate other than the parent. A slow parent is left only in a review.
	gradeSlow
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

var changeReasonByGrade = map[grade]string{
	gradeHealthy: "slower, farther or busier", gradeLateParent: "late", gradePrimary: "primary",
	gradeLacksEntries: "lacks entries", gradeCutOff: "cut off", gradeSilentParent: "silent", gradeUnusable: "unusable",
}

type candidate struct {
	Member
	// status is the latest from a contact, received at heardAt. It is nil before the first, and after a crash.
	status      *peerwire.ParentStatus
	heardAt     time.Duration
	isContacted bool
	// partialPageAt is when a part of a large page last arrived from the candidate.
	partialPageAt time.Duration
	// The candidate has yet to reach targetIndex, which a peer had confirmed at targetSetAt. It is 0 if
	// no peer is ahead.
	targetIndex uint64
	targetSetAt time.Duration
	// routedAt is when the candidate last had a primary, or when no contact had one.
	routedAt time.Duration
	// recoversAt is recoveryTime after the latest failure.
	recoversAt time.Duration
	grade      grade

	roundTrip       distance.RoundTrip
	nextRoundTripAt time.Duration
	// rank is the result of rankMember.
	rank  int
	delay delayMeter
	// slowness restarts whenever the candidate is much slower than another, and gives it gradeSlow.
	slowness backoff
	// idleUntil is idleTime after the candidate was last the primary.
	idleUntil time.Duration
}

// Selector chooses a subscriber's parent. The subscriber contacts the candidates in order of preference, at least up to
// the second healthy one. It therefore always has a connection to a second parent, and notices when a better candidate
// returns. A parent is judged only against the other contacts, so a silent primary or a slow cell moves no child.
//
// A parent that fails is replaced at once. One that works is replaced only in a periodic review.
type Selector struct {
	// Zone is the subscriber's.
	Zone string
	// HeartbeatInterval is the longest time between two statuses of a healthy contact.
	HeartbeatInterval time.Duration
	// SilenceTimeout is the time without a status after which a candidate is unusable.
	SilenceTimeout time.Duration
	// MaxDelay is how far a candidate may be behind another.
	MaxDelay time.Duration
	Random   *rand.Rand

	candidates []*candidate
	parent     *candidate
	// primary is the latest that a parent has named.
	primary string
	// routedAt is when the parent last had a primary.
	routedAt time.Duration
	// The parent is kept during hold, unless it is unusable.
	hold backoff
	// backlogIndex is the highest that a contact had confirmed at the latest change of a usable parent.
	backlogIndex uint64
	// The current window of the delay meters began at windowStartedAt, when the best contact had windowStartIndex.
	windowStartedAt      time.Duration
	windowStartIndex     uint64
	selectedAt, reviewAt time.Duration
	// improvement restarts whenever a review chooses a faster or nearer parent, and delays the next such choice.
	improvement backoff
	transfers   transferMeter
}

// SetCandidates takes a result of ListParents.
func (s *Selector) SetCandidates(candidates []Member) {
	next := make([]*candidate, len(candidates))
	for index, listed := range candidates {
		next[index] = cmp.Or(s.find(listed.Name), &candidate{})
		next[index].Member = listed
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
	if status.SubscriptionSentAtNs != 0 {
		c.recordRoundTrip(now, now-time.Duration(status.SubscriptionSentAtNs))
	}
	c.status, c.heardAt = status, now
	return true
}

// recordRoundTrip keeps few of the longer samples, so that a queue of several seconds is not taken for distance.
func (c *candidate) recordRoundTrip(now, sample time.Duration) {
	if now >= c.nextRoundTripAt || sample < c.roundTrip.GetMinimum() {
		c.roundTrip.AddSample(sample)
		c.nextRoundTripAt = now + roundTripInterval
	}
}

// RecordPartialPage takes the arrival of a part of a large page from the member called name.
func (s *Selector) RecordPartialPage(name string, now time.Duration) {
	if c := s.find(name); c != nil {
		c.partialPageAt = now
	}
}

// ReportDown reports that the process of the member called name has ended.
func (s *Selector) ReportDown(name string, now time.Duration) {
	if c := s.find(name); c != nil && c.status != nil {
		c.status, c.recoversAt, c.delay = nil, now+recoveryTime, delayMeter{}
	}
}

// Parent describes the result of Select. Its Name is empty if no candidate is usable.
type Parent struct {
	Name   string
	Status *peerwire.ParentStatus
	// IsSilent says that Status is outdated, and no other candidate answers.
	IsSilent bool
	// ChangeReason describes the previous parent, if this call of Select has replaced it.
	ChangeReason string
}

// Select updates the parent and the contacts of a subscriber that needs the entries from nextIndex on.
func (s *Selector) Select(now time.Duration, nextIndex uint64) Parent {
	bestIndex, hasPrimary := s.findBestProgress(now)
	s.measureDelays(now, bestIndex)
	s.rankCandidates()
	if s.parent != nil {
		s.transfers.recordStatus(s.parent.heardAt, s.parent.status.GetConfirmed().GetIndex(), nextIndex)
	}
	var best *candidate
	for _, c := range s.candidates {
		if c.Name == s.primary {
			c.idleUntil = now + idleTime
		}
		if !hasPrimary || c.status.GetPrimary() != "" {
			c.routedAt = now
		}
		c.grade = s.gradeCandidate(c, now, nextIndex)
		if c.grade != gradeUnusable && (best == nil || s.isBetter(c, best, now)) {
			best = c
		}
	}
	isHeld := now < s.hold.endsAt || s.isReceivingBacklog(now, nextIndex)
	best = s.applyBackoff(best, now, isHeld)
	if best == s.parent && best != nil && best.grade == gradeHealthy && now >= s.reviewAt && !isHeld {
		best = s.reviewParent(now)
	}
	var changeReason string
	if s.parent != nil && s.parent != best {
		changeReason = changeReasonByGrade[s.parent.grade]
		s.backlogIndex = max(bestIndex, s.parent.status.GetConfirmed().GetIndex())
	}
	s.parent = best
	if best == nil {
		s.updateContacts(now)
		return Parent{ChangeReason: changeReason}
	}
	if best.status.Primary != "" {
		s.primary, s.routedAt = best.status.Primary, now
	}
	s.updateContacts(now)
	return Parent{best.Name, best.status, best.grade == gradeSilentParent, changeReason}
}

// isReceivingBacklog reports whether the parent is still sending the entries that the previous parent did not deliver.
// The subscriber's own link is then the limit, and a further parent would add the same entries to that link.
func (s *Selector) isReceivingBacklog(now time.Duration, nextIndex uint64) bool {
	return s.parent != nil && nextIndex <= s.backlogIndex && s.parent.partialPageAt != 0 &&
		now-s.parent.partialPageAt < maxHoldTime
}

// applyBackoff returns best, or the parent if that is held. On full links every candidate is late or silent in turn,
// and each change resends commands and entries. Changes in quick succession therefore double the time to the next one.
func (s *Selector) applyBackoff(best *candidate, now time.Duration, isHeld bool) *candidate {
	switch {
	case best == s.parent, s.parent == nil, s.parent.grade == gradeUnusable:
		return best
	case isHeld:
		return s.parent
	}
	s.hold.restart(now, backoffLimits{
		minRepeated: s.SilenceTimeout, maxRepeated: maxHoldTime, recurrenceTime: recoveryTime,
	})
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
	slack := lateDelayFactor * max(s.findLeastDelay(c), s.transfers.getTransferTime(now))
	isSilent, isCutOff := now-c.heardAt > s.SilenceTimeout+slack, now-c.routedAt > s.MaxDelay+slack
	isLate := now-c.targetSetAt > s.MaxDelay+slack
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
	case now < c.slowness.endsAt && c != s.parent:
		return gradeSlow
	default:
		return gradeHealthy
	}
}

// rankCandidates uses the round trips of the current contacts.
func (s *Selector) rankCandidates() {
	leastRoundTrip := time.Duration(0)
	for _, c := range s.candidates {
		if roundTrip := c.roundTrip.GetMinimum(); roundTrip != 0 && c.status != nil {
			leastRoundTrip = min(cmp.Or(leastRoundTrip, roundTrip), roundTrip)
		}
	}
	for _, c := range s.candidates {
		c.rank = rankMember(c.Member, distance.Estimate(s.Zone, c.Zone, c.roundTrip.GetMinimum(), leastRoundTrip))
	}
}

// isBetter reports whether c is preferred to earlier, which precedes it. The children of a failed parent disregard the
// numbers of children, because all of them would then choose the same candidate.
func (s *Selector) isBetter(c, earlier *candidate, now time.Duration) bool {
	switch {
	case c.grade != earlier.grade:
		return c.grade < earlier.grade
	case c == s.parent || earlier == s.parent:
		return c == s.parent
	default:
		return comparePreference(c, earlier, now) < 0
	}
}

// updateContacts continues past the second healthy contact with the candidates that have the parent's role, so that the
// children spread over them. It contacts every candidate while the parent has had no primary for longer than an
// election takes, because it and the second parent may both be cut off or removed from the cell.
func (s *Selector) updateContacts(now time.Duration) {
	healthyCount, requiredCount := 0, minHealthyContactCount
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
			isPeerOfParent := s.parent != nil && c.IsVoter == s.parent.IsVoter
			c.setContacted(healthyCount < requiredCount || isPeerOfParent && healthyCount < maxHealthyContactCount)
			if c.isContacted && c.grade <= gradeSlow {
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
		c.status, c.delay = nil, delayMeter{}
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

// HasRouteOfParent reports whether the latest status of the contact called name has the parent's primary and term.
func (s *Selector) HasRouteOfParent(name string) bool {
	c := s.find(name)
	if c == nil || s.parent == nil || !c.status.GetAcceptsChildren() {
		return false
	}
	own := s.parent.status
	return c.status.Primary != "" && c.status.Primary == own.GetPrimary() && c.status.Term == own.GetTerm()
}
