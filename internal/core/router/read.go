package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// confirmationTimeout is how long a backup waits for the other voters before it relays its reads to the primary.
const confirmationTimeout = 4 * readRetryInterval

// readGroup holds the reads that arrived before one request was sent.
type readGroup struct {
	calls    []*Call
	sequence uint64
	sentAt   time.Duration
	// answer is a primary's reply to this request or a later one, received at answeredAt; nil before it.
	answer      *peerwire.ReadIndex
	answeredAt  time.Duration
	isConfirmed bool
}

// reader holds linearizable reads in order of arrival.
//
// Each Flush with new reads sends one request to the primary and, in parallel, to the confirmers. The primary
// answers with its commit index, term and voters, and any other replica with its term. Once a majority of those voters
// has reported no higher term, no later primary had committed anything when the reads arrived, so the index covers
// every acknowledged write. No clock is involved. model/read_confirmation.pml checks the rule.
type reader struct {
	groups []readGroup
	// fresh arrived after the latest request.
	fresh []*Call
	// broadcastSequence is the latest request that went to all voters.
	sentSequence, broadcastSequence uint64
	sentAt                          time.Duration
	appliedIndex                    uint64
	confirmers                      confirmerSet
	// minLatency is the shortest time to the confirmation of a group since restartReads, or 0 before the first.
	minLatency time.Duration
	// timedOut, which has no calls, is set from a confirmationTimeout until the voters confirm its answer after all.
	timedOut *readGroup
}

func (r *Router) requestReadIndex() {
	reads := &r.reader
	r.checkConfirmationTimeout()
	if !r.view.IsSubscriber && (r.view.Lagging || reads.timedOut != nil) {
		reads.fresh = slices.DeleteFunc(reads.fresh, func(call *Call) bool {
			if call.childRequest == nil {
				r.enqueue(call)
			}
			return call.childRequest == nil
		})
	}
	retryTime, needsRetry := reads.getRetryTime()
	isOverdue := needsRetry && r.now >= retryTime
	if len(reads.fresh) == 0 && !isOverdue {
		return
	}
	if isOverdue {
		reads.confirmers.markLate(reads.findUnhedgedGroup())
	}
	reads.sentSequence++
	reads.sentAt = r.now
	for _, call := range reads.fresh {
		call.Timeline.recordSend(r.now)
	}
	if len(reads.fresh) > 0 {
		reads.groups = append(reads.groups, readGroup{calls: reads.fresh, sequence: reads.sentSequence, sentAt: r.now})
		reads.fresh = make([]*Call, 0, len(reads.fresh))
	}
	// The primary exchanges frames with every voter anyway.
	asksAll := isOverdue || r.view.Primary == r.name
	if asksAll {
		reads.broadcastSequence = reads.sentSequence
	}
	request := &peerwire.ReadIndex{GatewayNonce: r.nonce, Sequence: reads.sentSequence}
	sendRequest := func(peer string) { r.effects.Send(peer, &peerwire.PeerMessage{ReadIndexRequest: request}) }
	r.SendUpstream(&peerwire.PeerMessage{ReadIndexRequest: request})
	reads.confirmers.sendRequests(reads.sentSequence, asksAll, r.now, sendRequest)
}

// IsReadIndexLate reports whether reads have waited for their confirmed index for longer than the fastest ones on the
// current route.
func (r *Router) IsReadIndexLate(now time.Duration) bool {
	reads := &r.reader
	index := slices.IndexFunc(reads.groups, func(group readGroup) bool { return !group.isConfirmed })
	return index >= 0 && reads.minLatency > 0 && now-reads.groups[index].sentAt > reads.minLatency
}

// checkConfirmationTimeout detects that this replica reaches the primary but no majority, which the primary may still
// reach.
func (r *Router) checkConfirmationTimeout() {
	reads := &r.reader
	index := slices.IndexFunc(reads.groups, func(group readGroup) bool { return !group.isConfirmed })
	if index < 0 || r.view.Primary == r.name {
		return
	}
	if group := reads.groups[index]; group.answer != nil && r.now-group.answeredAt >= confirmationTimeout {
		r.restartReads()
		reads.timedOut = &readGroup{answer: group.answer, sequence: group.sequence}
	}
}

