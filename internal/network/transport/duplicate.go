package transport

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// identificationTimeout is the time after which a dialer gets a link although its address does not answer.
const identificationTimeout = 2 * time.Second

// publishProcessID updates Mesh.processIDByEndpoint.
func (l *link) publishProcessID() {
	if l.current == nil || l.current.silentTickCount >= timeoutTickCount {
		l.mesh.processIDByEndpoint.Delete(l.endpoint)
	} else {
		l.mesh.processIDByEndpoint.Store(l.endpoint, l.current.dialerID)
	}
}

// checkDialer refuses a process that would take a working link from the one that answers at the peer's address.
// If none answers, the peer may be able to connect only in this direction. Consensus is safe with either process.
func (m *Mesh) checkDialer(peer endpoint, dialerID uint64) error {
	if currentID, isConnected := m.processIDByEndpoint.Load(peer); !isConnected || currentID == dialerID {
		return nil
	}
	if listenerID := m.requestProcessID(peer); listenerID != 0 && listenerID != dialerID {
		return fmt.Errorf("two processes have --name %s: this dialer, and the member at %s; stop the dialer", peer.name, peer.address)
	}
	return nil
}

// requestProcessID returns the ID of the process that answers as peer, or 0.
func (m *Mesh) requestProcessID(peer endpoint) uint64 {
	ctx, cancel := context.WithTimeout(m.ctx, identificationTimeout)
	defer cancel()
	raw, socket, err := m.dialPeer(ctx, peer, ChannelIdentification)
	if err != nil {
		return 0
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	var hello peerwire.PeerHello
	_ = framing.ReadMessage(socket.Conn(), new(bytes.Buffer), maxPeerFrameBytes, &hello) // A failure leaves the ID 0.
	return hello.ProcessId
}
