package http2server

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// writeSampleRequest uses CONTINUATION frames, padding and trailers.
func (c *testClient) writeSampleRequest() {
	c.writeRequest(1, false, "if-match", "1", "if-match", "2", "long", strings.Repeat("x", 2000), "content-length", "4")
	c.check(c.framer.WriteDataPadded(1, false, []byte("bo"), make([]byte, 7)))
	c.check(c.framer.WriteData(1, false, []byte("dy")))
	c.writeFields(1, true, "if-none-match", "*")
}

func TestRequestIsTheSameAtEveryPacketSize(t *testing.T) {
	for _, packetBytes := range []int{1, 2, 8, 9, 10, 1008, 1009, 1010, 1 << 20} {
		c := newTestClient(t)
		c.writeSampleRequest()
		for packet := range slices.Chunk(c.unsent.Bytes(), packetBytes) {
			require.NoError(t, c.connection.Receive(packet))
			clear(packet)
		}
		stream := c.connection.NextChangedStream()
		request := &stream.Request
		expectedHeader := http.Header{"If-Match": {"1", "2"}, "Long": {strings.Repeat("x", 2000)}, "Content-Length": {"4"}}
		require.Equal(t, expectedHeader, request.Header)
		require.Equal(t, []string{"PUT", "cell", "/a/b", "/a%2Fb", "c=d"},
			[]string{request.Method, request.Host, request.URL.Path, request.URL.RawPath, request.URL.RawQuery})
		requireBody(t, "body", stream)
		require.Zero(t, c.connection.BufferedBytes())
	}
}

func TestMalformedHeaderResetsOnlyItsStream(t *testing.T) {
	valid := []string{":method", "GET", ":scheme", "http", ":authority", "cell", ":path", "/"}
	malformed := [][]string{
		valid[2:], valid[:6], {":method", "GET", ":path", "/"}, {":method", "CONNECT", ":authority", "cell"},
		{":method", "G T", ":scheme", "http", ":path", "/"},
		{":method", "GET", ":scheme", "http", ":path", "http://cell/"},
		{":method", "GET", ":scheme", "http", ":path", "/%zz"},
		{":method", "GET", ":scheme", "http", ":path", "/", ":authority", "user@cell"},
	}
	for _, extra := range [][]string{
		{":path", "/other"}, {":protocol", "websocket"}, {":status", "200"}, {"If-Match", "1"}, {"a", "b\r\nif-match: 1"},
		{"host", "other"}, {"host", "cell", "host", "cell"}, {"transfer-encoding", "chunked"}, {"connection", "close"}, {"te", "gzip"},
		{"content-length", "1"}, {"content-length", "+0"}, {"content-length", "0", "content-length", "0"},
	} {
		malformed = append(malformed, slices.Concat(valid, extra))
	}
	for _, fields := range malformed {
		c := newTestClient(t)
		c.writeFields(1, true, fields...)
		c.writeFields(3, true, valid...)
		require.Equal(t, []string{"RST_STREAM 1 PROTOCOL_ERROR"}, c.exchangeFrames(), fields)
		require.EqualValues(t, 3, c.connection.NextChangedStream().id, fields)
	}
}

func TestIncompleteOrExcessiveBodyNeverEnds(t *testing.T) {
	for name, test := range map[string]struct {
		contentLength string
		write         func(c *testClient)
	}{
		"short":            {"2", func(c *testClient) { c.writeData(1, true, 1) }},
		"long":             {"2", func(c *testClient) { c.writeData(1, true, 3) }},
		"declared empty":   {"0", func(c *testClient) { c.writeData(1, true, 1) }},
		"early trailers":   {"2", func(c *testClient) { c.writeFields(1, true, "a", "b") }},
		"reset":            {"2", func(c *testClient) { c.check(c.framer.WriteRSTStream(1, http2.ErrCodeNo)) }},
		"closed meanwhile": {"2", func(c *testClient) { c.connection.Close() }},
	} {
		c := newTestClient(t)
		stream := c.openStream(1, false, "content-length", test.contentLength)
		require.NotZero(t, stream.Request.ContentLength, name)
		test.write(c)
		c.exchangeFrames()
		require.Same(t, stream, c.connection.NextChangedStream(), name)
		_, err := readAvailableBody(stream)
		require.ErrorIs(t, err, ErrReset, name)
	}
}

