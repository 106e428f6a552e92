// Package multiplex defines the frames of a link, which carries the connections of many clients from a proxy to a replica.
//
// A frame holds a 4-byte stream ID, a Kind and a payload. See journal/multiplexing-proxy.md.
package multiplex

import (
	"encoding/binary"

	"github.com/rookline/lockcell/internal/network/poller"
)

// Principal is the name in the operator certificate with which the prototype of the proxy opens its links.
const Principal = "prototype-proxy"

// BudgetBytes is what a link reads, and what it writes, in one round.
const BudgetBytes = 1 << 20

const headerBytes = 5

// Kind says what the payload of a frame is.
type Kind byte

// The kinds of frames.
const (
	// KindOpen has the client's wire.Caller. The replica answers with a KindMessage that holds its wire.ServerHello.
	KindOpen Kind = iota + 1
	// KindMessage has one message of the client protocol.
	KindMessage
	// KindClose has no payload.
	KindClose
)

// AppendFrame queues a frame on link, and returns its payload for the caller to fill.
func AppendFrame(link *poller.Socket, streamID uint32, kind Kind, payloadBytes int) []byte {
	frame := link.AppendFrame(headerBytes + payloadBytes)
	binary.BigEndian.PutUint32(frame, streamID)
	frame[4] = byte(kind)
	return frame[headerBytes:]
}

// ParseFrame returns the kind 0 for a frame that is too short.
func ParseFrame(frame []byte) (streamID uint32, kind Kind, payload []byte) {
	if len(frame) < headerBytes {
		return 0, 0, nil
	}
	return binary.BigEndian.Uint32(frame), Kind(frame[4]), frame[headerBytes:]
}
