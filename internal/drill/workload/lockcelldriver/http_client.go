package lockcelldriver

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// attemptTimeout is how long a request waits for one replica before it is sent to the next.
	attemptTimeout   = 2 * time.Second
	maxTimeoutFactor = 2
	// pinnedAttemptTimeout keeps a request open across a pause of its replica.
	pinnedAttemptTimeout = 30 * time.Second
	retryDelay           = 10 * time.Millisecond
	maxRetryDelay        = 500 * time.Millisecond
	// A connection is closed after pingInterval of silence and an unanswered ping. The sum bounds how long a
	// silent replica withholds a grant, so it must be less than the checker's tolerance for a takeover.
	pingInterval          = 2 * time.Second
	pingTimeout           = 1500 * time.Millisecond
	handshakeTimeout      = 10 * time.Second
	idleConnectionTimeout = 30 * time.Second
)

// httpClient uses the HTTP API as a client in another language would: it repeats a request on the
// next replica, under one request ID, until it has a result. It has one HTTP/2 connection to a replica.
type httpClient struct {
	recorder
	config    workload.ClientConfig
	scheme    string
	transport *http.Transport
	// secret is that of all sessions, so that one request renews them.
	secret string
	// Renewals and polls are exempt from window.
	window *callWindow
	// Renewals have their own backoff, so that they never wait for another call.
	callBackoff, renewalBackoff sharedBackoff
	replicas                    *replicaOrder
	// recordedReplica is that of the latest KindMemberSelected record.
	recordedReplica atomic.Pointer[workload.Replica]

	// lifetime ends the renewals and watches, which background holds.
	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup

	// internalSession numbers the writes that no session of the task can. It is created on first use, by
	// the goroutine that holds internalSessionSemaphore.
	internalSession          *httpSession
	internalSessionSemaphore chan struct{}
	firstSession             atomic.Pointer[httpSession]

	mutex    sync.Mutex
	sessions []*httpSession
}

func newHTTPClient(config workload.ClientConfig, tlsConfig *tls.Config) *httpClient {
	c := &httpClient{
		recorder: newRecorder(&config), config: config, scheme: "http://", secret: cryptorand.Text(),
		window: newCallWindow(), internalSessionSemaphore: make(chan struct{}, 1),
	}
	if tlsConfig != nil {
		c.scheme = "https://"
	}
	c.transport = &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			// A dial outlives its request, and no other starts meanwhile.
			ctx, cancel := context.WithTimeout(ctx, pingTimeout)
			defer cancel()
			socket, err := config.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return &transport.CoalescingSocket{Conn: socket}, nil
		},
		TLSClientConfig:     tlsConfig.Clone(), // The transport sets NextProtos.
		TLSHandshakeTimeout: handshakeTimeout,
		Protocols:           new(http.Protocols),
		MaxConnsPerHost:     1,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
	c.transport.Protocols.SetHTTP2(true)
	c.transport.Protocols.SetUnencryptedHTTP2(true)
	if !config.IsPinned {
		c.transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout}
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.replicas = newReplicaOrder(c.lifetime, config.Replicas, config.WorkerID, c.connectToBackup)
	return c
}

