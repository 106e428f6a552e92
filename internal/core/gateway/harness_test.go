package gateway

import (
	"crypto/rand"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// harness drives a Gateway in front of one unreplicated state machine.
type harness struct {
	*Gateway
	backupContent string

	t *testing.T
	// routed holds the calls that the router has. It answers none while isHolding is set.
	routed    []*router.Call
	isHolding bool
	reads     queue[*Call]
	tasks     queue[func()]
	clients   []*testClient

	taskCount, peakUnsentBytes int
}

type testClient struct {
	Client
	harness   *harness
	lastTag   uint64
	responses []*wire.Response // except pushes
	credit    *wire.Credit
	// The client reports nothing as sent while isStalled is set.
	isStalled    bool
	pendingBytes int
}

func newHarness(t *testing.T, limits Limits) *harness {
	t.Helper()
	machine, err := state.Open(kv.NewMemoryStore())
	require.NoError(t, err)
	h := &harness{t: t}
	h.Gateway = New(limits, func(call *router.Call) { h.routed = append(h.routed, call) }, h)
	h.SetMachine(machine)
	h.SetStatus(&wire.GatewayStatus{Serving: true})
	h.Publish(h.applyEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1000}}), true)
	t.Cleanup(func() {
		for _, c := range h.clients {
			h.Disconnect(&c.Client)
		}
		h.isHolding = false
		h.runFor(2 * router.CallTimeout)
		require.Zero(t, h.total, "every budget is released")
		require.Zero(t, len(h.idleExactWatches)+len(h.idleRecursiveWatches))
		require.Zero(t, len(h.lockWaits)+len(h.mirrorQueues)+len(h.accountByName))
		for _, table := range h.principalReads {
			require.Empty(t, table.byPrincipal)
		}
	})
	return h
}

func (h *harness) Send(reply Reply) {
	c := reply.Client.Owner.(*testClient)
	if c.pendingBytes += reply.ChargedBytes; reply.Response.Credit != nil {
		c.credit = reply.Response.Credit
	}
	if reply.Tag != 0 && !reply.IsCancelled {
		c.responses = append(c.responses, reply.Response)
	}
}

func (h *harness) ExecuteRead(call *Call) { h.reads.push(call) }

func (h *harness) RunTask(work, done func()) {
	h.taskCount++
	h.tasks.push(func() { work(); done() })
}

func (h *harness) OpenBackup(Origin, uint64) io.ReadCloser {
	return io.NopCloser(strings.NewReader(h.backupContent))
}

func (h *harness) applyEntry(entry *logwire.Entry) *state.Output {
	output, err := h.machine.Apply([]state.Entry{{Index: h.machine.Position().Index + 1, Term: 1, Body: entry}}, 1)
	require.NoError(h.t, err)
	return &output
}

// applyRequest leaves the output unconfirmed.
func (h *harness) applyRequest(request *wire.Request) *state.Output {
	return h.applyEntry(&logwire.Entry{Batches: []*logwire.CommandBatch{{GatewayNonce: 1, Commands: []*logwire.Command{{Token: 1, Request: request}}}}})
}

func (h *harness) mutate(request *wire.Request) *wire.Response {
	output := h.applyRequest(request)
	h.Publish(output, false)
	return output.Results[0].Response
}

func (h *harness) runRound() {
	for calls := range slices.Chunk(h.reads.takeAll(), MaxReadsPerBatch) {
		RunReads(calls)
		for _, call := range calls {
			if reply, isReady := call.GetReply(); isReady {
				h.Send(reply)
			}
			h.FinishRead(call)
		}
	}
	for _, task := range h.tasks.takeAll() {
		task()
	}
	h.peakUnsentBytes = max(h.peakUnsentBytes, h.GetLoad().UnsentBytes)
	for _, c := range h.clients {
		if sentBytes := c.pendingBytes; sentBytes > 0 && !c.isStalled {
			c.pendingBytes = 0
			h.ReportSent(&c.Client, sentBytes)
		}
	}
	for ; len(h.routed) > 0 && !h.isHolding; h.routed = h.routed[1:] {
		if call := h.routed[0]; call.Request.Class() == wire.ClassMutation {
			call.Done(h.mutate(call.Request))
		} else {
			h.ExecuteReads(h.routed[:1], h.confirmedIndex)
		}
	}
	h.Flush()
}

func (h *harness) runUntilIdle() {
	isReading := func(c *testClient) bool { return c.pendingBytes > 0 && !c.isStalled }
	for h.runRound(); len(h.reads)+len(h.tasks) > 0 || len(h.routed) > 0 && !h.isHolding || h.NextWakeup() <= h.now || slices.ContainsFunc(h.clients, isReading); {
		h.runRound()
	}
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.runUntilIdle() {
		h.Advance(min(max(h.NextWakeup(), h.now), end))
	}
}

func (h *harness) newClient(accountName string) *testClient {
	c := &testClient{harness: h, credit: h.GetHello().Credit}
	c.Client = Client{Owner: c, AccountName: accountName}
	h.clients = append(h.clients, c)
	if accountName == "" {
		h.Connect(&c.Client, h.GetHello())
	}
	return c
}

func (h *harness) connect() *testClient { return h.newClient("") }

func (c *testClient) send(request *wire.Request) {
	c.lastTag++
	request.Tag = c.lastTag
	c.harness.Submit(NewCall(&c.Client, request))
}

// call returns nil if request has no response yet.
func (c *testClient) call(request *wire.Request) *wire.Response {
	c.send(request)
	c.harness.runUntilIdle()
	if index := slices.IndexFunc(c.responses, func(response *wire.Response) bool { return response.Tag == c.lastTag }); index >= 0 {
		return c.responses[index]
	}
	return nil
}

func (c *testClient) countResponses(code wire.Code) (count int) {
	for _, response := range c.responses {
		if response.GetError().GetCode() == code {
			count++
		}
	}
	return count
}

const succeeded = wire.Code_CODE_UNSPECIFIED

func newPut(sizeBytes int, paths ...string) *wire.Request {
	transaction := new(wire.Transaction)
	for _, path := range paths {
		transaction.Operations = append(transaction.Operations, &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: make([]byte, sizeBytes)})
	}
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}}
}

func newGet(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}}
}

func newGetLock(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: path}}}
}

func newWatch(watch *wire.Watch) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Watch{Watch: watch}}
}

func (h *harness) addSharedHolder(path string, valueBytes int) {
	create := &wire.CreateSession{Nonce: []byte(rand.Text()[:wire.SessionNonceBytes])}
	session := h.mutate(&wire.Request{Operation: &wire.Request_CreateSession{CreateSession: create}}).GetSession()
	acquire := &wire.Acquire{Path: path, SessionId: session.Id, Mode: wire.LockMode_SHARED, Value: make([]byte, valueBytes)}
	require.Nil(h.t, h.mutate(&wire.Request{Operation: &wire.Request_Acquire{Acquire: acquire}}).Error)
}
