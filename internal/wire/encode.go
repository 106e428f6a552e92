package wire

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Message is any generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	return appendSized(buffer, message, message.SizeVT())
}

// AppendField appends message to buffer as the given field of an enclosing message.
func AppendField(buffer []byte, field protowire.Number, message Message) []byte {
	size := message.SizeVT()
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(size))
	return appendSized(buffer, message, size)
}

func appendSized(buffer []byte, message Message, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	// Generated encoders fail only for unset proto2 required fields, which no message here has.
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}
