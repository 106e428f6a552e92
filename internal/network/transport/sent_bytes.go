package transport

import (
	"net"
	"sync"
	"sync/atomic"
)

// sentByteTable counts the bytes for each peer, without those of TCP and TLS. It is safe for concurrent use.
type sentByteTable struct {
	// counterByPeer maps a name to its *atomic.Uint64.
	counterByPeer sync.Map
}

func (t *sentByteTable) add(peer string, sizeBytes int) {
	counter, exists := t.counterByPeer.Load(peer)
	if !exists {
		counter, _ = t.counterByPeer.LoadOrStore(peer, new(atomic.Uint64))
	}
	counter.(*atomic.Uint64).Add(uint64(sizeBytes))
}

// ListSentBytes returns the bytes of the frames and streams to each peer. It omits a peer that was removed and has
// no connection. It is safe for concurrent use.
func (m *Mesh) ListSentBytes() map[string]uint64 {
	bytesByPeer := map[string]uint64{}
	for peer, counter := range m.sentBytes.counterByPeer.Range {
		bytesByPeer[peer.(string)] = counter.(*atomic.Uint64).Load()
	}
	return bytesByPeer
}

// countedStream adds its writes to a sentByteTable.
type countedStream struct {
	net.Conn
	table *sentByteTable
	peer  string
}

func (s countedStream) Write(data []byte) (int, error) {
	sizeBytes, err := s.Conn.Write(data)
	s.table.add(s.peer, sizeBytes)
	return sizeBytes, err
}
