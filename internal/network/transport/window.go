package transport

import (
	"cmp"
	"time"
)

const (
	// FullFrameBytes is the most that one frame takes from the lanes.
	FullFrameBytes = 32 << 10
	maxWindowBytes = 1 << 20
	// Until the capacity is known, the window has two frames, and one more for each initialFrameTime of the round trip.
	// A load that grows gradually sends no full frames, so the windows of four backups must fit the queue of a slow link.
	initialFrameTime = 4 * time.Millisecond
	// maxQueueDelay is how long the bulk data in flight may delay a heartbeat. It is under half of the default
	// silence timeout.
	maxQueueDelay = 25 * time.Millisecond
	// maxSharedQueueDelay is divided among the backlogged connections of a member, which fill the queue of one link.
	maxSharedQueueDelay = 2 * maxQueueDelay
	// MaxCatchUpQueueDelay is less, because the queue of a catch-up or a snapshot also delays commits and clients.
	MaxCatchUpQueueDelay = 10 * time.Millisecond
	// smoothingDivisor is the inverse weight of a new sample, as in TCP's round-trip estimator.
	smoothingDivisor = 8
	// roundTripPeriod is how long every round trip must be longer before the path counts as longer.
	roundTripPeriod = 2 * time.Second
)

// SendWindow bounds the bulk data of a connection that is in the kernels, the network and any proxy, where no
// heartbeat can overtake it. Its size is what the path carries in its shortest round trip plus a queue delay.
//
// Two full frames that are sent together arrive one transmission time apart, which gives the path's capacity.
// Unlike the round trip, that does not grow with the queues of other traffic or the stalls of the receiver, so
// replication does not yield to the load that it has to carry.
type SendWindow struct {
	unacknowledged      []sentFrame
	unacknowledgedBytes int
	acknowledgedAt      time.Time
	// frameTime is the smoothed transmission time of a full frame, or 0 if that is unknown.
	frameTime, minRoundTrip time.Duration
	period                  roundTripSamples
}

// roundTripSamples describes the round trips since startedAt.
type roundTripSamples struct {
	startedAt time.Time
	minimum   time.Duration
	// hasDrained is set if the connection's own queue was empty at some time, so that minimum does not include it.
	hasDrained bool
}

type sentFrame struct {
	sentAt    time.Time
	sizeBytes int
	// isPaired says that the frame is full and was written together with its predecessor.
	isPaired bool
	// precedingBytes were unacknowledged when the frame was sent.
	precedingBytes int
}

// getAvailableBytes returns 0 or at least two frames, so that a window that is always full still gets samples.
func (w *SendWindow) getAvailableBytes(queueDelay time.Duration) int {
	frameCount := 2 + w.minRoundTrip/initialFrameTime
	if w.frameTime > 0 {
		frameCount = max((w.minRoundTrip+queueDelay)/w.frameTime, 1)
	}
	windowBytes := FullFrameBytes * int(min(frameCount, maxWindowBytes/FullFrameBytes))
	if availableBytes := windowBytes - w.unacknowledgedBytes; availableBytes > 0 {
		return max(availableBytes, 2*FullFrameBytes)
	}
	return 0
}

func (w *SendWindow) recordSend(frame sentFrame) {
	frame.precedingBytes = w.unacknowledgedBytes
	w.unacknowledged = append(w.unacknowledged, frame)
	w.unacknowledgedBytes += frame.sizeBytes
}

// RecordAcknowledgement removes frameCount > 0 frames. now excludes the time for which the peer held its answer.
func (w *SendWindow) RecordAcknowledgement(frameCount int, now time.Time) {
	for _, frame := range w.unacknowledged[:frameCount] {
		if frame.isPaired {
			w.frameTime = smoothEstimate(w.frameTime, min(now.Sub(w.acknowledgedAt), maxQueueDelay))
		}
		w.unacknowledgedBytes, w.acknowledgedAt = w.unacknowledgedBytes-frame.sizeBytes, now
	}
	sample := max(now.Sub(w.unacknowledged[frameCount-1].sentAt), 1)
	w.recordRoundTrip(sample, w.unacknowledged[frameCount-1].precedingBytes < FullFrameBytes/4, now)
	w.unacknowledged = w.unacknowledged[frameCount:]
}

// recordRoundTrip lets minRoundTrip rise too, because a route can change.
func (w *SendWindow) recordRoundTrip(sample time.Duration, hasDrained bool, now time.Time) {
	p := &w.period
	p.minimum, p.hasDrained = min(cmp.Or(p.minimum, sample), sample), p.hasDrained || hasDrained
	w.minRoundTrip = min(cmp.Or(w.minRoundTrip, sample), sample)
	if p.hasDrained && now.Sub(p.startedAt) >= roundTripPeriod {
		w.minRoundTrip, w.period = p.minimum, roundTripSamples{startedAt: now}
	}
}

// smoothEstimate returns a positive value. The first sample replaces an estimate of 0.
func smoothEstimate(estimate, sample time.Duration) time.Duration {
	sample = max(sample, 1)
	estimate = cmp.Or(estimate, sample)
	return estimate + (sample-estimate)/smoothingDivisor
}
