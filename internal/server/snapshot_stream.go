package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// The receiver's one-byte answers.
const (
	answerAccepted byte = iota + 1
	answerSenderCorrupt
	// answerAcknowledgement accepts the header, and then acknowledges each snapshotUnitBytes.
	answerAcknowledgement
	answerKeepalive
)

const (
	snapshotUnitBytes = 64 << 10
	// The sender's window of unacknowledged units grows while the round trip exceeds its minimum by
	// less than transport.MaxCatchUpQueueDelay, and shrinks otherwise. TCP alone would fill the queue of
	// the slowest link, in which heartbeats wait too.
	minWindowUnits  = 8
	maxWindowUnits  = 1024
	windowIncrement = 0.375
	windowDecrement = 0.5
)

// sendWindow is the flow control of one snapshot stream.
type sendWindow struct {
	sizeUnits    float64
	minRoundTrip time.Duration
	// sendTimes has one element for each unacknowledged unit.
	sendTimes []time.Time
}

func newSendWindow() sendWindow {
	return sendWindow{sizeUnits: minWindowUnits, minRoundTrip: math.MaxInt64}
}

func (w *sendWindow) isFull() bool { return len(w.sendTimes) >= int(w.sizeUnits) }

func (w *sendWindow) recordSend(now time.Time) { w.sendTimes = append(w.sendTimes, now) }

func (w *sendWindow) recordAcknowledgement(now time.Time) {
	roundTrip := now.Sub(w.sendTimes[0])
	w.sendTimes, w.minRoundTrip = w.sendTimes[1:], min(w.minRoundTrip, roundTrip)
	if roundTrip-w.minRoundTrip < transport.MaxCatchUpQueueDelay {
		w.sizeUnits = min(w.sizeUnits+windowIncrement, maxWindowUnits)
	} else {
		w.sizeUnits = max(w.sizeUnits-windowDecrement, minWindowUnits)
	}
}

// windowedWriter writes to output within a sendWindow.
type windowedWriter struct {
	output           io.Writer
	acknowledgements <-chan struct{}
	window           sendWindow
	// unitOffset is the number of bytes written of the current unit.
	unitOffset int
}

func (w *windowedWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		for w.window.isFull() {
			if _, isOpen := <-w.acknowledgements; !isOpen {
				return writtenBytes, net.ErrClosed
			}
			w.window.recordAcknowledgement(time.Now())
		}
		var count int
		count, err = w.output.Write(data[writtenBytes:min(len(data), writtenBytes+snapshotUnitBytes-w.unitOffset)])
		writtenBytes += count
		if w.unitOffset += count; w.unitOffset == snapshotUnitBytes {
			w.unitOffset = 0
			w.window.recordSend(time.Now())
		}
	}
	return writtenBytes, err
}

// readResult reads the receiver's answers up to its last. acknowledgements must have room for a full window.
func readResult(connection net.Conn, acknowledgements chan<- struct{}) error {
	for answer := make([]byte, 1); ; {
		_ = connection.SetReadDeadline(time.Now().Add(snapshotIdleTimeout)) // On a closed connection the read fails too.
		switch _, err := io.ReadFull(connection, answer); {
		case err != nil, answer[0] == answerAccepted:
			return err
		case answer[0] == answerSenderCorrupt:
			return datadir.ErrSenderCorrupt
		case answer[0] == answerAcknowledgement && len(acknowledgements) < cap(acknowledgements):
			acknowledgements <- struct{}{}
		case answer[0] != answerKeepalive:
			return fmt.Errorf("unexpected answer %d from the receiver", answer[0])
		}
	}
}

// streamState runs the sender's side after the header, and closes connection. writeState writes the state.
// Its writes need no deadline, because the receiver's silence closes connection.
func streamState(ctx context.Context, connection net.Conn, writeState func(context.Context, io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	acknowledgements, result := make(chan struct{}, maxWindowUnits), make(chan error, 1)
	go func() {
		result <- readResult(connection, acknowledgements)
		close(acknowledgements)
		cancel()
	}()
	if _, isAccepted := <-acknowledgements; !isAccepted {
		return fmt.Errorf("%w: %w", errSnapshotRefused, <-result)
	}
	err := writeState(ctx, &windowedWriter{output: connection, acknowledgements: acknowledgements, window: newSendWindow()})
	if err != nil {
		cancel()
	}
	return errors.Join(err, <-result)
}

// acknowledgingReader reads the state from connection.
type acknowledgingReader struct {
	connection net.Conn
	// verifiedBytes counts the records that the receiver has verified after the last byte.
	receivedBytes, verifiedBytes atomic.Int64
}

// sendAnswer is safe for concurrent use. It needs no deadline, because the socket's buffer holds the answers to a full
// window. It ignores errors: the next read reveals them, and a complete snapshot needs no sender.
func (r *acknowledgingReader) sendAnswer(answer byte) { _, _ = r.connection.Write([]byte{answer}) }

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	previousBytes, timeout := r.receivedBytes.Load(), snapshotIdleTimeout
	if previousBytes == 0 {
		timeout = snapshotCheckpointTimeout
	}
	_ = r.connection.SetReadDeadline(time.Now().Add(timeout))
	count, err := r.connection.Read(buffer)
	for range r.receivedBytes.Add(int64(count))/snapshotUnitBytes - previousBytes/snapshotUnitBytes {
		r.sendAnswer(answerAcknowledgement)
	}
	return count, err
}
