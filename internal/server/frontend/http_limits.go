package frontend

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// The Gateway answers a round's requests together, and each over HTTP/1 then makes a goroutine runnable, in the run
	// queues that consensus shares. It therefore gets at most this many from each principal, and twice as many in total.
	// The others wait in order of arrival.
	maxHTTP1RequestsPerCore = 256

	// A listener cannot tell a health check from another client before it has read the request, so it accepts
	// maxExcessHTTPConnections beyond Config.MaxConnections, for one request each.
	maxExcessHTTPConnections = 64
	// excessRequestTimeout counts from the accept to the end of the request's header.
	excessRequestTimeout = 100 * time.Millisecond
	// excessResponseTimeout counts from there, and exceeds the timeout of /readyz.
	excessResponseTimeout = time.Second
)

var healthCheckPaths = []string{"/livez", "/readyz", "/metrics"}

func isHealthCheck(request *http.Request) bool {
	return slices.Contains(healthCheckPaths, request.URL.Path)
}

// http1Limiter enforces maxHTTP1RequestsPerCore. With only a total limit, a request would wait behind the flood of
// another principal before the Gateway could apply the shares.
type http1Limiter struct {
	maxPerPrincipal  int64
	total            *semaphore.Weighted
	limitByPrincipal sync.Map
}

func newHTTP1Limiter(maxPerPrincipal int64) *http1Limiter {
	return &http1Limiter{maxPerPrincipal: maxPerPrincipal, total: semaphore.NewWeighted(2 * maxPerPrincipal)}
}

func (l *http1Limiter) getLimit(principal string) *semaphore.Weighted {
	limit, exists := l.limitByPrincipal.Load(principal)
	if !exists {
		limit, _ = l.limitByPrincipal.LoadOrStore(principal, semaphore.NewWeighted(l.maxPerPrincipal))
	}
	return limit.(*semaphore.Weighted)
}

// acquire waits until a request of principal may start. If it returns nil, the caller must call release.
func (l *http1Limiter) acquire(ctx context.Context, principal string) error {
	limit := l.getLimit(principal)
	if err := limit.Acquire(ctx, 1); err != nil {
		return err
	}
	if err := l.total.Acquire(ctx, 1); err != nil {
		limit.Release(1)
		return err
	}
	return nil
}

func (l *http1Limiter) release(principal string) {
	l.total.Release(1)
	l.getLimit(principal).Release(1)
}

// isLimited reports whether request counts toward maxHTTP1RequestsPerCore. Renewals, releases and open reads have
// budgets of their own in the Gateway.
func (o *httpOrigin) isLimited(request *wire.Request) bool {
	if o == internalOrigin || o.exchange != nil || o.isHealthCheck {
		return false
	}
	return request.Describe().Lane == wire.LaneGeneral
}

// connectionReserve holds the connections beyond Config.MaxConnections.
type connectionReserve struct{ connections []*httpConnection }

// add waits, if the reserve is full, until one of its connections is closed or has exceeded its timeout.
func (r *connectionReserve) add(c *httpConnection) {
	isClosed := func(other *httpConnection) bool { return other.accepted.isClosed.Load() }
	isReplaceable := func(other *httpConnection) bool { return !time.Now().Before(*other.replaceableAt.Load()) }
	for {
		r.connections = slices.DeleteFunc(r.connections, isClosed)
		if len(r.connections) < maxExcessHTTPConnections {
			break
		}
		if index := slices.IndexFunc(r.connections, isReplaceable); index >= 0 {
			c.loop.service.recordRefusal()
			r.connections[index].abort()
		} else {
			time.Sleep(pollInterval)
		}
	}
	c.protectFor(excessRequestTimeout)
	r.connections = append(r.connections, c)
}

func (c *httpConnection) protectFor(duration time.Duration) {
	c.replaceableAt.Store(new(time.Now().Add(duration)))
}

// serveExcessRequest serves only a health check, because c is beyond Config.MaxConnections.
func (c *httpConnection) serveExcessRequest(writer http.ResponseWriter, request *http.Request) {
	if isHealthCheck(request) {
		c.protectFor(excessResponseTimeout)
		c.handler.ServeHTTP(writer, request)
		return
	}
	c.loop.service.recordRefusal()
	writeOverloadError(writer, c.loop.service.newConnectionLimitError())
}

func writeOverloadError(writer http.ResponseWriter, reason *wire.Error) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Retry-After", "1")
	writer.WriteHeader(http.StatusTooManyRequests)
	failure := apijson.NewError(reason, false)
	_ = json.NewEncoder(writer).Encode(failure) // The client may have disconnected.
}
