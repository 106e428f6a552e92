package router

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// readPipelineDelay is how long new reads wait for the outstanding read-index request before the
// next one is sent anyway. On a short round trip there is thus one request at a time.
const readPipelineDelay = 3 * time.Millisecond

// readGroup holds reads that arrived before one read-index request was sent.
type readGroup struct {
	calls    []*Call
	sequence uint64
	// index is 0 until the primary has answered this request or a later one.
	index uint64
}

// reader holds linearizable reads in order of arrival.
type reader struct {
	groups []readGroup
	// fresh arrived after the latest request.
	fresh                          []*Call
	sentSequence, answeredSequence uint64
	sentAt                         time.Duration
	appliedIndex                   uint64
}

func (r *Router) requestReadIndex() {
	reads := &r.reader
	if r.view.Lagging {
		for _, call := range reads.fresh {
			r.enqueue(call)
		}
		reads.fresh = nil
		return
	}
	isOutstanding, waited := reads.answeredSequence < reads.sentSequence, r.now-reads.sentAt
	isLost := isOutstanding && len(reads.groups) > 0 && waited > minResendTimeout
	if !isLost && (len(reads.fresh) == 0 || isOutstanding && waited < readPipelineDelay) {
		return
	}
	reads.sentSequence++
	reads.sentAt = r.now
	if len(reads.fresh) > 0 {
		reads.groups = append(reads.groups, readGroup{calls: reads.fresh, sequence: reads.sentSequence})
		reads.fresh = nil
	}
	r.effects.Send(r.view.Primary, &wire.PeerMessage{ReadIndexRequest: &wire.ReadIndex{GatewayNonce: r.nonce, Sequence: reads.sentSequence}})
}

// receiveReadIndex accepts a reply from the primary of any term, since it was valid when it was made.
func (r *Router) receiveReadIndex(reply *wire.ReadIndex) {
	reads := &r.reader
	reads.answeredSequence = max(reads.answeredSequence, reply.Sequence)
	for i := range reads.groups {
		if group := &reads.groups[i]; group.index == 0 && group.sequence <= reply.Sequence {
			group.index = reply.Index
		}
	}
	r.SetApplied(reads.appliedIndex)
}

// SetApplied reports that the local state has reached appliedIndex.
func (r *Router) SetApplied(appliedIndex uint64) {
	r.reader.appliedIndex = appliedIndex
	r.reader.groups = slices.DeleteFunc(r.reader.groups, func(group readGroup) bool {
		isReady := group.index != 0 && (group.index <= appliedIndex || defect.IsEnabled(defect.ReadBeforeApply))
		if isReady {
			r.effects.ExecuteReads(group.calls, appliedIndex)
		}
		return isReady
	})
}

func (r *Router) restartReads() {
	reads := &r.reader
	var calls []*Call
	for _, group := range reads.groups {
		calls = append(calls, group.calls...)
	}
	reads.fresh, reads.groups, reads.answeredSequence = slices.Concat(calls, reads.fresh), nil, reads.sentSequence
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
