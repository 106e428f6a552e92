package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	testNonce = 7
	timeStep  = 25 * time.Millisecond
)

// fixture records the effects of the router of the replica "gateway".
type fixture struct {
	Effects
	t      *testing.T
	router *Router
	now    time.Duration

	commands      []*logwire.Command
	ranges        []*peerwire.CommandRange
	askedPeers    []string
	executedReads []*Call
	responses     map[*Call]*wire.Response
}

func newFixture(t *testing.T, view View) *fixture {
	t.Helper()
	f := &fixture{t: t, responses: map[*Call]*wire.Response{}}
	f.router = New("gateway", testNonce, f)
	view.CreditBytes = MaxCreditBytes
	f.router.SetView(view)
	return f
}

func (f *fixture) Send(peer string, message *peerwire.PeerMessage) {
	batch := &logwire.CommandBatch{}
	require.NoError(f.t, batch.UnmarshalVT(message.CommandBatch))
	f.commands = append(append(f.commands, batch.Commands...), message.RelayRequest.GetCommands()...)
	if message.CommandRange != nil {
		f.ranges = append(f.ranges, message.CommandRange)
	}
	if message.ReadIndexRequest != nil {
		f.askedPeers = append(f.askedPeers, peer)
	}
}

func (*fixture) CountQueuedBytes(string) int { return 0 }

func (f *fixture) ExecuteReads(calls []*Call, _ uint64) {
	f.executedReads = append(f.executedReads, calls...)
}

func (f *fixture) submit(request *wire.Request) *Call {
	call := &Call{Request: request}
	call.Done = func(response *wire.Response) {
		require.Nil(f.t, f.responses[call], "a call was answered twice")
		f.responses[call] = response
	}
	f.router.Submit(call)
	f.router.Flush()
	return call
}

func (f *fixture) advanceTime(duration time.Duration) {
	for deadline := f.now + duration; f.now < deadline; f.router.Flush() {
		f.now = min(f.now+timeStep, deadline)
		f.router.Advance(f.now)
	}
}

// takeSentTokens returns the tokens of the commands since its previous call.
func (f *fixture) takeSentTokens() (tokens []uint64) {
	for _, command := range f.commands {
		tokens = append(tokens, command.Token)
	}
	f.commands = nil
	return tokens
}

func newWrite(sizeBytes int) *wire.Request {
	operations := []*wire.FileOperation{{Content: make([]byte, sizeBytes)}}
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: operations}}}
}

func newRead() *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{}}}
}

func TestSlowPrimaryGetsNoResend(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	for range 4 {
		f.submit(newWrite(0))
	}
	for _, token := range f.takeSentTokens() {
		f.advanceTime(laneStallTimeout - timeStep)
		f.router.Complete(token, &wire.Response{})
	}
	require.Len(t, f.responses, 4)
	require.Empty(t, f.takeSentTokens())
}

func TestStalledLaneResendsWithTheSameRequestID(t *testing.T) {
	f := newFixture(t, View{Primary: "primary", LeaseClock: time.Hour})
	f.submit(newWrite(0))
	f.router.Complete(f.submit(newWrite(0)).token, &wire.Response{})
	f.commands = f.commands[:1]
	f.router.SetView(View{Primary: "primary", LeaseClock: 2 * time.Hour})
	for resendCount := range 3 {
		f.advanceTime(laneStallTimeout)
		require.Len(t, f.commands, 1+resendCount)
		f.advanceTime(timeStep)
		require.Len(t, f.commands, 2+resendCount)
	}
	for _, command := range f.commands {
		expected := &wire.RequestId{
			GatewayNonce: testNonce,
			Number:       1,
			ExpiresAtNs:  int64(time.Hour + gatewayIDLifetime),
		}
		require.EqualExportedValues(t, expected, command.Request.Id)
	}
}

func TestEventsThatMayLoseAResultResendAtOnce(t *testing.T) {
	for name, report := range map[string]func(*Router){
		"new primary": func(r *Router) { r.SetView(View{Primary: "other"}) },
		"new term":    func(r *Router) { r.SetView(View{Primary: "primary", Term: 1}) },
		"reconnect":   func(r *Router) { r.ReportReconnect("primary") },
		"snapshot":    func(r *Router) { r.ResetState(1) },
	} {
		f := newFixture(t, View{Primary: "primary"})
		f.submit(newWrite(0))
		f.submit(newRead())
		f.router.SetView(View{})
		f.router.SetView(View{Primary: "primary"})
		f.router.ReportReconnect("backup")
		f.router.Flush()
		require.Len(t, f.commands, 1, "a false suspicion or another peer's connection caused a resend")

		report(f.router)
		f.router.Flush()
		require.Len(t, f.commands, 2, name)
		require.Len(t, f.askedPeers, 2, name)
	}
}