func TestConnectionErrors(t *testing.T) {
	for name, test := range map[string]struct {
		expectedCode http2.ErrCode
		write        func(c *testClient)
	}{
		"even stream ID":       {http2.ErrCodeProtocol, func(c *testClient) { c.writeRequest(6, true) }},
		"decreasing stream ID": {http2.ErrCodeProtocol, func(c *testClient) { c.writeRequest(1, true) }},
		"data before header":   {http2.ErrCodeProtocol, func(c *testClient) { c.writeData(5, true, 1) }},
		"large frame":          {http2.ErrCodeFrameSize, func(c *testClient) { c.writeData(3, true, maxFrameBytes+1) }},
		"window overflow":      {http2.ErrCodeFlowControl, func(c *testClient) { c.check(c.framer.WriteWindowUpdate(0, maxWindowBytes)) }},
		"data beyond the window": {http2.ErrCodeFlowControl, func(c *testClient) {
			for range receiveWindowBytes/maxFrameBytes + 1 {
				c.writeData(3, false, maxFrameBytes)
			}
		}},
		"invalid padding": {http2.ErrCodeProtocol, func(c *testClient) {
			c.check(c.framer.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersPadded|http2.FlagHeadersEndHeaders, 5, []byte{9}))
		}},
		"invalid compression": {http2.ErrCodeCompression, func(c *testClient) {
			c.check(c.framer.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 5, []byte{0x80}))
		}},
		"interrupted header": {http2.ErrCodeProtocol, func(c *testClient) {
			c.check(c.framer.WriteRawFrame(http2.FrameHeaders, 0, 5, nil))
			c.writeData(3, true, 1)
		}},
		"endless header": {http2.ErrCodeEnhanceYourCalm, func(c *testClient) {
			c.check(c.framer.WriteRawFrame(http2.FrameHeaders, 0, 5, nil))
			for range maxHeaderBlockBytes / frameHeaderBytes {
				c.check(c.framer.WriteContinuation(5, false, nil))
			}
		}},
	} {
		c := newTestClient(t)
		c.openStream(3, false)
		test.write(c)
		require.Equal(t, []string{"GOAWAY " + test.expectedCode.String()}, c.exchangeFrames(), name)
	}
}

func TestLargeHeaderGetsStatus431(t *testing.T) {
	c := newTestClient(t)
	value := strings.Repeat("x", 3000)
	c.writeRequest(1, true, slices.Repeat([]string{"a", value}, MaxHeaderBytes/len(value)+1)...)
	require.Equal(t, []string{"HEADERS 1 431 true"}, c.exchangeFrames())
	require.Nil(t, c.connection.NextChangedStream())
	require.False(t, c.connection.HasStreams())
}

func TestStreamsCountUntilTheyAreReleased(t *testing.T) {
	for expectedCount, isReset := range map[int]bool{maxOpenStreamCount: false, maxStreamCount: true} {
		c, streamID := newTestClient(t), uint32(1)
		for range expectedCount + 1 {
			c.writeRequest(streamID, true)
			if isReset {
				c.check(c.framer.WriteRSTStream(streamID, http2.ErrCodeCancel))
			}
			streamID += 2
		}
		frames := c.exchangeFrames()
		require.Len(t, frames, 1)
		require.Contains(t, frames[0], "REFUSED_STREAM")
		c.connection.NextChangedStream().Release()
		c.exchangeFrames()
		c.openStream(streamID, true)
	}
}

func TestBodyIsRequestedOnlyWhenItIsRead(t *testing.T) {
	c := newTestClient(t)
	_, err := readAvailableBody(c.openStream(1, false, "expect", "100-continue"))
	require.NoError(t, err)
	require.Equal(t, []string{"HEADERS 1 100 false"}, c.exchangeFrames())

	refused := c.openStream(3, false, "expect", "100-continue")
	refused.WriteHeader(http.StatusForbidden, nil, true)
	refused.Release()
	require.Equal(t, []string{"HEADERS 3 403 true", "RST_STREAM 3 NO_ERROR"}, c.exchangeFrames())
}

func TestReadAndDiscardedBodiesReturnTheirWindow(t *testing.T) {
	c := newTestClient(t)
	stream := c.openStream(1, false)
	sendBody := func() []string {
		c.writeData(1, false, maxFrameBytes)
		c.writeData(1, false, maxFrameBytes)
		return c.exchangeFrames()
	}
	require.Empty(t, sendBody())
	_, err := readAvailableBody(stream)
	require.NoError(t, err)
	require.Equal(t, []string{"WINDOW_UPDATE 0 32768", "WINDOW_UPDATE 1 32768"}, sendBody())
	stream.Release()
	require.Equal(t, []string{"RST_STREAM 1 INTERNAL_ERROR", "WINDOW_UPDATE 0 32768"}, c.exchangeFrames())
	require.Contains(t, sendBody(), "WINDOW_UPDATE 0 32768")
	require.Zero(t, c.connection.BufferedBytes())
}

