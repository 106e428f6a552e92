package frameconn

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/network/framing"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type rawMessage []byte

func (m rawMessage) SizeVT() int { return len(m) }

func (m rawMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, m), nil
}

// scriptedSocket returns input in reads of at most chunkBytes.
type scriptedSocket struct {
	net.Conn
	input      []byte
	chunkBytes int
	beforeRead func()
}

func (s *scriptedSocket) Read(destination []byte) (int, error) {
	s.beforeRead()
	if len(s.input) == 0 {
		return 0, io.EOF
	}
	count := copy(destination, s.input[:min(len(s.input), s.chunkBytes)])
	s.input = s.input[count:]
	return count, nil
}

func appendFrame(stream, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(stream, uint32(len(payload))), payload...)
}

// FuzzReadFrame compares ReadFrame with a direct parse of the whole input, and checks before every
// read that memory is proportional to the bytes received.
func FuzzReadFrame(f *testing.F) {
	const maxFrameBytes = 1 << 20
	f.Add(appendFrame(appendFrame(nil, []byte("first")), nil), uint16(0))
	f.Add(appendFrame(appendFrame(nil, bytes.Repeat([]byte("abc"), 30000)), []byte("x")), uint16(5000))
	f.Add(bytes.Repeat(appendFrame(nil, bytes.Repeat([]byte("ab"), 254)), 3), uint16(511))
	f.Add([]byte{0, 0x10, 0, 0, 1}, uint16(9))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff}, uint16(2))
	f.Fuzz(func(t *testing.T, input []byte, chunkBytes uint16) {
		socket := &scriptedSocket{input: input, chunkBytes: int(chunkBytes) + 1}
		conn := New(socket, Options{MaxFrameBytes: maxFrameBytes})
		socket.beforeRead = func() {
			if received := len(input) - len(socket.input); conn.frame.Cap() > conn.reader.Size()+8*received {
				t.Fatalf("%d bytes buffered after receiving %d", conn.frame.Cap(), received)
			}
		}
		remaining := input
		for len(remaining) >= 4 && int(binary.BigEndian.Uint32(remaining)) <= min(maxFrameBytes, len(remaining)-4) {
			end := 4 + int(binary.BigEndian.Uint32(remaining))
			frame, err := conn.ReadFrame()
			require.NoError(t, err)
			require.True(t, bytes.Equal(remaining[4:end], frame))
			remaining = remaining[end:]
		}
		expected := io.ErrUnexpectedEOF
		if len(remaining) == 0 {
			expected = io.EOF
		} else if len(remaining) >= 4 && binary.BigEndian.Uint32(remaining) > maxFrameBytes {
			expected = framing.ErrTooLarge
		}
		_, err := conn.ReadFrame()
		require.ErrorIs(t, err, expected)
	})
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, messageCount = 4, 500
	buildMessage := func(sender byte, index int) rawMessage {
		return append([]byte{sender}, bytes.Repeat([]byte{byte(index)}, index*index%9000)...)
	}
	local, remote := net.Pipe()
	writer, reader := New(local, Options{}), New(remote, Options{})
	var senders sync.WaitGroup
	for sender := range byte(senderCount) {
		senders.Go(func() {
			for index := range messageCount {
				if err := writer.Send(buildMessage(sender, index)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	var nextIndex [senderCount]int
	for range senderCount * messageCount {
		frame, err := reader.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, []byte(buildMessage(frame[0], nextIndex[frame[0]])), frame)
		nextIndex[frame[0]]++
	}
	senders.Wait()
}

func TestSendIsBoundedWhenThePeerDoesNotRead(t *testing.T) {
	local, _ := net.Pipe()
	conn := New(local, Options{MaxFrameBytes: 100, MaxQueuedBytes: 1000})
	require.ErrorIs(t, conn.Send(make(rawMessage, 101)), framing.ErrTooLarge)
	for range 10 {
		require.NoError(t, conn.Send(make(rawMessage, 96)))
	}
	require.ErrorIs(t, conn.Send(rawMessage{}), ErrQueueFull)
	require.NoError(t, conn.Close())
	require.ErrorIs(t, conn.Send(rawMessage{}), net.ErrClosed)
}