func TestTimeoutIsRetryableOnlyIfNoMutationWasSent(t *testing.T) {
	for _, test := range []struct {
		view     View
		request  *wire.Request
		expected wire.Code
	}{
		{View{}, newWrite(0), wire.Code_UNAVAILABLE},
		{View{}, newRead(), wire.Code_UNAVAILABLE},
		{View{Primary: "primary"}, newWrite(0), wire.Code_OUTCOME_UNKNOWN},
		{View{Primary: "primary"}, newRead(), wire.Code_UNAVAILABLE},
		{View{Primary: "primary", Lagging: true}, newWrite(0), wire.Code_OUTCOME_UNKNOWN},
		{View{Primary: "primary", Lagging: true}, newRead(), wire.Code_UNAVAILABLE},
	} {
		f := newFixture(t, test.view)
		call := f.submit(test.request)
		f.advanceTime(CallTimeout - timeStep)
		require.Empty(t, f.responses, "%+v", test)
		f.advanceTime(timeStep)
		f.router.Complete(1, &wire.Response{})
		require.Equal(t, test.expected, f.responses[call].GetError().GetCode(), "%+v", test)
		require.Zero(t, f.router.forwarder.lanes[laneSmall].sentBytes)
	}
}

func TestErrorOfALaterCopyIsUnknownIfAnEarlierOneMayHaveSucceeded(t *testing.T) {
	reconnect := func(r *Router) { r.ReportReconnect("primary") }
	installSnapshot := func(r *Router) { r.ResetState(1) }
	relay := func(r *Router) { r.SetView(View{Primary: "primary", Lagging: true}) }
	for index, test := range []struct {
		resend             func(*Router)
		returned, expected wire.Code
	}{
		{func(*Router) {}, wire.Code_OVERLOADED, wire.Code_OVERLOADED},
		{reconnect, wire.Code_OVERLOADED, wire.Code_OUTCOME_UNKNOWN},
		{reconnect, wire.Code_PERMISSION_DENIED, wire.Code_OUTCOME_UNKNOWN},
		{reconnect, wire.Code_SESSION_EXPIRED, wire.Code_SESSION_EXPIRED},
		{installSnapshot, wire.Code_SESSION_EXPIRED, wire.Code_OUTCOME_UNKNOWN},
		{relay, wire.Code_SESSION_EXPIRED, wire.Code_OUTCOME_UNKNOWN},
		{relay, wire.Code_NOT_FOUND, wire.Code_NOT_FOUND},
	} {
		f, request := newFixture(t, View{Primary: "primary"}), newWrite(0)
		request.Id = &wire.RequestId{SessionId: 1, Number: 1}
		call := f.submit(request)
		test.resend(f.router)
		f.router.Flush()
		f.router.Complete(1, wire.NewErrorResponse(test.returned, "failed"))
		require.Equal(t, test.expected, f.responses[call].GetError().GetCode(), "case %d", index)
	}
}

func TestRenewalOvertakesWritesThatExceedTheWindow(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	for range 4 {
		f.submit(newWrite(MaxCreditBytes / 2))
	}
	f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{}}})
	require.Equal(t, []uint64{1, 2, 5}, f.takeSentTokens())
	f.router.Complete(1, &wire.Response{})
	f.router.Flush()
	require.Equal(t, []uint64{3}, f.takeSentTokens())
}

// A close is answered only when its session is removed, which can take many entries.
func TestReleaseOvertakesClosesThatExceedTheWindow(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	const closeCount = 2000
	for range closeCount {
		f.submit(&wire.Request{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{}}})
	}
	require.Less(t, len(f.takeSentTokens()), closeCount)
	release := f.submit(&wire.Request{Operation: &wire.Request_Release{Release: &wire.Release{}}})
	require.Equal(t, []uint64{release.token}, f.takeSentTokens())
}

// Nothing passes an entry in the log, so a renewal waits for the application of every release that was sent before it.
func TestRenewalOvertakesTheShardsOfAMassRelease(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	grants := slices.Repeat([]*wire.ShardGrant{{Index: 1, Sequencer: 1}}, wire.MaxShardsPerCommand)
	for range 100 {
		f.submit(&wire.Request{Operation: &wire.Request_ReleaseShards{ReleaseShards: &wire.ReleaseShards{Grants: grants}}})
	}
	require.LessOrEqual(t, len(f.takeSentTokens())*len(grants), 1024)
	renewal := f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{}}})
	require.Equal(t, []uint64{renewal.token}, f.takeSentTokens())
}

func TestLargeCommandOfThePlannerOvertakesLargeWrites(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	for range 4 {
		f.submit(newWrite(MaxCreditBytes / 2))
	}
	f.takeSentTokens()
	assignments := slices.Repeat([]*wire.ShardAssignment{{SessionId: 1 << 50}}, wire.MaxAssignmentsPerCommand)
	command := f.submit(&wire.Request{
		Operation: &wire.Request_AssignShards{AssignShards: &wire.AssignShards{Assignments: assignments}},
	})
	require.Equal(t, []uint64{command.token}, f.takeSentTokens())
}

func TestRelayedLockWaitOvertakesRequestsThatExceedTheWindow(t *testing.T) {
	f := newFixture(t, View{Primary: "primary", Lagging: true})
	writeCount := 4 * MaxCreditBytes / largeRequestBytes
	for range writeCount {
		f.submit(newWrite(largeRequestBytes / 2))
	}
	require.Less(t, len(f.takeSentTokens()), writeCount)
	wait := f.submit(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{}}})
	require.Equal(t, []uint64{wait.token}, f.takeSentTokens())
}

