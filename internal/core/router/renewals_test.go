package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newRenewal(sessionCount int) *wire.Request {
	renewal := &wire.RenewSessions{SessionIds: make([]uint64, sessionCount)}
	return &wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}}
}

func TestRenewalOfAClosedClientIsNotResent(t *testing.T) {
	for name, causeResend := range map[string]func(*fixture){
		"new primary": func(f *fixture) { f.router.SetView(View{Primary: "other"}) },
		"new parent":  func(f *fixture) { f.router.SetView(View{Primary: "primary", Parent: "relay"}) },
		"lag":         func(f *fixture) { f.router.SetView(View{Primary: "primary", Lagging: true}) },
		"reconnect":   func(f *fixture) { f.router.ReportReconnect("primary") },
		"snapshot":    func(f *fixture) { f.router.ResetState(1) },
		"stall":       func(f *fixture) { f.advanceTime(laneStallTimeout + timeStep) },
	} {
		f := newFixture(t, View{Primary: "primary"})
		abandoned, awaited := f.submit(newRenewal(1)), f.submit(newRenewal(1))
		require.Len(t, f.takeSentTokens(), 2)
		abandoned.IsClientClosed, awaited.IsClientClosed = new(true), new(false)
		causeResend(f)
		f.router.Flush()
		require.Equal(t, []uint64{awaited.token}, f.takeSentTokens(), name)
		require.Equal(t, wire.Code_OUTCOME_UNKNOWN, f.responses[abandoned].GetError().GetCode(), name)
	}
}

func TestRenewalOfAClosedClientIsNotSentWhenTheSamePrimaryReturns(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	f.router.SetView(View{})
	abandoned, awaited, write := f.submit(newRenewal(1)), f.submit(newRenewal(1)), f.submit(newWrite(0))
	abandoned.IsClientClosed, write.IsClientClosed = new(true), new(true)
	f.router.SetView(View{Primary: "primary"})
	f.router.Flush()
	require.Equal(t, []uint64{awaited.token, write.token}, f.takeSentTokens())
}

func TestRenewalOfAClosedClientIsSentAfterAWaitForTheWindow(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	first, abandoned := f.submit(newRenewal(f.router.getWindowBytes(laneRenewals))), f.submit(newRenewal(1))
	require.Equal(t, []uint64{first.token}, f.takeSentTokens())
	abandoned.IsClientClosed = new(true)
	f.advanceTime(CallTimeout / 2)
	f.router.Complete(first.token, &wire.Response{})
	f.router.Flush()
	require.Equal(t, []uint64{abandoned.token}, f.takeSentTokens())
}

func TestParentLeavesTheResendOfARelayedRenewalToItsChild(t *testing.T) {
	for name, interruptRoute := range map[string]func(*Router){
		"new primary": func(r *Router) { r.SetView(View{Primary: "other"}) },
		"reconnect":   func(r *Router) { r.ReportReconnect("primary") },
		"same primary": func(r *Router) {
			r.SetView(View{})
			r.SetView(View{Primary: "primary"})
		},
	} {
		f := newFixture(t, View{Primary: "primary"})
		relayRenewal := func() []uint64 {
			commands := []*logwire.Command{{Token: 1, Request: newRenewal(1)}}
			batch := &logwire.CommandBatch{GatewayNonce: 9, Commands: commands}
			f.router.Step("child", &peerwire.PeerMessage{IsForParent: true, RelayRequest: batch})
			f.router.Flush()
			return f.takeSentTokens()
		}
		require.Len(t, relayRenewal(), 1, name)
		previousEpoch := f.router.RouteEpoch()
		interruptRoute(f.router)
		f.router.Flush()
		require.Empty(t, f.takeSentTokens(), name)
		require.NotEqual(t, previousEpoch, f.router.RouteEpoch(), name)
		require.Len(t, relayRenewal(), 1, name)
	}
}