// connectToBackup opens the connection to replica, and fails unless that is ready and is not the primary.
func (c *httpClient) connectToBackup(replica *workload.Replica) error {
	ctx, cancel := context.WithTimeout(c.lifetime, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, c.scheme+replica.HTTPAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	reply, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	switch {
	case reply.StatusCode != http.StatusOK:
		return errNotReady
	case isFromPrimary(reply):
		return errIsPrimary
	default:
		return nil
	}
}

func isFromPrimary(reply *http.Response) bool {
	return reply.Header.Get(apijson.HeaderPrimary) == "true"
}

// httpCall is one request of the HTTP API.
type httpCall struct {
	method string
	// target is the URL path and query.
	target string
	header http.Header
	body   []byte
	// waitTime is added to the timeout of each attempt.
	waitTime     time.Duration
	counterValue uint64

	// request is the equivalent in the native protocol, which the history stores.
	request *wire.Request
	// decodeResult, if set, converts a successful reply into response.Result.
	decodeResult func(header http.Header, body []byte, response *wire.Response) error
	// record, if set, replaces recorder.recordCall.
	record func(base history.Record, request *wire.Request, response *wire.Response)
}

// execute returns the final response, which is nil if ctx or the client ended first.
func (c *httpClient) execute(ctx context.Context, call httpCall) (*wire.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	if call.header == nil {
		call.header = make(http.Header)
	}
	if call.record == nil {
		call.record = c.recordCall
	}
	if id := call.request.GetId(); id != nil {
		call.header.Set("Lockcell-Request-Id", fmt.Sprintf("%d:%d:%d", id.SessionId, id.Number, id.LowestOutstanding))
	}
	call.header.Set("Lockcell-Session-Secret", c.secret)
	if !c.config.IsPinned && call.request.GetRenewSessions() == nil && call.request.GetWaitLock() == nil {
		finishCall, err := c.window.startCall(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s %s: %w", call.method, call.target, context.Cause(ctx))
		}
		defer finishCall()
	}
	return c.sendAttempts(ctx, call)
}

func (c *httpClient) sendAttempts(ctx context.Context, call httpCall) (*wire.Response, error) {
	timeout := c.getAttemptTimeout()
	hasOneEffect := call.request.Class() == wire.ClassMutation && call.request.GetRenewSessions() == nil
	backoff := &c.callBackoff
	if call.request.GetRenewSessions() != nil {
		backoff = &c.renewalBackoff
	}

	base := history.Record{Sent: clock.Now(), Value: call.counterValue}
	for attempt := 0; clock.Sleep(ctx, min(time.Duration(attempt/2)*retryDelay, maxRetryDelay)) == nil; attempt++ {
		replica := c.replicas.getCurrent()
		previous := c.recordedReplica.Swap(replica)
		if previous != replica {
			c.recordEvent(history.Record{Kind: history.KindMemberSelected, Replica: replica.Name})
		}
		if !hasOneEffect {
			// Each attempt of a read or a renewal takes effect by itself.
			base.Sent = clock.Now()
		}
		response, err := c.sendAttempt(ctx, replica, &call, timeout)
		base.Completed, base.Replica = clock.Now(), replica.Name
		code := response.GetError().GetCode()
		if err == nil && !code.IsRetryable() && code != wire.Code_OUTCOME_UNKNOWN {
			c.callBackoff.reset()
			c.renewalBackoff.reset()
			if hasOneEffect && attempt > 0 && mayDifferBetweenCopies(response) {
				call.record(base, call.request, nil)
				base.Flags = history.FlagDiscarded
			}
			call.record(base, call.request, response)
			if response.GetError() != nil {
				err = convertError(code, fmt.Errorf("%s %s: %s: %s", call.method, call.target, code.Name(), response.GetError().GetMessage()))
			}
			return response, err
		}
		if err == nil {
			discarded := base
			discarded.Flags = history.FlagDiscarded
			c.recordCall(discarded, call.request, response)
		}
		if errors.Is(err, context.DeadlineExceeded) && call.request.GetRenewSessions() == nil && call.request.GetCreateSession() == nil {
			// A slow cell gets fewer copies. A request that starts a lease cannot afford to wait.
			timeout = min(2*timeout, maxTimeoutFactor*c.getAttemptTimeout())
		}
		c.replicas.reportFailure(replica, err)
		backoff.waitForRetry(ctx, c.getMaxBackoff())
	}
	base.Completed = clock.Now()
	call.record(base, call.request, nil)
	return nil, fmt.Errorf("%s %s: %w", call.method, call.target, context.Cause(ctx))
}

func (c *httpClient) getAttemptTimeout() time.Duration {
	if c.config.IsPinned {
		return pinnedAttemptTimeout
	}
	return min(attemptTimeout, c.config.SessionLease/6)
}

func (c *httpClient) getMaxBackoff() time.Duration {
	return min(maxSharedBackoff, c.getAttemptTimeout()/2)
}

// coalescingTrace sends the header of a request in one packet with the start of its body.
var coalescingTrace = &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
	socket := info.Conn
	if secured, usesTLS := socket.(*tls.Conn); usesTLS {
		socket = secured.NetConn()
	}
	if coalescing, ok := socket.(*transport.CoalescingSocket); ok {
		coalescing.DeferNextWrite()
	}
}}

func (c *httpClient) sendAttempt(ctx context.Context, replica *workload.Replica, call *httpCall, timeout time.Duration) (*wire.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+call.waitTime)
	defer cancel()
	if len(call.body) > 0 {
		ctx = httptrace.WithClientTrace(ctx, coalescingTrace)
	}
	request, err := http.NewRequestWithContext(ctx, call.method, c.scheme+replica.HTTPAddress+call.target, bytes.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	request.Header = call.header
	reply, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if isFromPrimary(reply) && !c.config.StaysOnPrimary || reply.Header.Get(apijson.HeaderShedding) == "true" {
		c.replicas.reportAvoided(replica)
	}
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		return nil, err
	}

	response := &wire.Response{Deduplicated: reply.Header.Get("Lockcell-Deduplicated") == "true"}
	response.Revision, _ = strconv.ParseUint(reply.Header.Get("Lockcell-Revision"), 10, 64) // The header is optional.
	switch {
	case reply.StatusCode >= http.StatusMultipleChoices:
		response.Error, err = decodeError(body)
	case call.decodeResult != nil:
		err = call.decodeResult(reply.Header, body, response)
	}
	return response, err
}

func decodeError(body []byte) (*wire.Error, error) {
	var failure apijson.Error
	if err := json.Unmarshal(body, &failure); err != nil {
		return nil, err
	}
	code := wire.ParseCode(failure.Code)
	if code == wire.Code_CODE_UNSPECIFIED {
		return nil, fmt.Errorf("unknown error code %q", failure.Code)
	}
	return &wire.Error{Code: code, Message: failure.Message, Sequencer: uint64(failure.Sequencer)}, nil
}

func (c *httpClient) Close(ctx context.Context) error {
	defer c.Abort()
	for _, session := range c.listSessions() {
		if err := session.close(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *httpClient) Abort() {
	for _, session := range c.listSessions() {
		session.stop()
	}
	c.endLifetime()
	c.background.Wait()
	c.transport.CloseIdleConnections()
}

func (c *httpClient) listSessions() []*httpSession {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.sessions)
}
