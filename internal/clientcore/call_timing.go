package clientcore

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// CallTiming divides the time from Start to the reply that ended a call. Its exported fields are set with that reply.
type CallTiming struct {
	// Pacing is the wait for credit and for a send interval.
	Pacing time.Duration
	// Retry is the time before the answered copy in which the call had no connection, or waited for earlier copies.
	Retry time.Duration
	// RoundTrip is that of the answered copy. Member is the gateway's part of it, or nil if it reports none.
	RoundTrip  time.Duration
	Member     *wire.Timing
	IsAnswered bool

	startedAt time.Duration
	// retryStartedAt is when the first copy was encoded, or startedAt if the call had no connection.
	retryStartedAt time.Duration
	hasRetryStart  bool
}

func (t *CallTiming) recordStart(now time.Duration, hasConnection bool) {
	if t != nil {
		t.startedAt, t.retryStartedAt, t.hasRetryStart = now, now, !hasConnection
	}
}

// prepareCopy asks target for its timing. A gateway that does not offer it would reject the field.
func (t *CallTiming) prepareCopy(request *wire.Request, target *connection, now time.Duration) {
	if t == nil {
		return
	}
	request.ReportTiming = target.reportsTiming
	if !t.hasRetryStart {
		t.retryStartedAt, t.hasRetryStart = now, true
	}
}

func (t *CallTiming) recordAnswer(sent sentCopy, response *wire.Response, now time.Duration) {
	if t == nil {
		return
	}
	// A write that was in progress can take a frame before the end of its send interval.
	sentAt := min(sent.sentAt, now)
	t.Pacing = t.retryStartedAt - t.startedAt + sentAt - sent.encodedAt
	t.Retry, t.RoundTrip = sent.encodedAt-t.retryStartedAt, now-sentAt
	t.Member, t.IsAnswered = response.GetTiming(), true
}
