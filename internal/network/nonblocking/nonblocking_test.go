package nonblocking_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/nonblocking"
)

func connectPair(t *testing.T) (local, remote *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	local, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	remote, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return local, remote
}

func TestReaderReturnsEveryByteAndThenEOF(t *testing.T) {
	local, remote := connectPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.Read(expected)
	writer, writtenBytes := nonblocking.NewWriter(remote), 0
	for byteCount := -1; byteCount != 0; writtenBytes += byteCount {
		byteCount = writer.TryWrite(expected[writtenBytes:])
	}
	require.Positive(t, writtenBytes)
	go func() {
		_, err := remote.Write(expected[writtenBytes:])
		assert.NoError(t, err)
		assert.NoError(t, remote.CloseWrite())
	}()
	received, err := io.ReadAll(nonblocking.NewReader(local))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received), "received %d of %d bytes", len(received), len(expected))
}

func TestReaderReportsAReset(t *testing.T) {
	local, remote := connectPair(t)
	require.NoError(t, remote.SetLinger(0))
	require.NoError(t, remote.Close())
	_, err := nonblocking.NewReader(local).Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestCloseEndsARead(t *testing.T) {
	local, _ := connectPair(t)
	reader := nonblocking.NewReader(local)
	go func() { _ = local.Close() }()
	_, err := reader.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
