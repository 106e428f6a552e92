package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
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

func TestResentRelayedMutationIsForwardedOnceUntilItIsAnswered(t *testing.T) {
	f := newFixture(t, View{Primary: "primary", Term: 2})
	relayWrite := func() []uint64 {
		batch := &logwire.CommandBatch{GatewayNonce: 9, Commands: []*logwire.Command{{Token: 1, Request: newWrite(1)}}}
		f.router.Step("child", &peerwire.PeerMessage{IsForParent: true, RelayRequest: batch})
		f.router.Flush()
		return f.takeSentTokens()
	}
	tokens := relayWrite()
	require.Len(t, tokens, 1)
	require.Empty(t, relayWrite())
	f.router.Complete(tokens[0], &wire.Response{})
	require.Len(t, relayWrite(), 1, "the reply may have been lost")
}
