package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// droppingEffects loses every message.
type droppingEffects struct{ Effects }

func (droppingEffects) Send(string, *peerwire.PeerMessage) {}

func TestRejectionOfResentAdministrationIsAnUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		action    wire.Administer_Action
		sendCount uint64
		expected  wire.Code
	}{
		{wire.Administer_REMOVE_MEMBER, 1, wire.Code_NOT_FOUND},
		{wire.Administer_REMOVE_MEMBER, 2, wire.Code_OUTCOME_UNKNOWN},
		{wire.Administer_CHECK_STOP, 2, wire.Code_NOT_FOUND},
	} {
		var actual *wire.Response
		r := New("gateway", 1, droppingEffects{})
		r.Submit(&Call{
			Request: &wire.Request{
				Operation: &wire.Request_Administer{Administer: &wire.Administer{Action: test.action, Name: "removed"}},
			},
			Done: func(response *wire.Response) { actual = response },
		})
		for term := range test.sendCount {
			r.SetView(View{Primary: "primary", Term: term})
			r.Flush()
		}
		rejection := wire.NewErrorResponse(wire.Code_NOT_FOUND, "no such member")
		r.Step(
			"primary",
			&peerwire.PeerMessage{RelayReply: &peerwire.RelayReply{GatewayNonce: 1, Token: 1, Response: rejection}},
		)
		require.Equal(t, test.expected, actual.GetError().GetCode(), "%+v", test)
	}
}
