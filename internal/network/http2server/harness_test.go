package http2server

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// testOutput has no backlog, unless a test sets queuedBytes.
type testOutput struct {
	bytes.Buffer
	queuedBytes int
}

func (o *testOutput) QueuedBytes() int { return o.queuedBytes }

// testClient writes any frame, also an invalid one, to a Connection.
type testClient struct {
	t          testing.TB
	connection *Connection
	framer     *http2.Framer
	unsent     bytes.Buffer
	output     testOutput
	encoder    *hpack.Encoder
	block      bytes.Buffer
}

// newTestClient exchanges the settings.
func newTestClient(t testing.TB, settings ...http2.Setting) *testClient {
	t.Helper()
	c := &testClient{t: t}
	c.connection, c.framer, c.encoder = NewConnection(&c.output), http2.NewFramer(&c.unsent, &c.output), hpack.NewEncoder(&c.block)
	c.framer.AllowIllegalWrites, c.framer.ReadMetaHeaders = true, hpack.NewDecoder(headerTableBytes, nil)
	c.check(c.framer.WriteSettings(settings...))
	require.Equal(t, []string{"SETTINGS", "WINDOW_UPDATE 0 196609", "SETTINGS"}, c.exchangeFrames())
	return c
}

func (c *testClient) check(err error) { require.NoError(c.t, err) }

// encodeFields takes names and values alternately.
func (c *testClient) encodeFields(fields ...string) []byte {
	c.block.Reset()
	for field := range slices.Chunk(fields, 2) {
		c.check(c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	return bytes.Clone(c.block.Bytes())
}

func (c *testClient) writeFields(streamID uint32, isLast bool, fields ...string) {
	const fragmentBytes = 1000
	fragments := slices.Collect(slices.Chunk(c.encodeFields(fields...), fragmentBytes))
	c.check(c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: fragments[0], EndStream: isLast, EndHeaders: len(fragments) == 1,
	}))
	for index := 1; index < len(fragments); index++ {
		c.check(c.framer.WriteContinuation(streamID, index == len(fragments)-1, fragments[index]))
	}
}

func (c *testClient) writeRequest(streamID uint32, isLast bool, extraFields ...string) {
	fields := []string{":method", "PUT", ":scheme", "https", ":authority", "cell", ":path", "/a%2Fb?c=d"}
	c.writeFields(streamID, isLast, append(fields, extraFields...)...)
}

func (c *testClient) writeData(streamID uint32, isLast bool, sizeBytes int) {
	c.check(c.framer.WriteData(streamID, isLast, make([]byte, sizeBytes)))
}

// openStream returns the server's stream of a new request.
func (c *testClient) openStream(streamID uint32, isLast bool, extraFields ...string) *Stream {
	c.writeRequest(streamID, isLast, extraFields...)
	require.Empty(c.t, c.exchangeFrames())
	return c.connection.NextChangedStream()
}

// exchangeFrames delivers the written frames, and describes those of the server since the last call.
func (c *testClient) exchangeFrames() (descriptions []string) {
	_ = c.connection.Receive(c.unsent.Next(c.unsent.Len())) // A failure appears as a GOAWAY frame.
	for c.output.Len() > 0 {
		frame, err := c.framer.ReadFrame()
		c.check(err)
		descriptions = append(descriptions, describeFrame(frame))
	}
	return descriptions
}

func describeFrame(frame http2.Frame) string {
	switch frame := frame.(type) {
	case *http2.GoAwayFrame:
		return fmt.Sprint("GOAWAY ", frame.ErrCode)
	case *http2.RSTStreamFrame:
		return fmt.Sprint("RST_STREAM ", frame.StreamID, frame.ErrCode)
	case *http2.WindowUpdateFrame:
		return fmt.Sprint("WINDOW_UPDATE ", frame.StreamID, frame.Increment)
	case *http2.DataFrame:
		return fmt.Sprint("DATA ", frame.StreamID, frame.Length, frame.StreamEnded())
	case *http2.MetaHeadersFrame:
		return fmt.Sprintf("HEADERS %d %s %t", frame.StreamID, frame.PseudoValue("status"), frame.StreamEnded())
	default:
		return frame.Header().Type.String()
	}
}

// readAvailableBody returns io.EOF with the end of the body.
func readAvailableBody(stream *Stream) (string, error) {
	buffer := make([]byte, receiveWindowBytes)
	byteCount, err := stream.ReadBody(buffer)
	return string(buffer[:byteCount]), err
}

func requireBody(t testing.TB, expected string, stream *Stream) {
	t.Helper()
	actual, err := readAvailableBody(stream)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected, actual)
}
