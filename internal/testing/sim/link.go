package sim

import (
	"slices"
	"time"
)

// Parameters of Linux's TCP.
const (
	headerBytes                 = 66
	packetBytes                 = 1400
	maxSegmentPacketCount       = 16
	initialWindowPacketCount    = 10
	maxWindowPacketCount        = 512
	acknowledgementDelay        = 40 * time.Millisecond
	clientRetransmissionTimeout = 200 * time.Millisecond
	peerRetransmissionTimeout   = 50 * time.Millisecond
)

// linkLimit describes the outgoing link of a machine. It is unlimited if packetsPerSecond is 0.
type linkLimit struct {
	packetsPerSecond int
	// maxQueueDelay bounds the queue, which drops further packets.
	maxQueueDelay time.Duration
	// limitsBytes makes a packet that is not full take only its share of the time.
	limitsBytes bool
}

type link struct {
	linkLimit
	// zone is that of the machine. Clients are in the first.
	zone int
	// extraDelay is added to each packet from or to the machine.
	extraDelay              time.Duration
	idleAt                  time.Duration
	sentCount, droppedCount int
}

func (s *simulation) getZoneDelay(from, to *link) time.Duration {
	if from.zone == to.zone {
		return from.extraDelay + to.extraDelay
	}
	return from.extraDelay + to.extraDelay + s.zoneLatency
}

// enqueue returns the time from now until the packets have left.
func (l *link) enqueue(now time.Duration, packetCount, sizeBytes int) (delay time.Duration, isDropped bool) {
	if l.packetsPerSecond == 0 {
		return 0, false
	}
	if l.idleAt-now > l.maxQueueDelay {
		l.droppedCount += packetCount
		return 0, true
	}
	l.sentCount += packetCount
	duration := time.Duration(packetCount) * time.Second / time.Duration(l.packetsPerSecond)
	if l.limitsBytes {
		duration = time.Duration(sizeBytes+headerBytes) * time.Second / time.Duration(l.packetsPerSecond*packetBytes)
	}
	l.idleAt = max(l.idleAt, now) + duration
	return l.idleAt - now, false
}

// segment is the unit of loss.
type segment struct {
	sizeBytes int
	// deliveries are those of the writes that end in this segment.
	deliveries            []func()
	sentAt                time.Duration
	isDropped, hasArrived bool
}

func (g *segment) countPackets() int { return 1 + (g.sizeBytes-1)/packetBytes }

// stream is one direction of a TCP connection. Acknowledgements and retransmissions, which amplify congestion, are
// simulated only if one of the two links is limited. They continue while a process is paused.
type stream struct {
	simulation *simulation
	// tasks ends with the connection.
	tasks      *taskGroup
	link       *link
	reverse    *stream
	minTimeout time.Duration
	// weight is the number of packets on link that each one stands for.
	weight    int
	arrivalAt time.Duration

	// segments follow the first acknowledgedCount ones. The other counts also start at the first segment of the stream.
	segments                                     []*segment
	acknowledgedCount, deliveredCount, sentCount int
	windowPacketCount, inFlightPacketCount       int
	roundTrip, retransmitAt                      time.Duration
	timeoutCount                                 int
	hasTimer                                     bool
	// receivedSentAt is the send time of the latest segment that has arrived. owedSince is 0 once that is acknowledged.
	receivedSentAt, owedSince, receivedAt time.Duration
	// The receiver delays acknowledgements only while isInteractive is set: from a prompt answer until one is missed.
	isInteractive bool
}

func (s *simulation) newStreams(tasks *taskGroup, first, second *link, minTimeout time.Duration) (forward, backward *stream) {
	forward = &stream{simulation: s, tasks: tasks, link: first, minTimeout: minTimeout, weight: 1, windowPacketCount: initialWindowPacketCount}
	backward = new(*forward)
	backward.link, backward.reverse, forward.reverse = second, forward, backward
	return forward, backward
}

func (t *stream) isLimited() bool { return t.link.packetsPerSecond+t.reverse.link.packetsPerSecond > 0 }

// countSegments returns the value that acknowledgedCount has once all writes so far are acknowledged.
func (t *stream) countSegments() int { return t.acknowledgedCount + len(t.segments) }

// write calls deliver when sizeBytes have arrived, after the deliveries of all earlier writes.
func (t *stream) write(sizeBytes int, deliver func()) {
	if s := t.simulation; !t.isLimited() {
		t.arrivalAt = max(t.arrivalAt, s.now+s.network.drawDelay()+s.getZoneDelay(t.link, t.reverse.link))
		s.schedule(t.tasks, t.arrivalAt-s.now, deliver)
		return
	}
	const maxSegmentBytes = maxSegmentPacketCount * packetBytes
	var last *segment
	for sizeBytes = max(sizeBytes, 1); sizeBytes > 0; {
		if t.sentCount == t.countSegments() || t.segments[len(t.segments)-1].sizeBytes == maxSegmentBytes {
			t.segments = append(t.segments, &segment{})
		}
		last = t.segments[len(t.segments)-1]
		addedBytes := min(sizeBytes, maxSegmentBytes-last.sizeBytes)
		last.sizeBytes, sizeBytes = last.sizeBytes+addedBytes, sizeBytes-addedBytes
	}
	last.deliveries = append(last.deliveries, deliver)
	t.fillWindow()
}

