// Package echo is a system that answers every request at once and stores nothing. Under the drill's load
// it measures the latency floor of the generator, the kernel and the network.
package echo

import (
	"context"
	"encoding/binary"
	"net"

	"github.com/rookline/lockcell/internal/network/frameconn"
)

// ServerCommand is the subcommand of the benchmark program that calls Serve.
const ServerCommand = "echo-server"

// A frame is an 8-byte tag, the 4-byte size of the reply's padding, and padding.
const (
	headerBytes     = 12
	maxPaddingBytes = 1 << 20
)

var connectionOptions = frameconn.Options{MaxFrameBytes: headerBytes + maxPaddingBytes, MaxQueuedBytes: 64 << 20}

type message struct {
	tag                             uint64
	replyPaddingBytes, paddingBytes int
}

func (m message) SizeVT() int { return headerBytes + m.paddingBytes }

func (m message) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	frame := buffer[len(buffer)-m.SizeVT():]
	binary.BigEndian.PutUint64(frame, m.tag)
	binary.BigEndian.PutUint32(frame[8:], uint32(m.replyPaddingBytes))
	clear(frame[headerBytes:])
	return len(frame), nil
}

// readMessage reports whether it read a well-formed frame.
func readMessage(frames *frameconn.Conn) (message, bool) {
	frame, err := frames.ReadFrame()
	if err != nil || len(frame) < headerBytes {
		return message{}, false
	}
	received := message{
		binary.BigEndian.Uint64(frame), int(binary.BigEndian.Uint32(frame[8:])), len(frame) - headerBytes,
	}
	return received, received.replyPaddingBytes <= maxPaddingBytes
}

// Serve answers the connections of listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		if err == nil {
			go answerRequests(frameconn.New(socket, connectionOptions))
			continue
		}
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
}

func answerRequests(frames *frameconn.Conn) {
	defer frames.Close()
	for {
		request, isValid := readMessage(frames)
		if !isValid || frames.Send(message{tag: request.tag, paddingBytes: request.replyPaddingBytes}) != nil {
			return
		}
	}
}
