package localcell

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortOutlivesItsListeners(t *testing.T) {
	var reservations PortReservations
	defer reservations.Close()
	port, err := reservations.Reserve()
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", port)

	for range 2 {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		_, err = net.Dial("tcp", address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)

		competitor := PortReservations{FirstPort: port, LastPort: port}
		_, err = competitor.Reserve()
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		require.NoError(t, competitor.Close())
	}
}
