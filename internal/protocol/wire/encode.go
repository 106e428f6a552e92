package wire

import (
	"fmt"
	"slices"
)

// Message is any generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	start, size := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	// Generated encoders fail only for unset proto2 required fields, which no message here has.
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}
