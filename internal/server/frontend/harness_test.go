package frontend

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/network/frameconn"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testGateway is a Service on a loopback listener, whose backend is one unreplicated state machine.
type testGateway struct {
	*state.Machine
	t       testing.TB
	store   *hookedStore
	service *Service
	address string

	lateProbesPerRound atomic.Int64

	mutex  sync.Mutex
	backup io.Reader
	// While isHolding is set, requests are executed but their responses wait in held.
	isHolding bool
	held      []func()
}

func startGateway(t testing.TB, config Config, credentials *pki.Credentials) *testGateway {
	t.Helper()
	store := &hookedStore{Store: kv.NewMemoryStore()}
	machine, err := state.Open(store)
	require.NoError(t, err)
	g := &testGateway{Machine: machine, t: t, store: store, backup: io.MultiReader()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Poller, config.WriteBackup = poller.New(), g.writeBackup
	config.Scheduler = handoff.NewScheduler(config.Poller.Wake)
	g.service, g.address = NewService(config), listener.Addr().String()
	core := gateway.New(config.Limits, g.submit, g.service)
	core.SetMachine(machine)
	core.Publish(new(g.applyEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1000}})), true)
	core.SetStatus(&wire.GatewayStatus{Serving: true})
	g.service.Flush(core)
	ctx, stop := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	runLoop := func() {
		g.runLoop(ctx, core)
		config.Scheduler.Close()
		goroutines.Done()
	}
	goroutines.Add(1)
	go runLoop()
	goroutines.Go(func() { config.Scheduler.WatchForStalls(ctx, runLoop) })
	goroutines.Go(func() { assert.NoError(t, g.service.Serve(listener, credentials)) })
	t.Cleanup(func() {
		defer goroutines.Wait()
		defer stop()
		g.releaseResponses()
		g.service.Close()
		waitUntil(t, "every charge is released", func() bool {
			actual := g.service.Statistics()
			return actual.Connections|actual.Watches|actual.LockWaits|actual.BytesInFlight|actual.BufferedBytes == 0
		})
	})
	return g
}

func (g *testGateway) runLoop(ctx context.Context, core *gateway.Gateway) {
	for s := g.service; ctx.Err() == nil; {
		s.Poll(false)
		s.config.Scheduler.RunInline()
		s.Collect()
		core.Advance(s.readClock())
		s.Deliver(core)
		for range g.lateProbesPerRound.Load() {
			core.ReportProbe(true)
		}
		core.Flush()
		s.Flush(core)
		s.config.Poller.Wait(min(s.FinishRound(false), core.NextWakeup()-s.readClock()))
	}
	g.service.config.Poller.Close()
}

// runOnLoop returns after the round that has called run.
func (g *testGateway) runOnLoop(run func(*gateway.Gateway)) {
	done := make(chan struct{})
	g.service.Post(func(core *gateway.Gateway) {
		run(core)
		g.service.Post(func(*gateway.Gateway) { close(done) })
	})
	<-done
}

func (g *testGateway) setStatus(status *wire.GatewayStatus) {
	g.runOnLoop(func(core *gateway.Gateway) { core.SetStatus(status) })
}

// hookedStore calls beforeGet, if that is set, in each Get.
type hookedStore struct {
	kv.Store
	beforeGet atomic.Pointer[func(key []byte)]
}

func (s *hookedStore) Get(key []byte, visit func([]byte) error) (bool, error) {
	if hook := s.beforeGet.Load(); hook != nil {
		(*hook)(key)
	}
	return s.Store.Get(key, visit)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond, description)
}

func (g *testGateway) applyEntry(entry *logwire.Entry) state.Output {
	output, err := g.Apply([]state.Entry{{Index: g.Position().Index + 1, Term: 1, Body: entry}}, 1)
	require.NoError(g.t, err)
	return output
}

// applyRequest does not publish the events.
func (g *testGateway) applyRequest(request *wire.Request, caller *logwire.Caller) state.Output {
	commands := []*logwire.Command{{Token: 1, Caller: caller, Request: request}}
	return g.applyEntry(&logwire.Entry{Batches: []*logwire.CommandBatch{{GatewayNonce: 1, Commands: commands}}})
}

func (g *testGateway) executeLocked(request *wire.Request, caller *logwire.Caller) *wire.Response {
	switch request.Class() {
	case wire.ClassMutation:
		output := g.applyRequest(request, caller)
		g.service.Post(func(core *gateway.Gateway) { core.Publish(&output, false) })
		return output.Results[0].Response
	case wire.ClassRead, wire.ClassOpenRead:
		return g.Read(request, caller)
	default:
		return &wire.Response{}
	}
}

