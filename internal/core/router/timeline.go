package router

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Timeline records the steps of one call, for a client that has asked for its timing. A time is 0 until its step
// has occurred. The methods do nothing on a nil Timeline.
type Timeline struct {
	// FirstSentAt is when the first copy was sent, or when the call was submitted if there was no primary then.
	// SentAt is when the latest copy was sent.
	FirstSentAt, SentAt time.Duration
	// ConfirmedAt is when a majority had confirmed the index of a read.
	ConfirmedAt time.Duration
	// EndedAt is when the local state had the result of a mutation, or was ready for a read.
	EndedAt time.Duration
	// EntryIndex is that of the log entry that produced the result of a mutation, or 0.
	EntryIndex uint64
	// SocketWait is for the driver.
	SocketWait time.Duration
}

func (t *Timeline) recordSubmit(now time.Duration, hasPrimary bool) {
	if t != nil && !hasPrimary {
		t.FirstSentAt = now
	}
}

func (t *Timeline) recordSend(now time.Duration) {
	if t == nil {
		return
	}
	if t.FirstSentAt == 0 {
		t.FirstSentAt = now
	}
	t.SentAt, t.ConfirmedAt = now, 0
}

func (t *Timeline) recordConfirmation(now time.Duration) {
	if t != nil {
		t.ConfirmedAt = now
	}
}

// RecordEnd sets EndedAt.
func (t *Timeline) RecordEnd(now time.Duration) {
	if t != nil {
		t.EndedAt = now
	}
}

// CompleteApplied is Complete for a result from the local replica's entry at entryIndex.
func (r *Router) CompleteApplied(token, entryIndex uint64, response *wire.Response) {
	if call := r.forwarder.callByToken[token]; call != nil && call.Timeline != nil {
		call.Timeline.EntryIndex = entryIndex
	}
	r.Complete(token, response)
}
