package poller

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const minBufferBytes = 1 << 10

// bufferPools holds empty buffers, indexed by the binary logarithm of their capacity.
var bufferPools [bits.UintSize]sync.Pool

func acquireBuffer(capacity int) *[]byte {
	shift := bits.Len(uint(max(capacity, minBufferBytes) - 1))
	if pooled, ok := bufferPools[shift].Get().(*[]byte); ok {
		return pooled
	}
	return new(make([]byte, 0, 1<<shift))
}

func releaseBuffer(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer)
}

// Append queues message as one frame until Flush, and does not retain it. The caller bounds QueuedBytes.
func (s *Socket) Append(message wire.Message) {
	if _, err := message.MarshalToSizedBufferVT(s.AppendFrame(message.SizeVT())); err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err)) // The generated code has no failing path.
	}
}

// AppendFrame queues a frame, and returns its messageBytes for the caller to fill before its next call.
func (s *Socket) AppendFrame(messageBytes int) []byte {
	frame := s.extendAppended(framing.HeaderBytes + messageBytes)
	binary.BigEndian.PutUint32(frame, uint32(messageBytes))
	return frame[framing.HeaderBytes:]
}

// AppendBytes is Append for a protocol with its own framing.
func (s *Socket) AppendBytes(data []byte) { copy(s.extendAppended(len(data)), data) }

// extendAppended returns the sizeBytes that it has added to s.appended.
func (s *Socket) extendAppended(sizeBytes int) []byte {
	if previous := s.appended; previous == nil {
		s.appended = acquireBuffer(sizeBytes)
	} else if required := len(*previous) + sizeBytes; required > cap(*previous) {
		s.appended = acquireBuffer(required)
		*s.appended = append(*s.appended, *previous...)
		releaseBuffer(previous)
	}
	start := len(*s.appended)
	*s.appended = (*s.appended)[:start+sizeBytes]
	return (*s.appended)[start:]
}

// Flush encrypts the appended frames and writes them with at most one system call. Wait writes any remainder.
//
// After a failed write all output is discarded. ReadFrames still returns what the other side sent before it
// closed the connection, such as the reason, and then the error.
func (s *Socket) Flush() {
	frames := s.appended
	if frames == nil {
		return
	}
	s.appended = nil
	if s.secured == nil {
		s.send(*frames)
	} else {
		_, _ = s.secured.Write(*frames) // It fails only after an alert, which ReadFrames has reported.
		s.sendEncrypted()
	}
	releaseBuffer(frames)
}

func (s *Socket) sendEncrypted() {
	s.send(s.poller.encrypted)
	s.poller.encrypted = s.poller.encrypted[:0]
}

func (s *Socket) send(data []byte) {
	if len(s.backlog) > 0 {
		s.backlog = append(s.backlog, data...)
		return
	}
	s.keyUpdateCount = 0
	if s.backlog = append(s.backlog, s.writeOnce(data)...); len(s.backlog) > 0 {
		s.updateInterest()
	}
}

func (s *Socket) writeBacklog() {
	if len(s.backlog) == 0 {
		return
	}
	if s.backlog = s.writeOnce(s.backlog); len(s.backlog) == 0 {
		s.backlog = nil
		s.updateInterest()
	}
}

func (s *Socket) writeOnce(data []byte) (remainder []byte) {
	var count int
	if s.writeError == nil && len(data) > 0 {
		count, s.writeError = s.driver.write(data[:min(len(data), s.BudgetBytes)])
	}
	if s.writeError != nil {
		return nil
	}
	return data[count:]
}
