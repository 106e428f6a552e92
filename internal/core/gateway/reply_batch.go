package gateway

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
)

const (
	// MinAcknowledgementDelay is the least time after which the kernel acknowledges a request in a packet of its own.
	MinAcknowledgementDelay = 40 * time.Millisecond
	// MaxAcknowledgementDelay adds the granularity of the kernel's timers.
	MaxAcknowledgementDelay = 50 * time.Millisecond
	// notificationHold lets a notification replace that acknowledgement.
	notificationHold = 30 * time.Millisecond
)

// ReplyBatch decides when a driver writes the replies that it holds for one connection, so that a packet of the client
// costs about one packet. The kernel acknowledges that packet after 40 ms at the latest, so a reply that can replace this
// acknowledgement is never held: the last of a batch, the answer to a Ping, and any that precedes the packet.
type ReplyBatch struct {
	awaitedCount int
	// knownInterval is the send interval that the client has, or gets with the held replies. Its timeouts allow for no more.
	knownInterval time.Duration
	// requestedHold is that of the latest wire.BatchBoundary, or 0 after a request outside a batch.
	requestedHold, deadline time.Duration
	isInBatch, isHolding    bool
}

// AddRequest precedes Gateway.Submit.
func (b *ReplyBatch) AddRequest(call *Call) {
	if b.knownInterval > 0 || b.requestedHold > 0 { // Otherwise only a notification is held, and only briefly.
		b.deadline = 0
	}
	if call.isAwaited {
		b.awaitedCount++
	}
	switch boundary := call.routed.Request.GetBatchBoundary(); {
	case boundary.GetMaxHoldMs() != 0:
		b.isInBatch, b.requestedHold = true, time.Duration(boundary.MaxHoldMs)*time.Millisecond
	case boundary != nil:
		b.isInBatch = false
	case !b.isInBatch:
		b.requestedHold = 0
	}
}

// AddReply takes each reply that the driver will write.
func (b *ReplyBatch) AddReply(reply Reply, now time.Duration) {
	response := reply.Response
	hold := b.knownInterval
	if reply.canWait {
		hold = notificationHold
	}
	if deadline := now + max(hold, b.requestedHold); !b.isHolding || deadline < b.deadline {
		b.isHolding, b.deadline = true, deadline
	}
	if response.Credit != nil {
		b.knownInterval = time.Duration(response.Credit.SendIntervalMs) * time.Millisecond
	}
	if reply.isAwaited {
		b.awaitedCount--
	}
	if b.awaitedCount == 0 || isUrgent(reply) {
		b.deadline = 0
	}
}

// isUrgent reports whether reply answers a renewal or a Ping, or ends a lock wait with a grant. A held grant would leave
// its lock unused.
func isUrgent(reply Reply) bool {
	response := reply.Response
	answersPing := reply.Tag != 0 && response.GetGatewayStatus() != nil
	endsLockWait := !reply.isAwaited && response.GetAcquire().GetSequencer() != 0
	return response.GetRenew() != nil || answersPing || endsLockWait
}

// GetWriteTime returns when to write the held replies, which have sizeBytes.
func (b *ReplyBatch) GetWriteTime(sizeBytes int) time.Duration {
	if sizeBytes >= SmallMessageBytes || defect.IsEnabled(defect.SplitReplyBatch) {
		return 0
	}
	return b.deadline
}

// RecordWrite begins the next batch.
func (b *ReplyBatch) RecordWrite() { b.isHolding = false }
