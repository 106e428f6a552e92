// Package httpapi serves the HTTP/JSON API and the status page of a replica. It translates each HTTP request into a
// wire.Request, which the gateway validates, admits and executes like any other. api/openapi.yaml describes the API.
// The package touches neither the store nor the peers.
package httpapi

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"time"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

// Service executes requests. *frontend.Service implements it.
type Service interface {
	// Execute returns the response to request, or an error response when ctx ends.
	Execute(ctx context.Context, request *wire.Request, caller *logwire.Caller) *wire.Response
	// ExecuteAll runs requests concurrently, and fills responses in their order.
	ExecuteAll(ctx context.Context, requests []*wire.Request, caller *logwire.Caller, responses []*wire.Response)
	// Stream passes each response of a watch to send, and nil after each heartbeatInterval, until ctx ends, send fails
	// or the watch fails.
	Stream(ctx context.Context, request *wire.Request, caller *logwire.Caller, heartbeatInterval time.Duration, send func(*wire.Response) error) error
	// LeaveLoop moves the calling handler, whose request has ctx, from a socket loop to a goroutine of its own.
	LeaveLoop(ctx context.Context)
	// IsDrainingHTTP reports whether the replica waits for the end of its requests in order to stop.
	IsDrainingHTTP() bool
}

// Config configures NewHandler.
type Config struct {
	Service Service
	// GetHello returns the replica's current status and member directory. It must not block.
	GetHello func() *wire.ServerHello
	// GetPosition returns the replica's applied index and a lower bound of the cell's state format.
	// It must not block. If nil, both are 0.
	GetPosition func() (index uint64, format uint32)
	// Metrics serves /metrics. If nil, that route answers 404.
	Metrics http.Handler
	// ReportOverload is called for each request that is refused as overloaded before it reaches Service. It may be nil.
	ReportOverload func()
	// Logger may be nil.
	Logger *slog.Logger
	// Audit records the requests that are denied before they reach Service. It may be nil.
	Audit *audit.Log
	// Loopback says that the listener is on a loopback address. Requests without TLS must then name
	// a loopback host, which defeats DNS rebinding.
	Loopback bool
}

type handler struct {
	Config
	bufferedBodyBytes, scrapes, historyJobs *sharedBudget
}

// NewHandler returns the handler of all HTTP routes. It sets read and write deadlines for each
// request, so the server needs only ReadHeaderTimeout and IdleTimeout. It must not be placed behind
// an http.ServeMux, which would redirect an invalid path such as /a/../b to a different file.
func NewHandler(config Config) http.Handler {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetPosition == nil {
		config.GetPosition = func() (uint64, uint32) { return 0, 0 }
	}
	if config.Metrics == nil {
		config.Metrics = http.NotFoundHandler()
	}
	return &handler{
		Config: config, bufferedBodyBytes: newSharedBudget(maxBufferedBodyBytes),
		scrapes: newSharedBudget(maxConcurrentScrapes), historyJobs: newSharedBudget(maxHistoryJobs),
	}
}

// call is one HTTP request in progress.
type call struct {
	handler *handler
	writer  http.ResponseWriter
	request *http.Request
	// caller is nil without TLS.
	caller *logwire.Caller
	// resource is the part of the URL path that matched the "*" of the route.
	resource   string
	parameters parameters
	// id is set if the request has an Idempotency-Key or a Lockcell-Request-Id.
	id            *wire.RequestId
	sessionSecret []byte
	// isIdempotent says that the request can be repeated after an unknown outcome.
	isIdempotent bool
	// bodyBytes is this call's share of handler.bufferedBodyBytes.
	bodyBytes int64
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	c := &call{handler: h, writer: writer, request: request}
	defer func() { h.bufferedBodyBytes.addUsage(c, -c.bodyBytes) }()
	maps.Copy(writer.Header(), securityHeaders)
	c.startBodyTimeout()
	if failure := c.dispatch(); failure != nil {
		c.writeError(getStatusCode(failure.GetCode()), failure)
	}
}

// dispatch checks the request against its route and runs the route. If it returns a failure, no
// response has been written.
func (c *call) dispatch() *wire.Error {
	if failure := checkOrigin(c.request, c.handler.Loopback); failure != nil {
		c.recordDenial(failure)
		return failure
	}
	matched, resource := findRoute(c.request.Method, c.request.URL.Path)
	if matched == nil {
		c.rejectUnknownRoute()
		return nil
	}
	c.resource = matched.trimEncodedSlash(resource, c.request.URL.RawPath)
	var failure *wire.Error
	if !matched.isProbe {
		if c.caller, failure = authenticate(c.request); failure != nil {
			c.recordDenial(failure)
			return failure
		}
	}
	if failure = c.checkCellID(); failure != nil {
		return failure
	}
	if c.parameters, failure = parseParameters(c.request.URL.RawQuery, matched.parameters); failure != nil {
		return failure
	}
	if failure = checkHeaders(c.request.Header, matched.headers); failure != nil {
		return failure
	}
	if !matched.hasBody {
		if failure = c.rejectBody(); failure != nil {
			return failure
		}
	}
	if c.id, failure = parseRequestID(c.request.Header); failure != nil {
		return failure
	}
	c.sessionSecret = []byte(c.request.Header.Get(headerSessionSecret))
	c.isIdempotent = c.id != nil || matched.method == http.MethodGet
	if !matched.staysOnLoop && c.request.ProtoMajor == 2 {
		c.handler.Service.LeaveLoop(c.request.Context())
	}
	return matched.serve(c)
}

func (c *call) recordDenial(failure *wire.Error) {
	client := audit.Client{Forwarding: audit.ParseForwarding(c.request.Header)}
	client.RemoteHost, _, _ = net.SplitHostPort(c.request.RemoteAddr)
	if c.request.TLS != nil {
		client.Principal, _ = pki.IdentifyClient(*c.request.TLS)
	}
	c.handler.Audit.RecordDenial(client, fmt.Sprintf("%.20s %.200s", c.request.Method, c.request.URL.Path), failure.GetMessage())
}

// getPath returns the file or lock path in the URL.
func (c *call) getPath() string { return "/" + c.resource }

// execute runs request for as long as the HTTP client stays connected. It runs nothing if a parameter
// from which the request was built is invalid.
func (c *call) execute(request *wire.Request) (*wire.Response, *wire.Error) {
	if failure := c.parameters.failure; failure != nil {
		return &wire.Response{Error: failure}, failure
	}
	response := c.submit(c.request.Context(), request)
	c.setResultHeaders(response)
	return response, response.GetError()
}

// submit runs request with the credentials of the HTTP client. It may be called after ServeHTTP has returned.
func (c *call) submit(ctx context.Context, request *wire.Request) *wire.Response {
	request.SessionSecret = c.sessionSecret
	return c.handler.Service.Execute(ctx, request, c.caller)
}

// respond executes request and writes the converted response.
func respond[Body any](c *call, request *wire.Request, convert func(*wire.Response) Body) *wire.Error {
	response, failure := c.execute(request)
	if failure == nil {
		c.writeJSON(http.StatusOK, convert(response))
	}
	return failure
}
