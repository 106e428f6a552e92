package transport

import "math"

const (
	// segmentRetention is the part of a count that outlasts a tick, so a count covers about 2 s.
	segmentRetention = 0.9
	// minSegmentCount is the least count from which a loss of a few percent shows.
	minSegmentCount = 60
)

// segmentCounts are the recent TCP segments that one connection has sent.
type segmentCounts struct {
	sentCount, lostCount float64
	// sentTotal and lostTotal are the kernel's counters at the latest tick.
	sentTotal, lostTotal uint32
}

func (s *segmentCounts) recordTotals(sentTotal, lostTotal uint32) {
	// The kernel can learn later that a retransmission was needless, so lostTotal can fall.
	s.sentCount = segmentRetention*s.sentCount + float64(sentTotal-s.sentTotal)
	s.lostCount = segmentRetention*s.lostCount + float64(int32(lostTotal-s.lostTotal))
	s.sentTotal, s.lostTotal = sentTotal, lostTotal
}

// computeDeliveryRatio returns the fraction of the segments that have arrived, or 0 if there are too few. It omits the
// worst connection, whose loss can be the peer's.
func computeDeliveryRatio(connections []segmentCounts) float32 {
	var sum, worst segmentCounts
	for _, counts := range connections {
		sum.sentCount, sum.lostCount = sum.sentCount+counts.sentCount, sum.lostCount+counts.lostCount
		if counts.lostCount*worst.sentCount >= worst.lostCount*counts.sentCount && counts.lostCount > 0 {
			worst = counts
		}
	}
	if sum.sentCount-worst.sentCount < minSegmentCount {
		return 0
	}
	return float32(1 - max(sum.lostCount-worst.lostCount, 0)/(sum.sentCount-worst.sentCount))
}

func (m *Mesh) measurePacketLoss() {
	var connections []segmentCounts
	for c := range m.connections {
		if !c.isRetired {
			c.segments.recordTotals(c.socket.ReadSegmentCounts())
			connections = append(connections, c.segments)
		}
	}
	m.deliveryRatioBits.Store(math.Float32bits(computeDeliveryRatio(connections)))
}

// GetDeliveryRatio returns the fraction of this member's recent packets that have reached its peers, or 0 if that is
// unknown. It is safe for concurrent use.
func (m *Mesh) GetDeliveryRatio() float32 { return math.Float32frombits(m.deliveryRatioBits.Load()) }
