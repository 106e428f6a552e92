package agent

import (
	"net"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestCountsThePacketsOfAProcess(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	process, err := procfs.Self()
	require.NoError(t, err)

	const messageCount = 100
	for _, hasOwnMachine := range []bool{false, true} {
		counter := packetCounter{hasOwnMachine: hasOwnMachine}
		before, err := counter.readCounts(process)
		require.NoError(t, err)
		for range messageCount {
			_, err = sender.Write([]byte{0})
			require.NoError(t, err)
			_, err = receiver.Read([]byte{0})
			require.NoError(t, err)
		}
		counter.nextScanTime = 0
		after, err := counter.readCounts(process)
		require.NoError(t, err)
		for _, count := range []uint64{after.sent - before.sent, after.received - before.received} {
			require.GreaterOrEqual(t, count, uint64(messageCount))
			if !hasOwnMachine {
				require.Less(t, count, uint64(3*messageCount), "a message causes at most one acknowledgement")
			}
		}
	}
}
