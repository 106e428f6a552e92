package transport

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestCoalescingSocketJoinsOnlyADeferredWrite(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		local, remote := net.Pipe() // Each Read returns one Write.
		socket, large := &CoalescingSocket{Conn: local}, strings.Repeat("x", maxDeferredBytes+1)
		go func() {
			defer socket.Close()
			for _, message := range [][]string{{"header ", "body", "trailer"}, {"header only"}, {large, "body"}} {
				socket.DeferNextWrite()
				for _, part := range message {
					if byteCount, err := socket.Write([]byte(part)); err != nil || byteCount != len(part) {
						t.Errorf("Write of %d bytes returned %d, %v", len(part), byteCount, err)
					}
				}
				time.Sleep(2 * maxDeferralTime)
			}
			socket.DeferNextWrite()
			_, _ = socket.Write([]byte("before Close"))
		}()
		var packets []string
		for buffer := make([]byte, 2*maxDeferredBytes); ; {
			byteCount, err := remote.Read(buffer)
			if err != nil {
				break
			}
			packets = append(packets, string(buffer[:byteCount]))
		}
		require.Equal(t, []string{"header body", "trailer", "header only", large, "body", "before Close"}, packets)
	})
}