// submit answers a held read as the primary would answer a relayed one.
func (g *testGateway) submit(call *router.Call) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if class, index := call.Request.Class(), g.Position().Index; !g.isHolding && (class == wire.ClassRead || class == wire.ClassOpenRead) {
		g.service.Post(func(core *gateway.Gateway) { core.ExecuteReads([]*router.Call{call}, index) })
		return
	}
	response := g.executeLocked(call.Request, call.Caller)
	respond := func() { g.service.Post(func(*gateway.Gateway) { call.Done(response) }) }
	if g.isHolding {
		g.held = append(g.held, respond)
	} else {
		respond()
	}
}

func (g *testGateway) writeBackup(_ context.Context, w io.Writer, _ uint64) error {
	g.mutex.Lock()
	backup := g.backup
	g.mutex.Unlock()
	_, err := io.Copy(w, backup)
	return err
}

// mutate applies a request that arrived at another gateway.
func (g *testGateway) mutate(request *wire.Request) *wire.Response {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	response := g.executeLocked(request, nil)
	require.Nil(g.t, response.Error)
	return response
}

func (g *testGateway) holdResponses() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isHolding = true
}

func (g *testGateway) countHeld() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.held)
}

func (g *testGateway) waitForHeld(expectedCount int) {
	g.t.Helper()
	waitUntil(g.t, "the backend has the requests", func() bool { return g.countHeld() == expectedCount })
}

func (g *testGateway) releaseResponses() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, respond := range g.held {
		respond()
	}
	g.isHolding, g.held = false, nil
}

func (g *testGateway) createSession() uint64 {
	create := &wire.CreateSession{Nonce: []byte(rand.Text()[:16])}
	return g.mutate(&wire.Request{Operation: &wire.Request_CreateSession{CreateSession: create}}).GetSession().Id
}

// testClient is one framed connection.
type testClient struct {
	*frameconn.Conn
	t       testing.TB
	socket  net.Conn
	lastTag uint64
	credit  *wire.Credit
}

func dialGateway(t testing.TB, address string, config *tls.Config) (*testClient, *wire.ServerHello, error) {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	if config != nil {
		socket = tls.Client(socket, config)
	}
	c := &testClient{Conn: frameconn.New(socket, frameconn.Options{}), t: t, socket: socket}
	t.Cleanup(func() { _ = c.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(2*testTimeout)))
	require.NoError(t, c.Send(&wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}))
	frame, err := c.ReadFrame()
	if err != nil {
		return nil, nil, err
	}
	hello := &wire.ServerHello{}
	return c, hello, hello.UnmarshalVT(frame)
}

func connect(t testing.TB, address string, credentials *pki.Credentials) *testClient {
	t.Helper()
	c, hello, err := dialGateway(t, address, credentials.ClientConfig())
	require.NoError(t, err)
	require.Nil(t, hello.Error)
	return c
}

func (g *testGateway) connect() *testClient { return connect(g.t, g.address, nil) }

func (c *testClient) send(request *wire.Request) (tag uint64) {
	c.lastTag++
	request.Tag = c.lastTag
	require.NoError(c.t, c.Send(request))
	return request.Tag
}

// receive skips the pushes of credit.
func (c *testClient) receive() *wire.Response {
	c.t.Helper()
	response := &wire.Response{}
	require.NoError(c.t, c.ReadMessage(response))
	if response.Credit != nil {
		if c.credit = response.Credit; response.Tag == 0 {
			return c.receive()
		}
	}
	return response
}

// call requires that the next response is that of request.
func (c *testClient) call(request *wire.Request) *wire.Response {
	c.t.Helper()
	tag := c.send(request)
	response := c.receive()
	require.Equal(c.t, tag, response.Tag, "%v", response)
	return response
}

// receiveUntilPing returns the responses that precede the answer to a new Ping.
func (c *testClient) receiveUntilPing() (responses []*wire.Response) {
	for tag := c.send(newPing()); ; {
		response := c.receive()
		if response.Tag == tag {
			return responses
		}
		responses = append(responses, response)
	}
}

func requireCode(t testing.TB, expected wire.Code, response *wire.Response) {
	t.Helper()
	require.Equal(t, expected, response.GetError().GetCode(), "%v", response.GetError())
}

func newPing() *wire.Request { return &wire.Request{Operation: &wire.Request_Ping{Ping: &wire.Ping{}}} }

func newPut(path string, content []byte) *wire.Request {
	operations := []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: path, Content: content}}
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: operations}}}
}

func newGet(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}}
}

func newWatch(path string, afterRevision uint64) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.Watch{Path: path, Recursive: true, AfterRevision: afterRevision}}}
}

func newCancelCall(tag uint64) *wire.Request {
	return &wire.Request{Operation: &wire.Request_CancelCall{CancelCall: &wire.CancelCall{Tag: tag}}}
}

func newCloseSession(sessionID uint64) *wire.Request {
	return &wire.Request{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: sessionID}}}
}

func newSetACL(path, principal string, permissions uint32) *wire.Request {
	rule := &wire.AclRule{Path: path, Principal: principal, Permissions: permissions}
	return &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}}
}
