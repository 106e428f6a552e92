package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestRelayedReadGetsUnavailableOnlyFromTheCurrentPrimary(t *testing.T) {
	f := newFixture(t, View{Primary: "current", Term: 2, Lagging: true})
	read := f.submit(&wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/file"}}})
	response := wire.NewErrorResponse(wire.Code_UNAVAILABLE, "the state was replaced")
	reply := &peerwire.PeerMessage{
		RelayReply: &peerwire.RelayReply{GatewayNonce: testNonce, Token: read.token, Response: response},
	}
	f.router.Step("deposed", reply)
	require.Nil(t, f.responses[read])
	f.router.Step("current", reply)
	require.Same(t, response, f.responses[read])
}