func TestResponseWaitsForBothWindowsAndTheOutput(t *testing.T) {
	c := newTestClient(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	stream, body := c.openStream(1, true), make([]byte, initialWindowBytes+1)
	stream.WriteHeader(http.StatusOK, nil, false)
	body = stream.WriteBody(body, true)
	require.Equal(t, []string{"HEADERS 1 200 false", "DATA 1 10 false"}, c.exchangeFrames())
	continueBody := func() []string {
		c.exchangeFrames()
		require.Same(t, stream, c.connection.NextChangedStream())
		body = stream.WriteBody(body, true)
		return c.exchangeFrames()
	}

	// The smaller setting makes the window -6.
	c.check(c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 4}))
	require.Empty(t, continueBody())
	c.check(c.framer.WriteWindowUpdate(1, 7))
	require.Equal(t, []string{"DATA 1 1 false"}, continueBody())
	c.check(c.framer.WriteWindowUpdate(1, 1<<20))
	continueBody()
	require.Len(t, body, 1)

	c.output.queuedBytes = MaxQueuedBytes
	c.check(c.framer.WriteWindowUpdate(0, 1))
	require.Empty(t, continueBody())
	c.output.queuedBytes = 0
	c.connection.ResumeWriters()
	require.Equal(t, []string{"DATA 1 1 true"}, continueBody())
}

func FuzzReceive(f *testing.F) {
	sample := newTestClient(f)
	sample.writeSampleRequest()
	f.Add(sample.unsent.Bytes(), byte(100))
	short := newTestClient(f)
	short.writeRequest(1, false)
	short.writeData(1, true, 3)
	short.writeRequest(3, true)
	f.Add(short.unsent.Bytes(), byte(3))
	f.Fuzz(func(t *testing.T, input []byte, packetBytes byte) {
		c := newTestClient(t)
		for packet := range slices.Chunk(input, int(packetBytes)+1) {
			if c.connection.Receive(packet) != nil {
				break
			}
		}
		c.connection.Close()
		for stream := c.connection.NextChangedStream(); stream != nil; stream = c.connection.NextChangedStream() {
			stream.Release()
		}
		c.exchangeFrames()
		require.False(t, c.connection.HasStreams())
		require.Zero(t, c.connection.openCount)
		require.Zero(t, c.connection.BufferedBytes())
		require.Equal(t, c.connection.receiveWindow.usedBytes, c.connection.receiveWindow.refundedBytes)
	})
}

func TestTrailersAfterTheResponseKeepTheConnection(t *testing.T) {
	c := newTestClient(t)
	stream := c.openStream(1, false)
	stream.WriteHeader(http.StatusForbidden, nil, true)
	stream.Release()
	c.exchangeFrames()
	c.writeFields(1, true, "checksum", "1")
	require.Empty(t, c.exchangeFrames())
	require.Equal(t, "1", c.openStream(3, true, "checksum", "1").Request.Header.Get("Checksum"))
}

func TestSmallBodyPrecedesBlockedLargeBodies(t *testing.T) {
	c := newTestClient(t)
	c.output.queuedBytes = MaxQueuedBytes
	for index, sizeBytes := range []int{256 << 10, 128 << 10, 100, 50} {
		stream := c.openStream(uint32(2*index+1), true)
		stream.WriteHeader(http.StatusOK, nil, false)
		stream.WriteBody(make([]byte, sizeBytes), true)
		c.exchangeFrames()
	}
	c.connection.ResumeWriters()
	for _, expectedID := range []uint32{5, 7, 1, 3} {
		require.Equal(t, expectedID, c.connection.NextChangedStream().id)
	}
}

func TestClosedStreamIsNotResetAgain(t *testing.T) {
	for expectedFrame, closeStream := range map[string]func(c *testClient){
		"WINDOW_UPDATE 1 2147221503": func(c *testClient) {
			stream := c.openStream(1, false)
			stream.WriteHeader(http.StatusForbidden, nil, true)
			stream.Release()
		},
		"RST_STREAM 1 NO_ERROR": func(c *testClient) {
			stream := c.openStream(1, false, "expect", "100-continue")
			stream.WriteHeader(http.StatusForbidden, nil, true)
			stream.Release()
		},
		"RST_STREAM 1 REFUSED_STREAM": func(c *testClient) {
			c.connection.GoAway()
			c.writeRequest(1, false)
		},
		"RST_STREAM 1 PROTOCOL_ERROR": func(c *testClient) {
			c.openStream(1, false, "content-length", "1")
			c.writeData(1, false, 2)
		},
		"RST_STREAM 1 STREAM_CLOSED": func(c *testClient) {
			c.openStream(1, true)
			c.writeData(1, false, 1)
		},
	} {
		c := newTestClient(t)
		closeStream(c)
		require.Contains(t, c.exchangeFrames(), expectedFrame)
		c.writeData(1, false, maxFrameBytes)
		c.writeData(1, false, maxFrameBytes)
		c.check(c.framer.WriteWindowUpdate(1, 0))
		c.writeFields(1, true, "checksum", "1")
		frames := c.exchangeFrames()
		require.Len(t, frames, 1, expectedFrame)
		require.Contains(t, frames[0], "WINDOW_UPDATE 0 ", "the discarded data returns its window")
	}
}