// findUnhedgedGroup returns the oldest group that lacks only a confirmation for which more voters can be asked, or nil.
func (reads *reader) findUnhedgedGroup() *readGroup {
	for i := range reads.groups {
		if group := &reads.groups[i]; group.answer != nil && !group.isConfirmed &&
			group.sequence > reads.broadcastSequence {
			return group
		}
	}
	return nil
}

// getRetryTime returns the time of the next request to all voters.
func (reads *reader) getRetryTime() (retryTime time.Duration, isNeeded bool) {
	if group := reads.findUnhedgedGroup(); group != nil {
		return group.answeredAt + HedgeDelay, true
	}
	return reads.sentAt + readRetryInterval,
		reads.timedOut != nil ||
			slices.ContainsFunc(reads.groups, func(group readGroup) bool { return !group.isConfirmed })
}

// receiveReadIndex accepts an index from the primary of any term, since the confirmation decides whether it is valid.
func (r *Router) receiveReadIndex(peer string, reply *peerwire.ReadIndex) {
	reads := &r.reader
	reads.confirmers.recordReply(peer, reply)
	if group := reads.timedOut; group != nil &&
		(reads.confirmers.confirms(group.answer, group.sequence) || reads.confirmers.confirms(reply, group.sequence)) {
		reads.timedOut = nil
	}
	for i := range reads.groups {
		group := &reads.groups[i]
		if group.isConfirmed || group.sequence > reply.Sequence {
			continue
		}
		if reply.Index != 0 && reply.Term > group.answer.GetTerm() {
			group.answer, group.answeredAt = reply, r.now
		}
		group.isConfirmed = reads.confirmers.confirms(group.answer, group.sequence)
		if !group.isConfirmed && reads.confirmers.confirms(reply, group.sequence) {
			group.answer, group.isConfirmed = reply, true // The voters have changed, or the primary has a lease now.
		}
		if group.isConfirmed {
			latency := max(r.now-group.sentAt, 1)
			reads.minLatency = min(cmp.Or(reads.minLatency, latency), latency)
			for _, call := range group.calls {
				call.Timeline.recordConfirmation(r.now)
			}
		}
	}
	r.forwardReadIndexes()
	r.SetApplied(reads.appliedIndex)
}

// SetApplied reports that the local state has reached appliedIndex.
func (r *Router) SetApplied(appliedIndex uint64) {
	r.reader.appliedIndex = appliedIndex
	r.reader.groups = slices.DeleteFunc(r.reader.groups, func(group readGroup) bool {
		isReady := group.isConfirmed && (group.answer.Index <= appliedIndex || defect.IsEnabled(defect.ReadBeforeApply))
		if isReady && r.containsReadIndex(group.answer) {
			r.executeReads(r.answerChildren(group), appliedIndex)
		} else if isReady {
			r.reader.fresh = append(group.calls, r.reader.fresh...)
		}
		return isReady
	})
}

// containsReadIndex reports whether the local state, which has reached answer.Index, descends from that entry. A voter
// has checked its log against the primary's. A subscriber can hold entries that the cell has lost in a cold start.
func (r *Router) containsReadIndex(answer *peerwire.ReadIndex) bool {
	if !r.view.IsSubscriber || defect.IsEnabled(defect.ReadFromLostHistory) {
		return true
	}
	checksum, found := r.effects.FindChecksum(answer.Index)
	return found && answer.Checksum != nil && checksum == *answer.Checksum
}

func (r *Router) restartReads() {
	reads := &r.reader
	var calls []*Call
	for _, group := range reads.groups {
		calls = append(calls, group.calls...)
	}
	reads.fresh, reads.groups, reads.timedOut = slices.Concat(calls, reads.fresh), nil, nil
	reads.minLatency = 0
}

func (r *Router) expireReads() {
	expire := func(calls []*Call) []*Call {
		for len(calls) > 0 && r.now >= calls[0].deadline {
			calls[0].Done(r.newUnavailableResponse())
			calls = calls[1:]
		}
		return calls
	}
	reads := &r.reader
	for i := range reads.groups {
		reads.groups[i].calls = expire(reads.groups[i].calls)
	}
	reads.groups = slices.DeleteFunc(reads.groups, func(group readGroup) bool { return len(group.calls) == 0 })
	reads.fresh = expire(reads.fresh)
}
