package frontend

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/server/audit"
)

// httpConnection is one connection of either HTTP version. Its loop serves it only if that is HTTP/2.
type httpConnection struct {
	*connection
	accepted *countedSocket
	handler  http.Handler
	// ctx has the values of the connection, and never ends.
	ctx context.Context
	// lacksCertificate makes c end after its first requests, or after transport.SetupTimeout.
	lacksCertificate bool
	// isSurplus is set for the client of a voter that was full at the handshake.
	isSurplus     bool
	isHTTP1Active atomic.Bool
	// shedThreshold is the fraction of shed clients above which c is one of them.
	shedThreshold float64
	// replaceableAt is set only in the connectionReserve.
	replaceableAt atomic.Pointer[time.Time]
}

func (c *httpConnection) servesOneRequest() bool { return c.accepted.isOverLimit || c.lacksCertificate }

// abort closes c from any goroutine, and never waits for the client.
func (c *httpConnection) abort() {
	_ = c.accepted.Close() // If the loop has the connection, that has a descriptor of its own.
	c.loop.outputs.Put(output{run: func() {
		if _, isServed := c.loop.connections[c.connection]; isServed {
			c.close()
		}
	}})
}

// discard ends the setup of c.
func (c *httpConnection) discard() {
	_ = c.accepted.Close() // Nothing remains to be written.
	c.release()
}

// httpOrigin says where one HTTP request came from.
type httpOrigin struct {
	connection *httpConnection
	forwarding audit.Forwarding
	// exchange is nil for HTTP/1.
	exchange      *http2Exchange
	isHealthCheck bool
}

type httpOriginKey struct{}

// internalOrigin is that of a call whose context does not derive from a request.
var internalOrigin = &httpOrigin{connection: &httpConnection{connection: new(connection)}}

func getHTTPOrigin(ctx context.Context) *httpOrigin {
	if origin, exists := ctx.Value(httpOriginKey{}).(*httpOrigin); exists {
		return origin
	}
	return internalOrigin
}

// isOnLoop reports whether the request's handler, which is the caller, is a coroutine of a socket loop.
func (o *httpOrigin) isOnLoop() bool { return o.exchange != nil && o.exchange.isOnLoop }

// serveRequest takes a request whose context has o.
func (o *httpOrigin) serveRequest(writer http.ResponseWriter, request *http.Request) {
	c := o.connection
	o.forwarding, o.isHealthCheck = audit.ParseForwarding(request.Header), isHealthCheck(request)
	state := c.loop.service.getSnapshot()
	if state.hello.Status.GetIsPrimary() {
		writer.Header().Set(apijson.HeaderPrimary, "true")
	}
	if c.shedThreshold < state.ShedFraction {
		writer.Header().Set(apijson.HeaderShedding, "true")
	}
	// A refused client can still discover the gateway-only members.
	isReferred := c.isSurplus && !o.isHealthCheck && request.URL.Path != "/v1/discovery" &&
		c.loop.service.isVoterFull(state.hello)
	if request.ProtoMajor == 1 && (isReferred || c.servesOneRequest() || c.loop.service.IsDrainingHTTP()) {
		writer.Header().Set("Connection", "close")
	}
	switch {
	case c.accepted.isOverLimit:
		c.serveExcessRequest(writer, request)
	case isReferred:
		c.loop.service.refusedConnectionCount.Add(1)
		writeOverloadError(writer, c.loop.service.newVoterLimitError())
	default:
		c.handler.ServeHTTP(writer, request)
	}
}
