package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// confirmerSet chooses the voters that a gateway asks for their terms, and counts their replies.
//
// Backups exchange no other messages, so a gateway asks only as many as a majority needs. It prefers near and
// fast voters. Among those the order is symmetric: two backups ask each other, and one frame carries a request and a reply.
type confirmerSet struct {
	// candidates are the voters other than the primary, the preferred first. That is the local replica, if it votes.
	candidates []confirmer
	// requiredCount candidates and the primary are a majority.
	requiredCount int
	// isLeased says that the latest read index needed no confirmation.
	isLeased      bool
	replyByRaftID map[uint64]*peerwire.ReadIndex
}

type confirmer struct {
	name string
	rank int
	// askedSequence is the latest request, sent at askedAt.
	askedSequence, answeredSequence uint64
	askedAt                         time.Duration
	// isLate lasts from a missed HedgeDelay until the next reply.
	isLate bool
}

// newConfirmerSet returns the set of the gateway called ownName. previousPrimary has probably failed.
func newConfirmerSet(ownName string, view View, previousPrimary string) confirmerSet {
	set, ownIndex := confirmerSet{replyByRaftID: map[uint64]*peerwire.ReadIndex{}}, 0
	for memberIndex, member := range view.Membership.GetMembers() {
		index := memberIndex
		if member.VoterId != 0 && member.Name != view.Primary {
			index = len(set.candidates)
			set.candidates = append(
				set.candidates,
				confirmer{name: member.Name, rank: index, isLate: member.Name == previousPrimary},
			)
		}
		if member.Name == ownName {
			ownIndex = index
		}
	}
	set.requiredCount = (len(set.candidates) + 1) / 2
	for index := range set.candidates {
		set.candidates[index].rank ^= ownIndex
	}
	set.sortCandidates(view.Distances)
	return set
}

func (s *confirmerSet) sortCandidates(distances *placement.Distances) {
	slices.SortFunc(s.candidates, func(a, b confirmer) int {
		return cmp.Or(cmp.Compare(distances.GetDistance(a.name), distances.GetDistance(b.name)), a.rank-b.rank)
	})
}

// sendRequests calls send for each candidate that gets the request with sequence. A late candidate does not count,
// but gets one request in each readRetryInterval, so that it can return.
func (s *confirmerSet) sendRequests(sequence uint64, asksAll bool, now time.Duration, send func(peer string)) {
	if s.isLeased && !asksAll {
		return
	}
	timelyCount := 0
	for _, candidate := range s.candidates {
		if !candidate.isLate {
			timelyCount++
		}
	}
	asksAll = asksAll || timelyCount < s.requiredCount
	for i, missingCount := 0, s.requiredCount; i < len(s.candidates) && (asksAll || missingCount > 0); i++ {
		candidate := &s.candidates[i]
		if !candidate.isLate {
			missingCount--
		} else if !asksAll && now-candidate.askedAt < readRetryInterval {
			continue
		}
		candidate.askedSequence, candidate.askedAt = sequence, now
		send(candidate.name)
	}
}

// markLate marks the candidates whose replies overdue lacks. overdue can be nil.
func (s *confirmerSet) markLate(overdue *readGroup) {
	for i := range s.candidates {
		if candidate := &s.candidates[i]; overdue != nil &&
			candidate.answeredSequence < min(candidate.askedSequence, overdue.sequence) {
			candidate.isLate = true
		}
	}
}

func (s *confirmerSet) recordReply(peer string, reply *peerwire.ReadIndex) {
	if reply.Sequence > s.replyByRaftID[reply.RaftId].GetSequence() {
		s.replyByRaftID[reply.RaftId] = reply
	}
	if reply.Index != 0 {
		s.isLeased = reply.Leased
	}
	for i := range s.candidates {
		if candidate := &s.candidates[i]; candidate.name == peer {
			candidate.answeredSequence, candidate.isLate = max(candidate.answeredSequence, reply.Sequence), false
		}
	}
}

// confirms reports whether answer, which can be nil, has a read index for the reads that preceded the request with
// sequence.
func (s *confirmerSet) confirms(answer *peerwire.ReadIndex, sequence uint64) bool {
	hasMajority := func(voterIDs []uint64, offset int) bool {
		reportCount := 0
		for i, raftID := range voterIDs {
			if reply := s.replyByRaftID[raftID]; reply != nil &&
				(offset+i >= len(answer.VoterIncarnations) ||
					reply.Incarnation == answer.VoterIncarnations[offset+i]) &&
				(reply.Sequence >= sequence || defect.IsEnabled(defect.ConfirmReadWithOldReply)) &&
				(reply.Term <= answer.Term || defect.IsEnabled(defect.ConfirmReadInLaterTerm)) {
				reportCount++
			}
		}
		return reportCount > len(voterIDs)/2
	}
	return answer.GetIndex() != 0 &&
		(answer.Leased || hasMajority(answer.VoterIds, 0) &&
			(len(answer.OutgoingVoterIds) == 0 || hasMajority(answer.OutgoingVoterIds, len(answer.VoterIds))))
}
