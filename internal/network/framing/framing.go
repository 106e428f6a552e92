// Package framing defines the frame of all connections: a 4-byte big-endian length, and then one message.
package framing

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// HeaderBytes is the size of the length.
const HeaderBytes = 4

// ErrTooLarge means that a message exceeds the limit of its connection.
var ErrTooLarge = errors.New("frame is too large")

// ParseHeader returns the size of the message whose frame starts with header.
func ParseHeader(header []byte, maxBytes int) (sizeBytes int, err error) {
	size := binary.BigEndian.Uint32(header)
	if int64(size) > int64(maxBytes) {
		return 0, fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, size, maxBytes)
	}
	return int(size), nil
}

// Append appends the frame of message, whose SizeVT is sizeBytes, to buffer.
func Append(buffer *bytes.Buffer, message wire.Message, sizeBytes int) {
	buffer.Grow(HeaderBytes + sizeBytes)
	frame := binary.BigEndian.AppendUint32(buffer.AvailableBuffer(), uint32(sizeBytes))[:HeaderBytes+sizeBytes]
	_, _ = message.MarshalToSizedBufferVT(frame[HeaderBytes:]) // The generated code has no failing path.
	buffer.Write(frame)
}

// Write writes the frame of message to a blocking writer.
func Write(writer io.Writer, message wire.Message) error {
	var buffer bytes.Buffer
	Append(&buffer, message, message.SizeVT())
	_, err := buffer.WriteTo(writer)
	return err
}

// Read replaces the content of buffer by the next message of a blocking reader, and reads no byte beyond it. Memory
// grows with the bytes received, never with the length. It returns io.EOF only between frames.
func Read(reader io.Reader, buffer *bytes.Buffer, maxBytes int) error {
	buffer.Reset()
	if err := fillBuffer(reader, buffer, HeaderBytes); err != nil {
		return err
	}
	sizeBytes, err := ParseHeader(buffer.Bytes(), maxBytes)
	buffer.Reset()
	if err == nil {
		err = fillBuffer(reader, buffer, sizeBytes)
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// ReadMessage decodes the result of Read into message, which shares no memory with buffer.
func ReadMessage(
	reader io.Reader, buffer *bytes.Buffer, maxBytes int, message interface{ UnmarshalVT([]byte) error },
) error {
	if err := Read(reader, buffer, maxBytes); err != nil {
		return err
	}
	return message.UnmarshalVT(buffer.Bytes())
}

func fillBuffer(reader io.Reader, buffer *bytes.Buffer, sizeBytes int) error {
	for buffer.Len() < sizeBytes {
		missingBytes := sizeBytes - buffer.Len()
		buffer.Grow(min(missingBytes, bytes.MinRead))
		chunk := buffer.AvailableBuffer()[:min(missingBytes, buffer.Available())]
		if _, err := io.ReadFull(reader, chunk); err != nil {
			return err
		}
		buffer.Write(chunk)
	}
	return nil
}
