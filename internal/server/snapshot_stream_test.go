package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

var streamedState = bytes.Repeat([]byte("state"), 1<<20)

// runTransfer accepts the header, calls receive and returns the sender's result, in virtual time.
func runTransfer(t *testing.T, receive func(*testing.T, *acknowledgingReader)) (err error) {
	t.Helper()
	virtualtime.RunTest(t, func(t *testing.T) {
		sender, receiver := net.Pipe()
		defer receiver.Close()
		result := make(chan error)
		go func() {
			result <- streamState(t.Context(), sender, func(_ context.Context, output io.Writer) error {
				_, err := output.Write(streamedState)
				return err
			})
		}()
		reader := &acknowledgingReader{connection: receiver}
		reader.sendAnswer(answerAcknowledgement)
		receive(t, reader)
		err = <-result
	})
	return err
}

func requireBytes(t *testing.T, reader io.Reader, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(reader, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestTransferOutlastsTheIdleTimeoutWhileTheReceiverSendsKeepalives(t *testing.T) {
	require.NoError(t, runTransfer(t, func(t *testing.T, reader *acknowledgingReader) {
		t.Helper()
		for _, part := range [][]byte{streamedState[:100_000], streamedState[100_000:]} {
			requireBytes(t, reader, part)
			for range 3 * snapshotIdleTimeout / snapshotKeepaliveInterval {
				time.Sleep(snapshotKeepaliveInterval)
				reader.sendAnswer(answerKeepalive)
			}
		}
		reader.sendAnswer(answerAccepted)
	}))
}

func TestTransferToASilentReceiverTimesOut(t *testing.T) {
	for _, receivedBytes := range []int{0, 100_000, len(streamedState)} {
		require.ErrorIs(t, runTransfer(t, func(t *testing.T, reader *acknowledgingReader) {
			t.Helper()
			requireBytes(t, reader, streamedState[:receivedBytes])
		}), os.ErrDeadlineExceeded)
	}
}

func TestSenderGetsTheResult(t *testing.T) {
	for answer, expected := range map[byte]error{answerAccepted: nil, answerSenderCorrupt: datadir.ErrSenderCorrupt} {
		require.ErrorIs(t, runTransfer(t, func(t *testing.T, reader *acknowledgingReader) {
			t.Helper()
			requireBytes(t, reader, streamedState)
			reader.sendAnswer(answer)
		}), expected)
	}
}

func TestRefusedHeaderStartsNoCheckpoint(t *testing.T) {
	sender, receiver := net.Pipe()
	go func() {
		defer receiver.Close()
		(&acknowledgingReader{connection: receiver}).sendAnswer(answerKeepalive)
	}()
	require.ErrorIs(t, streamState(t.Context(), sender, func(context.Context, io.Writer) error {
		t.Error("writeState was called without an accepted header")
		return nil
	}), errSnapshotRefused)
}

// The link is modelled as an unbounded queue with a fixed rate and delay.
func TestSendWindowFillsTheLinkWithABoundedQueue(t *testing.T) {
	const unitCount = 20_000
	for _, bytesPerSecond := range []time.Duration{50e6, 250e6} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 4 * time.Millisecond, 30 * time.Millisecond} {
			window, unitTime := newSendWindow(), snapshotUnitBytes*time.Second/bytesPerSecond
			var now, linkFreeAt, maxQueueDelay time.Duration
			var acknowledgementTimes []time.Duration
			for range unitCount {
				for window.isFull() {
					now, acknowledgementTimes = acknowledgementTimes[0], acknowledgementTimes[1:]
					window.recordAcknowledgement(time.Time{}.Add(now))
				}
				window.recordSend(time.Time{}.Add(now))
				linkFreeAt = max(linkFreeAt, now) + unitTime
				maxQueueDelay, acknowledgementTimes = max(maxQueueDelay, linkFreeAt-now), append(acknowledgementTimes, linkFreeAt+roundTrip)
			}
			require.Less(t, maxQueueDelay, 3*transport.MaxCatchUpQueueDelay, "%d B/s, %v", bytesPerSecond, roundTrip)
			require.Greater(t, float64(unitCount*unitTime)/float64(linkFreeAt), 0.9, "%d B/s, %v", bytesPerSecond, roundTrip)
		}
	}
}
