package virtualtime

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
)

const testAddress = "127.0.0.1:1"

func TestSocketFulfillsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), err error) {
		var network Network
		listener, err := network.Listen(t.Context(), testAddress)
		if err != nil {
			return nil, nil, nil, err
		}
		var acceptor errgroup.Group
		acceptor.Go(func() (err error) {
			accepted, err = listener.Accept()
			return err
		})
		dialed, err = network.Dial(t.Context(), testAddress)
		err = errors.Join(err, acceptor.Wait())
		return dialed, accepted, func() { _, _ = dialed.Close(), accepted.Close() }, err
	})
}

func TestClosedListenerRefusesConnectionsAndFreesItsAddress(t *testing.T) {
	var network Network
	listener, err := network.Listen(t.Context(), testAddress)
	require.NoError(t, err)
	_, err = network.Listen(t.Context(), testAddress)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.NoError(t, listener.Close())
	_, err = network.Dial(t.Context(), testAddress)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	_, err = network.Listen(t.Context(), testAddress)
	require.NoError(t, err)
}
