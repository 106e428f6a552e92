package topology

import "time"

// backoff is a wait that doubles while its cause recurs.
type backoff struct{ endsAt, duration time.Duration }

type backoffLimits struct {
	// first is the wait after an isolated cause. A repeated one waits from minRepeated to maxRepeated.
	first, minRepeated, maxRepeated time.Duration
	// A cause is repeated if it occurs less than recurrenceTime after the end of the previous wait.
	recurrenceTime time.Duration
}

// restart begins a wait at now. A cause during a wait only prolongs it.
func (b *backoff) restart(now time.Duration, limits backoffLimits) {
	switch {
	case now < b.endsAt:
	case b.endsAt != 0 && now < b.endsAt+limits.recurrenceTime:
		b.duration = min(max(2*b.duration, limits.minRepeated), limits.maxRepeated)
	default:
		b.duration = limits.first
	}
	b.endsAt = now + b.duration
}
