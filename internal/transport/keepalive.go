package transport

import "time"

// TCP backs off exponentially during a partition, so a connection can stay unusable for as long
// again after the partition heals. The accepting side therefore sends keepalives, and the dialing
// side replaces a connection that misses several. Keepalives are not replies, so neither a slow
// Handler nor a long queue on a slow link is mistaken for a dead connection. Silence is counted in
// ticks instead of time, so a pause of the counting process is not mistaken for one either.
const (
	keepaliveTick       = 100 * time.Millisecond
	maxMissedKeepalives = 6
	// In a large cell the period grows so that one tick sends at most about this many.
	maxKeepalivesPerTick = 32
	maxKeepalivePeriod   = 50
)

// signal is a one-byte frame from the accepting side. Any value but signalClosing is a keepalive
// and gives the number of ticks until the next. The first keepalive completes the dial.
type signal uint8

const (
	// signalClosing precedes a deliberate close, which is no sign of a crash.
	signalClosing  signal = 0
	signalAccepted signal = 1
)

func (signal) SizeVT() int { return 1 }

func (s signal) MarshalToSizedBufferVT(destination []byte) (int, error) {
	destination[0] = byte(s)
	return 1, nil
}

// acceptedFrame is signalAccepted with its length prefix.
var acceptedFrame = [frameHeaderBytes + 1]byte{0, 0, 0, 1, byte(signalAccepted)}

func (m *Mesh) runKeepalives() {
	ticker := time.NewTicker(keepaliveTick)
	defer ticker.Stop()
	for remainingTicks := signal(1); ; {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
		}
		if remainingTicks--; remainingTicks == 0 {
			remainingTicks = m.sendKeepalives()
		}
		m.resetSilentLinks()
	}
}

// sendKeepalives returns the period that it announced.
func (m *Mesh) sendKeepalives() signal {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.keepalivePeriod = signal(min(1+len(m.inbound)/maxKeepalivesPerTick, maxKeepalivePeriod))
	for conn := range m.inbound {
		_ = conn.Send(m.keepalivePeriod)
	}
	return m.keepalivePeriod
}

func (m *Mesh) resetSilentLinks() {
	for l := range m.allLinks {
		if l.channel == ChannelLiveness || l.remainingTicks.Add(-1) != 0 {
			continue
		}
		l.reset()
		if l.channel == ChannelControl && m.config.Liveness != nil {
			// A liveness connection has no keepalives and shares the control connection's fate.
			l.peer.links[messageChannelCount].reset()
		}
	}
}
