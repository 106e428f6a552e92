package sampler

import (
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func sumCounters(samples []history.UsageSample) (total history.Counters) {
	for _, sample := range samples {
		total.Add(sample.Counters)
	}
	return total
}

func sendOverLoopback(t *testing.T, sizeBytes int) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	go func() {
		defer sender.Close()
		_, _ = sender.Write(make([]byte, sizeBytes)) // The receiver checks the size.
	}()
	receivedBytes, err := io.Copy(io.Discard, receiver)
	require.NoError(t, err)
	require.EqualValues(t, sizeBytes, receivedBytes)
}

func TestSamplesMachineAndProcess(t *testing.T) {
	const exitedProcessID = 1<<22 + 1 // above PID_MAX_LIMIT
	s := Start(t.TempDir(), func() []Process {
		return []Process{{Name: "r1", ID: os.Getpid()}, {Name: "r2", ID: exitedProcessID}}
	})
	for transferStart := time.Now(); time.Since(transferStart) < 100*time.Millisecond; {
		sendOverLoopback(t, 8<<20)
	}
	machine := s.Stop()
	require.Equal(t, machine, s.Stop())

	require.Equal(t, runtime.NumCPU(), machine.CoreCount)
	require.Zero(t, machine.Samples[0].Counters[history.IdleTime], "the first sample counts the time before the run")
	used := sumCounters(machine.Samples[1:])
	require.Positive(t, used[history.UserTime]+used[history.KernelTime])
	require.Positive(t, used[history.SentPackets])
	require.Positive(t, used[history.ReceivedBytes])

	require.Len(t, machine.Processes, 2)
	running := sumCounters(machine.Processes[0].Samples)
	require.Positive(t, running[history.UserTime]+running[history.KernelTime])
	require.Zero(t, running[history.SentPackets], "the process shares the network namespace of the machine")
	require.Zero(t, sumCounters(machine.Processes[1].Samples))
}

func TestReadsSendQueues(t *testing.T) {
	_, _, err := readSendQueues()
	require.NoError(t, err)
}

func TestMergingPairsKeepsTotalsAndEnds(t *testing.T) {
	samples := []history.UsageSample{{Time: 10}}
	for index := range int64(5) {
		samples = append(
			samples,
			history.UsageSample{Time: time.Duration(11 + index), Counters: history.Counters{1 << index}},
		)
	}
	require.Equal(t, []history.UsageSample{
		{Time: 10}, {Time: 12, Counters: history.Counters{3}}, {Time: 14, Counters: history.Counters{12}},
		{Time: 15, Counters: history.Counters{16}},
	}, mergePairs(samples))
}
