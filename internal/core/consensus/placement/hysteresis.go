package placement

import (
	"time"

	"github.com/rookline/lockcell/internal/core/topology/distance"
)

const (
	// MinTransferDelay is how long a better voter must have existed before the primary transfers its role.
	MinTransferDelay = 2 * time.Second
	// saturationDelay is added while writes wait for the log. That fills the links of any primary, and only a transfer
	// can show whether those of another voter are wider.
	saturationDelay  = time.Minute
	backoffFactor    = 16
	backoffResetTime = 10 * time.Second
	maxBackoff       = time.Hour
)

// Hysteresis delays the transfers to a better voter.
//
// The role itself can make a voter slow, as under overload, and then every primary finds a faster backup. Each transfer
// therefore multiplies the delay of the next one. That backoff passes to the successor, and ends once no voter has been
// better than the primary for backoffResetTime. It does not apply while the primary is much faster than its predecessor
// was, because that transfer has helped. Nor does it once the propagation alone takes much longer than the
// predecessor's latency did, because the routes or the clients have then changed since that transfer.
type Hysteresis struct {
	// Backoff is added to the least delay.
	Backoff time.Duration
	// PredecessorLatency is the Estimate.Latency of the primary that has passed on Backoff.
	PredecessorLatency time.Duration
	// evidence is the time with a better voter, less the time without one. unsaturatedEvidence is a part of it.
	evidence, unsaturatedEvidence time.Duration
	// quietTime is the converse of evidence. Neither is negative.
	quietTime time.Duration
}

// AddEvidence is called on the primary after an interval with a better voter, and reports whether a transfer is due.
// isSaturated says that the primary's backlog of writes, or a backup's catch-up, can explain its latency.
func (h *Hysteresis) AddEvidence(interval, minDelay time.Duration, own Estimate, isSaturated bool) (isDue bool) {
	h.evidence, h.quietTime = h.evidence+interval, max(h.quietTime-interval, 0)
	if !isSaturated {
		h.unsaturatedEvidence += interval
	}
	hasHelped := distance.IsMuchSlower(h.PredecessorLatency, own.Latency)
	isOutdated := h.PredecessorLatency > 0 && distance.IsMuchSlower(own.PathLatency, h.PredecessorLatency)
	if !hasHelped && !isOutdated {
		minDelay += h.Backoff
	}
	return max(h.unsaturatedEvidence, h.evidence-saturationDelay) >= minDelay
}

// RecordQuietInterval is called on the primary after an interval without a better voter.
func (h *Hysteresis) RecordQuietInterval(interval time.Duration) {
	h.evidence, h.unsaturatedEvidence = max(h.evidence-interval, 0), max(h.unsaturatedEvidence-interval, 0)
	h.quietTime = min(h.quietTime+interval, backoffResetTime)
	if h.quietTime == backoffResetTime {
		h.Backoff = 0
	}
}

// RecordTransfer is called when the primary starts a transfer that AddEvidence has reported.
func (h *Hysteresis) RecordTransfer() {
	*h = Hysteresis{Backoff: min(backoffFactor*(h.Backoff+MinTransferDelay), maxBackoff)}
}

// RecordAbort is called when that transfer has timed out. It leaves an eighth of the backoff, which doubles the delay.
func (h *Hysteresis) RecordAbort() { h.Backoff /= backoffFactor / 2 }
