package transport

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/rookline/lockcell/internal/network/framing"
)

// Lane is an ordered sequence of messages within a connection. A message never waits for the end of a
// message of another lane.
type Lane int

const (
	// LaneControl is for small messages. It goes first, and the send window does not limit it.
	LaneControl Lane = iota
	// LaneGateway is for forwarded requests and their replies.
	LaneGateway
	// LaneLog is for log replication and large writes. It shares the send window equally with LaneGateway.
	LaneLog
	// LaneCatchUp is LaneLog for entries that have committed. It keeps their order, and narrows the send window.
	LaneCatchUp

	laneCount = int(LaneCatchUp)
)

const (
	maxMessageBytes = 16 << 20
	// maxUnacknowledgedBytes bounds the bytes that were passed to Mesh.Send and that the peer has not read.
	maxUnacknowledgedBytes = 4 * maxMessageBytes
)

var errMalformedFrame = errors.New("malformed frame")

// sendQueue holds the unsent bytes of a lane: one frame for each message.
type sendQueue struct {
	bytes.Buffer
	// partialBytes is the size of the remainder of a message whose start has been sent.
	partialBytes int
}

// takeFragment removes up to maxBytes, plus the remainder of a length, which it never splits. The result is
// valid until the next append.
func (q *sendQueue) takeFragment(maxBytes int) []byte {
	count := min(maxBytes, q.Len())
	for q.partialBytes < count {
		count = max(count, q.partialBytes+framing.HeaderBytes)
		q.partialBytes += framing.HeaderBytes + int(binary.BigEndian.Uint32(q.Bytes()[q.partialBytes:]))
	}
	q.partialBytes -= count
	return q.Next(count)
}

func (q *sendQueue) discardPartialMessage() (hasDiscarded bool) {
	return len(q.takeFragment(q.partialBytes)) > 0
}

func (q *sendQueue) maybeShrink() {
	if q.Len() == 0 && q.Cap() > maxWindowBytes {
		*q = sendQueue{}
	}
}

// Reassembler holds the received part of a lane's current message, whose size is its capacity.
type Reassembler []byte

// AddFragment passes each message that fragment completes to handle.
func (r *Reassembler) AddFragment(fragment []byte, handle func(message []byte) error) error {
	for len(fragment) > 0 {
		if *r == nil {
			if len(fragment) < framing.HeaderBytes || binary.BigEndian.Uint32(fragment) > maxMessageBytes {
				return errMalformedFrame
			}
			*r, fragment = make([]byte, 0, binary.BigEndian.Uint32(fragment)), fragment[framing.HeaderBytes:]
		}
		count := min(len(fragment), cap(*r)-len(*r))
		*r, fragment = append(*r, fragment[:count]...), fragment[count:]
		if message := *r; len(message) == cap(message) {
			*r = nil
			if err := handle(message); err != nil {
				return err
			}
		}
	}
	return nil
}
