package audit

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// blockedDelay holds data until the link is healed, as TCP retransmission does.
	blockedDelay       = time.Hour
	linkPollInterval   = 5 * time.Millisecond
	maxQueuedChunks    = 256
	proxyBufferBytes   = 16 << 10
	sourceFromPreamble = ""
)

// link is one direction between two replicas, or between a worker slot and a replica.
type link struct{ from, to string }

// network is a set of loopback proxies that delay, block or reset links.
type network struct {
	// delays maps a link to its time.Duration, and connections maps a net.Conn to its link.
	delays, connections sync.Map
}

func (n *network) setDelay(sources, destinations []string, delay time.Duration) {
	for _, from := range sources {
		for _, to := range destinations {
			n.delays.Store(link{from, to}, delay)
		}
	}
}

func (n *network) setTwoWayDelay(side, otherSide []string, delay time.Duration) {
	n.setDelay(side, otherSide, delay)
	n.setDelay(otherSide, side, delay)
}

// resetConnections closes the connections of a node, which loses the data that they hold.
func (n *network) resetConnections(name string) {
	for connection, value := range n.connections.Range {
		if l := value.(link); l.from == name || l.to == name {
			_ = connection.(net.Conn).Close() // It may be closed already.
		}
	}
}

// startProxy returns an address that forwards to target until the test ends.
func (n *network) startProxy(t *testing.T, l link, target string) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(t.Context(), incoming, l, target)
		}
	}()
	return listener.Addr().String()
}

func (n *network) serveConnection(ctx context.Context, incoming net.Conn, l link, target string) {
	defer incoming.Close()
	var prefix []byte
	if l.from == sourceFromPreamble {
		preamble, err := readPreamble(incoming)
		if err != nil {
			return
		}
		l.from, prefix = preamble.From, preamble.Encode()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.waitForLink(ctx, l, time.Now())
	outgoing, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer outgoing.Close()
	for _, connection := range []net.Conn{incoming, outgoing} {
		n.connections.Store(connection, l)
		defer n.connections.Delete(connection)
	}
	if _, err := outgoing.Write(prefix); err != nil {
		return
	}
	go n.forwardData(ctx, cancel, incoming, outgoing, l)
	go n.forwardData(ctx, cancel, outgoing, incoming, link{l.to, l.from})
	<-ctx.Done()
}

// readPreamble accepts every peer protocol version, which is the byte after the magic.
func readPreamble(source io.Reader) (transport.Preamble, error) {
	const versionIndex = 4
	start := make([]byte, versionIndex+1)
	if _, err := io.ReadFull(source, start); err != nil {
		return transport.Preamble{}, err
	}
	version := start[versionIndex]
	start[versionIndex] = peerwire.PeerProtocolVersion
	preamble, err := transport.ReadPreamble(io.MultiReader(bytes.NewReader(start), source))
	preamble.Version = version
	return preamble, err
}

// forwardData delays the end of the stream like its data, and then calls done.
func (n *network) forwardData(ctx context.Context, done func(), source, destination net.Conn, l link) {
	defer done()
	type chunk struct {
		data       []byte
		receivedAt time.Time
	}
	chunks := make(chan chunk, maxQueuedChunks)
	go func() {
		defer close(chunks)
		buffer := make([]byte, proxyBufferBytes)
		for err := error(nil); err == nil; {
			var count int
			count, err = source.Read(buffer)
			select {
			case chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for next := range chunks {
		n.waitForLink(ctx, l, next.receivedAt)
		if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}

func (n *network) waitForLink(ctx context.Context, l link, sentAt time.Time) {
	for ; ctx.Err() == nil; time.Sleep(linkPollInterval) {
		if delay, isSet := n.delays.Load(l); !isSet || time.Since(sentAt) >= delay.(time.Duration) {
			return
		}
	}
}
