package http2server

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestStreamsThatTheClientHoldsCountAsBuffered(t *testing.T) {
	for name, holdStream := range map[string]func(*testClient) *Stream{
		"many fields": func(c *testClient) *Stream {
			return c.openStream(1, true, slices.Repeat([]string{"accept", ""}, 800)...)
		},
		"missing body": func(c *testClient) *Stream { return c.openStream(1, false) },
		"closed window": func(c *testClient) *Stream {
			stream := c.openStream(1, true)
			require.Zero(c.t, c.connection.BufferedBytes(), "an ordinary watch or lock wait is not charged")
			stream.WriteHeader(http.StatusOK, nil, false)
			require.NotEmpty(c.t, stream.WriteBody([]byte("ok"), true))
			return stream
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestClient(t, http2.Setting{ID: http2.SettingInitialWindowSize})
			stream := holdStream(c)
			require.GreaterOrEqual(t, c.connection.BufferedBytes(), 8<<10)
			stream.Release()
			stream.Release()
			require.Zero(t, c.connection.BufferedBytes())
		})
	}
}
