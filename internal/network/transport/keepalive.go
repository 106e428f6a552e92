package transport

import (
	"crypto/tls"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/pki"
)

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
		m.resetUnusableLinks()
	}
}

// sendKeepalives returns the period that it announced. It ends connections that are no longer trusted.
func (m *Mesh) sendKeepalives() signal {
	m.mutex.Lock()
	period := signal(min(1+len(m.inbound)/maxKeepalivesPerTick, maxKeepalivePeriod))
	m.keepalivePeriod = period
	inbound := slices.Collect(maps.Keys(m.inbound))
	m.mutex.Unlock() // SetPeers must not wait for the verification of certificates.
	for _, conn := range inbound {
		if m.isTrusted(conn) {
			_ = conn.Send(period)
		} else {
			_ = conn.socket.SetReadDeadline(time.Now()) // its reader announces the close
		}
	}
	return period
}

// resetUnusableLinks replaces the outgoing connections that are silent or no longer trusted.
func (m *Mesh) resetUnusableLinks() {
	for l := range m.allLinks {
		switch conn := l.established.Load(); {
		case conn == nil:
		case !m.isTrusted(conn):
			l.retire(conn)
		case l.remainingTicks.Add(-1) == 0:
			m.tasks.Go(func() { l.replaceIfDead(conn) })
		}
	}
}

// isTrusted returns false once the peer's certificate has expired or its CA has been removed.
func (m *Mesh) isTrusted(conn *Conn) bool {
	secured, ok := conn.socket.(*tls.Conn)
	return !ok || m.config.Credentials.IsTrustedReplica(secured.ConnectionState())
}

// reloadCredentials has its own goroutine, so that a stalled disk does not stop the keepalives.
func (m *Mesh) reloadCredentials() {
	for clock.Sleep(m.ctx, pki.ReloadInterval) == nil {
		m.config.Credentials.MaybeReload()
	}
}
