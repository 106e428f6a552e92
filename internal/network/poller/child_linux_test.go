package poller

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputOfAWatchedChildEndsTheWaitOfItsParent(t *testing.T) {
	for name, connect := range map[string]func() (net.Conn, net.Conn){
		"epoll":      func() (net.Conn, net.Conn) { return dialLoopback(t) },
		"goroutines": net.Pipe,
	} {
		t.Run(name, func(t *testing.T) {
			local, remote := connect()
			defer remote.Close()
			parent := New()
			defer parent.Close()
			child := parent.NewChild()
			defer child.Close()
			waitForChild := func() []*Socket {
				require.True(t, child.Watch())
				for start := time.Now(); !child.TakeReadiness(); {
					require.Empty(t, parent.Wait(testTimeout))
					require.Less(t, time.Since(start), testTimeout)
				}
				return child.Wait(0)
			}
			socket := NewSocket(local, 100)
			child.Add(socket)
			require.Equal(t, []*Socket{socket}, waitForChild())
			for _, expected := range []string{"first", "second"} {
				require.True(t, child.Watch())
				parent.Wait(0)
				require.False(t, child.TakeReadiness())
				_, err := remote.Write(encodeFrames([]byte(expected)))
				require.NoError(t, err)
				require.Len(t, waitForChild(), 1)
				require.Len(t, waitForChild(), 1, "unread input keeps the child ready")
				var actual string
				require.NoError(t, socket.ReadFrames(func(message []byte) { actual = string(message) }))
				require.Equal(t, expected, actual)
			}
		})
	}
}