func TestCreditLimitsOnlyMutationsWithoutPriority(t *testing.T) {
	f := newFixture(t, View{})
	f.router.SetView(View{Primary: "primary", Lagging: true})
	for range 2 {
		f.submit(newWrite(0))
		f.submit(newRead())
		f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{}}})
		f.submit(&wire.Request{Operation: &wire.Request_Release{Release: &wire.Release{}}})
	}
	require.Equal(t, []uint64{1, 2, 3, 4, 6, 7, 8}, f.takeSentTokens())
	f.router.SetView(View{Primary: "primary", Lagging: true, CreditBytes: MaxCreditBytes})
	f.router.Flush()
	require.Equal(t, []uint64{5}, f.takeSentTokens())
}

func TestDeposedPrimaryForwardsOnlyItsOwnCalls(t *testing.T) {
	f := newFixture(t, View{Primary: "gateway"})
	f.router.Step(
		"backup",
		&peerwire.PeerMessage{
			RelayRequest: &logwire.CommandBatch{Commands: []*logwire.Command{{Request: newWrite(0)}}},
		},
	)
	own := f.submit(newWrite(0))
	require.Len(t, f.takeSentTokens(), 2)
	f.router.SetView(View{Primary: "successor", CreditBytes: MaxCreditBytes})
	f.router.Flush()
	require.Equal(t, []uint64{own.token}, f.takeSentTokens())
}

func TestUnansweredCallRetainsFewFinishedOnes(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	f.submit(newWrite(0))
	for range 100 {
		f.router.Complete(f.submit(newWrite(0)).token, &wire.Response{})
	}
	f.advanceTime(timeStep)
	require.Len(t, f.router.forwarder.lanes[laneSmall].sent, 1)
}

func TestFullWindowOnASlowLinkIsNotResent(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	for range 4 {
		f.submit(newWrite(MaxCreditBytes / 4))
	}
	f.advanceTime(CallTimeout)
	require.Len(t, f.commands, 4)
}

// The primary has one queue, so a renewal waits for all the writes that it has received.
func TestWritesThatTimeOutDoNotLengthenThePrimarysQueue(t *testing.T) {
	const sizeBytes, serviceTime = MaxCreditBytes / 4, 8 * timeStep
	f := newFixture(t, View{Primary: "primary"})
	var primaryQueue []uint64
	for range 3 * CallTimeout / serviceTime {
		for range 2 {
			f.submit(newWrite(sizeBytes))
			f.advanceTime(serviceTime / 2)
		}
		primaryQueue = append(primaryQueue, f.takeSentTokens()...)
		require.NotEmpty(t, primaryQueue, "at %v", f.now)
		require.LessOrEqual(t, len(primaryQueue), MaxCreditBytes/sizeBytes, "at %v", f.now)
		f.router.Complete(primaryQueue[0], &wire.Response{})
		primaryQueue = primaryQueue[1:]
	}
}

func TestWindowOfALostWriteIsFreed(t *testing.T) {
	for name, reportLoss := range map[string]func(f *fixture, laterToken uint64){
		"new primary": func(f *fixture, _ uint64) {
			f.router.SetView(View{Primary: "other", CreditBytes: MaxCreditBytes})
		},
		"reconnect":    func(f *fixture, _ uint64) { f.router.ReportReconnect("primary") },
		"later result": func(f *fixture, laterToken uint64) { f.router.Complete(laterToken, &wire.Response{}) },
		"stall":        func(f *fixture, _ uint64) { f.advanceTime(laneStallTimeout + timeStep) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, View{Primary: "primary"})
			lost := f.submit(newWrite(MaxCreditBytes * 3 / 4))
			f.advanceTime(CallTimeout)
			require.Equal(t, wire.Code_OUTCOME_UNKNOWN, f.responses[lost].GetError().GetCode())
			later, queued := f.submit(newWrite(MaxCreditBytes/4)), f.submit(newWrite(MaxCreditBytes/4))
			last := f.submit(newWrite(largeRequestBytes))
			require.Equal(t, []uint64{lost.token, later.token}, f.takeSentTokens())
			reportLoss(f, later.token)
			f.router.Flush()
			require.Subset(t, f.takeSentTokens(), []uint64{queued.token, last.token})
		})
	}
}

func TestExpiredCallsAreNotSentToTheNextPrimary(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	sent := f.submit(newWrite(0))
	f.router.SetView(View{})
	queued, read := f.submit(newWrite(0)), f.submit(newRead())
	f.takeSentTokens()
	f.router.ExpireCalls()
	require.Equal(t, wire.Code_OUTCOME_UNKNOWN, f.responses[sent].GetError().GetCode())
	require.Equal(t, wire.Code_UNAVAILABLE, f.responses[queued].GetError().GetCode())
	require.Equal(t, wire.Code_UNAVAILABLE, f.responses[read].GetError().GetCode())
	f.router.SetView(View{Primary: "successor"})
	f.router.Flush()
	require.Empty(t, f.takeSentTokens())
}