func (t *stream) fillWindow() {
	for ; t.sentCount < t.countSegments() && t.inFlightPacketCount < t.windowPacketCount; t.sentCount++ {
		next := t.segments[t.sentCount-t.acknowledgedCount]
		if t.inFlightPacketCount == 0 {
			t.restartTimer()
		}
		t.inFlightPacketCount += next.countPackets()
		t.transmit(next)
	}
}

// transmit sends data, or a bare acknowledgement if that is nil.
func (t *stream) transmit(data *segment) {
	s, reverse, packetCount, sizeBytes := t.simulation, t.reverse, 1, 0
	if data != nil {
		packetCount, sizeBytes = data.countPackets(), data.sizeBytes
	}
	delay, isDropped := t.link.enqueue(s.now, t.weight*packetCount, t.weight*sizeBytes)
	if reverse.owedSince = 0; data != nil {
		data.sentAt, data.isDropped = s.now, isDropped
		reverse.isInteractive = reverse.isInteractive || s.now-reverse.receivedAt < acknowledgementDelay
	}
	if isDropped {
		s.countState("a full link dropped packets")
		return
	}
	if data == nil && t.weight > 1 {
		s.countState(stateAcknowledged)
	}
	if s.linkJitter > 0 && t.minTimeout == clientRetransmissionTimeout {
		t.arrivalAt = max(t.arrivalAt, s.now+delay+time.Duration(s.random.ExpFloat64()*float64(s.linkJitter)))
		delay = t.arrivalAt - s.now
	}
	deliveredCount, receivedSentAt := reverse.deliveredCount, reverse.receivedSentAt
	s.schedule(t.tasks, delay+s.linkLatency+s.getZoneDelay(t.link, t.reverse.link), func() {
		if data != nil {
			t.receiveSegment(data)
		}
		reverse.receiveAcknowledgement(deliveredCount, receivedSentAt)
	})
}

func (t *stream) receiveSegment(data *segment) {
	s, previousCount := t.simulation, t.deliveredCount
	data.hasArrived, t.receivedSentAt, t.receivedAt = true, max(t.receivedSentAt, data.sentAt), s.now
	for t.deliveredCount < t.sentCount && t.segments[t.deliveredCount-t.acknowledgedCount].hasArrived {
		for _, deliver := range t.segments[t.deliveredCount-t.acknowledgedCount].deliveries {
			s.schedule(t.tasks, 0, deliver)
		}
		t.deliveredCount++
	}
	if arrivedAt := s.now; t.deliveredCount != previousCount+1 || data.countPackets() > 1 || !t.isInteractive {
		t.reverse.transmit(nil)
	} else if t.owedSince == 0 {
		t.owedSince = arrivedAt
		s.schedule(t.tasks, acknowledgementDelay, func() {
			if t.owedSince == arrivedAt {
				t.isInteractive = false
				t.reverse.transmit(nil)
			}
		})
	}
}

// receiveAcknowledgement retransmits the segments that one sent at receivedSentAt has overtaken.
func (t *stream) receiveAcknowledgement(deliveredCount int, receivedSentAt time.Duration) {
	for ; t.acknowledgedCount < deliveredCount; t.acknowledgedCount++ {
		first := t.segments[0]
		if t.inFlightPacketCount >= t.windowPacketCount/2 {
			t.windowPacketCount = min(t.windowPacketCount+first.countPackets(), maxWindowPacketCount)
		}
		t.inFlightPacketCount -= first.countPackets()
		t.segments, t.roundTrip, t.timeoutCount = t.segments[1:], min(t.simulation.now-first.sentAt, time.Second), 0
		t.restartTimer()
	}
	isLost := func(sent *segment) bool { return sent.isDropped && !sent.hasArrived && sent.sentAt < receivedSentAt }
	if sent := t.segments[:t.sentCount-t.acknowledgedCount]; slices.ContainsFunc(sent, isLost) {
		t.windowPacketCount = max(t.windowPacketCount/2, 2)
		for budget := t.windowPacketCount; budget > 0 && slices.ContainsFunc(sent, isLost); {
			lost := sent[slices.IndexFunc(sent, isLost)]
			budget -= lost.countPackets()
			t.transmit(lost)
		}
	}
	t.fillWindow()
}

func (t *stream) restartTimer() {
	t.retransmitAt = t.simulation.now + (t.minTimeout+t.roundTrip)<<t.timeoutCount
	if !t.hasTimer {
		t.hasTimer = true
		t.simulation.schedule(t.tasks, t.minTimeout, t.checkTimer)
	}
}

func (t *stream) checkTimer() {
	s := t.simulation
	if t.hasTimer = t.inFlightPacketCount > 0; !t.hasTimer {
		return
	}
	if s.now >= t.retransmitAt {
		t.windowPacketCount, t.timeoutCount = 1, min(t.timeoutCount+1, 4)
		t.restartTimer()
		t.transmit(t.segments[0])
	}
	s.schedule(t.tasks, min(t.retransmitAt-s.now, t.minTimeout), t.checkTimer)
}
