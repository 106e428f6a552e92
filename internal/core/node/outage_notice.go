package node

import "time"

// notServingDelay is how long a gateway is without a primary before it tells its clients. It exceeds
// an ordinary failover, during which the notice would only cost one frame for each connection.
const notServingDelay = 250 * time.Millisecond

// Within noticeBackoffPeriod of an outage, the next notice waits for repeatedNotServingDelay. The notices of a
// gateway whose link is congested would otherwise displace the heartbeats that it waits for.
const (
	noticeBackoffPeriod     = 4 * time.Second
	repeatedNotServingDelay = 2 * time.Second
)

// outageNotice decides when a gateway without a primary tells its clients that it is not serving.
type outageNotice struct {
	// dueAt is 0 until the gateway has had a primary.
	dueAt, backoffUntil time.Duration
}

// advance records whether the gateway had a primary until now.
func (n *outageNotice) advance(hadPrimary bool, now time.Duration) {
	switch {
	case hadPrimary && now < n.backoffUntil:
		n.dueAt = now + repeatedNotServingDelay
	case hadPrimary:
		n.dueAt = now + notServingDelay
	case n.dueAt != 0 && now >= n.dueAt:
		n.backoffUntil = now + noticeBackoffPeriod
	}
}
