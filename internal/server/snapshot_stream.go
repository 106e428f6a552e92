package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// The receiver's one-byte answers.
const (
	answerAccepted byte = iota + 1
	answerSenderCorrupt
	answerHeaderAccepted
	// answerUnitReceived acknowledges snapshotUnitBytes.
	answerUnitReceived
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
	ctx              context.Context
	output           io.Writer
	acknowledgements <-chan struct{}
	window           sendWindow
	// unitOffset is the number of bytes written of the current unit.
	unitOffset int
}

func (w *windowedWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		for w.window.isFull() {
			select {
			case <-w.acknowledgements:
				w.window.recordAcknowledgement(time.Now())
			case <-w.ctx.Done():
				return writtenBytes, w.ctx.Err()
			}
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

func readAnswer(connection net.Conn) (byte, error) {
	var answer [1]byte
	_ = connection.SetReadDeadline(time.Now().Add(snapshotIdleTimeout)) // On a closed connection the read fails too.
	_, err := io.ReadFull(connection, answer[:])
	return answer[0], err
}

// readResult reads the receiver's answers up to its last. acknowledgements must have room for a full window.
func readResult(connection net.Conn, acknowledgements chan<- struct{}) error {
	for {
		switch answer, err := readAnswer(connection); {
		case err != nil, answer == answerAccepted:
			return err
		case answer == answerSenderCorrupt:
			return datadir.ErrSenderCorrupt
		case answer == answerUnitReceived && len(acknowledgements) < cap(acknowledgements):
			acknowledgements <- struct{}{}
		case answer != answerKeepalive:
			return fmt.Errorf("unexpected answer %d from the receiver", answer)
		}
	}
}

// streamState runs the sender's side after the header. writeState writes the state.
func streamState(ctx context.Context, connection net.Conn, writeState func(context.Context, io.Writer) error) error {
	answer, err := readAnswer(connection)
	for err == nil && answer == answerKeepalive {
		answer, err = readAnswer(connection)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errSnapshotRefused, err)
	}
	if answer != answerHeaderAccepted {
		return fmt.Errorf("unexpected answer %d to the snapshot header", answer)
	}
	_ = connection.SetWriteDeadline(time.Time{}) // The transfer lasts as long as the receiver answers.
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	acknowledgements, result := make(chan struct{}, maxWindowUnits), make(chan error)
	go func() {
		err := readResult(connection, acknowledgements)
		cancel()
		result <- err
	}()
	err = writeState(ctx, &windowedWriter{ctx: ctx, output: connection, acknowledgements: acknowledgements, window: newSendWindow()})
	if err != nil {
		cancel()
	}
	return errors.Join(err, <-result)
}

// idleTimeoutWriter renews its deadline at each write.
type idleTimeoutWriter struct{ connection net.Conn }

func (w idleTimeoutWriter) Write(data []byte) (int, error) {
	_ = w.connection.SetWriteDeadline(time.Now().Add(snapshotIdleTimeout))
	return w.connection.Write(data)
}

// acknowledgingReader reads the state from input, which buffers connection.
type acknowledgingReader struct {
	connection net.Conn
	input      io.Reader
	// verifiedBytes counts the records that the receiver has verified after the last byte.
	receivedBytes, verifiedBytes atomic.Int64
	// writeMutex serializes keepalives with the other answers: connection allows one writer at a time.
	writeMutex sync.Mutex
}

func (r *acknowledgingReader) writeAnswer(answer byte) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	_, err := idleTimeoutWriter{r.connection}.Write([]byte{answer})
	return err
}

func (r *acknowledgingReader) acceptHeader() error { return r.writeAnswer(answerHeaderAccepted) }

// reportProgress ignores errors: the next read reveals them, and a complete snapshot needs no sender.
func (r *acknowledgingReader) reportProgress(answer byte) { _ = r.writeAnswer(answer) }

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	previousBytes, timeout := r.receivedBytes.Load(), snapshotIdleTimeout
	if previousBytes == 0 {
		timeout = snapshotCheckpointTimeout
	}
	_ = r.connection.SetReadDeadline(time.Now().Add(timeout))
	count, err := r.input.Read(buffer)
	for range r.receivedBytes.Add(int64(count))/snapshotUnitBytes - previousBytes/snapshotUnitBytes {
		r.reportProgress(answerUnitReceived)
	}
	return count, err
}
