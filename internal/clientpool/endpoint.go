package clientpool

import "time"

const (
	initialDialBackoff = 50 * time.Millisecond
	// failureMemory is how long other endpoints are preferred to one that failed.
	failureMemory = 2 * time.Second

	minSilenceTimeout = 3 * time.Second
	maxSilenceTimeout = 30 * time.Second
	// silenceFactor is the silence timeout in units of the longest delay within delayMemory.
	silenceFactor = 3
	delayMemory   = time.Minute
)

// endpoint is one configured address, with at most one connection or dial.
type endpoint struct {
	address    string
	connection *connection
	isDialing  bool
	// dialError is the result of the last dial.
	dialError    error
	failureCount int
	// retryAt is the earliest time of the next dial, or 0 if the endpoint has never failed.
	retryAt time.Duration
	// longestDelay is the longest recent wait for a probe or a handshake. It counts until slowUntil.
	longestDelay, slowUntil time.Duration
}

func (e *endpoint) hasFailedRecently(now time.Duration) bool {
	return e.retryAt != 0 && now < e.retryAt+failureMemory
}

func (e *endpoint) recordFailure(now time.Duration) {
	if !e.hasFailedRecently(now) {
		e.failureCount = 0
	}
	e.failureCount++
	e.retryAt = now + getBackoff(initialDialBackoff, e.failureCount)
}

// recordDelay records how long a probe or a handshake was unanswered.
func (e *endpoint) recordDelay(delay, now time.Duration) {
	if now >= e.slowUntil {
		e.longestDelay = 0
	}
	if 2*delay >= e.longestDelay {
		e.longestDelay, e.slowUntil = max(e.longestDelay, delay), now+delayMemory
	}
}

// getSilenceTimeout returns how long a connection may be silent before it is closed. With a fixed
// timeout, a gateway that is slower than it would lose every connection before its first reply.
func (e *endpoint) getSilenceTimeout() time.Duration {
	return min(max(silenceFactor*e.longestDelay, minSilenceTimeout), maxSilenceTimeout)
}
