package frontend

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowListener interrupts Accept before it frees its port, as a TCP listener does.
type slowListener struct {
	net.Listener
	interrupted       chan struct{}
	isClosing, isFree atomic.Bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.interrupted
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	if l.isClosing.Swap(true) {
		return net.ErrClosed
	}
	close(l.interrupted)
	time.Sleep(50 * time.Millisecond)
	l.isFree.Store(true)
	return nil
}

func TestServeReturnsOnlyAfterItsPortIsFree(t *testing.T) {
	service, listener := startGateway(t, Config{}, nil).service, &slowListener{interrupted: make(chan struct{})}
	time.AfterFunc(50*time.Millisecond, service.Close)
	require.NoError(t, service.Serve(listener, nil))
	require.True(t, listener.isFree.Load())
}
