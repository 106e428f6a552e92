package clientcore

import "time"

const (
	// The window shrinks while writes take over maxWriteLatency in a write backlog. A gateway refuses them after five
	// times as long.
	maxWriteLatency = time.Second
	// minWriteCount lets two writes share a packet, and their replies another.
	minWriteCount = 2
)

// writeWindow keeps a backlog of small writes in the client. Unlike the gateway's credit it delays no read.
type writeWindow struct {
	// unansweredCount writes have had no reply since progressAt.
	unansweredCount int
	progressAt      time.Duration
	// maxCount is 0 without a limit. Once it is reached, isFull is set until a packet of writes can leave.
	maxCount int
	isFull   bool
	// latency is that of the latest write, or a lower bound for an unanswered one.
	latency time.Duration
}

func (w *writeWindow) recordSend(now time.Duration) {
	if w.unansweredCount == 0 {
		w.progressAt = now
	}
	w.unansweredCount++
	w.isFull = w.maxCount != 0 && w.unansweredCount >= w.maxCount
}

// recordReply lets a late reply admit no further write, and any other reply two.
func (w *writeWindow) recordReply(latency time.Duration, hasBacklog bool, now time.Duration) {
	w.unansweredCount--
	w.progressAt, w.latency = now, latency
	switch {
	case !hasBacklog || latency < maxQueueingDelay:
		w.maxCount = 0
	case latency > maxWriteLatency:
		w.maxCount = max(w.unansweredCount, minWriteCount)
		w.isFull = true
	case w.maxCount != 0:
		w.maxCount++
	}
	w.isFull = w.isFull && w.maxCount != 0 && w.unansweredCount > max(w.maxCount-maxPacedCopyCount, 0)
}

// isClosed is also true after timeout without a reply. At the start of an overload, any signal would arrive too late.
func (w *writeWindow) isClosed(timeout, now time.Duration) bool {
	return w.isFull || w.unansweredCount > 0 && now-w.progressAt > timeout
}
