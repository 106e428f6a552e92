package driver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

// serveEchoes answers each transaction with the content of its first operation, once mayRead is closed.
func serveEchoes(listener net.Listener, mayRead <-chan struct{}) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	s := &socket{plain: connection, reader: bufio.NewReader(connection)}
	defer s.close()
	err = s.readMessage(&wire.ClientHello{})
	s.appendFrame(&wire.ServerHello{ProtocolVersion: wire.ProtocolVersion})
	for err == nil {
		s.write(s.takeFrames())
		<-mayRead
		request := &wire.Request{}
		if err = s.readMessage(request); err == nil {
			file := &wire.File{Content: request.GetTransaction().GetOperations()[0].GetContent()}
			s.appendFrame(&wire.Response{Tag: request.GetTag(), Result: &wire.Response_File{File: file}})
		}
	}
}

func TestFullSocketNeitherBlocksCallersNorCorruptsFrames(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	for _, usesTLS := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		config := Config{PoolConfig: clientcore.PoolConfig{Endpoints: []string{listener.Addr().String()}, DisableProbes: true}}
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		if usesTLS {
			listener = tls.NewListener(listener, authority.Load("r1", pki.RoleReplica).GatewayConfig())
			config.TLS = authority.Load("worker", pki.RoleClient).ClientConfig()
		}
		mayRead := make(chan struct{})
		go serveEchoes(listener, mayRead)
		d := New(config)
		defer d.Close()
		_, failure := d.WaitUntilConnected(t.Context(), true)
		require.Nil(t, failure)

		// The requests have 16 MB together, which exceeds the socket buffers.
		signals := map[*clientcore.Call]<-chan struct{}{}
		for index := range 128 {
			transaction := &wire.Transaction{Operations: []*wire.FileOperation{{Content: bytes.Repeat([]byte{byte(index)}, 1+2000*index)}}}
			call, signal := d.startCall(t.Context(), d.CellContext(), &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
			signals[call] = signal
		}
		close(mayRead)
		for call, signal := range signals {
			<-signal
			assert.Equal(t, call.Request.GetTransaction().GetOperations()[0].GetContent(), call.Response.GetFile().GetContent())
		}
	}
}
