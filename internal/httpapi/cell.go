package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/rookline/lockcell/internal/apijson"
	"github.com/rookline/lockcell/internal/wire"
)

// readinessTimeout is below the default timeout of a Kubernetes probe, so the probe logs the cause.
const readinessTimeout = 900 * time.Millisecond

func newStatusRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}}
}

func newUsageRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}}
}

func getStatus(c *call) *wire.Error {
	return respond(c, newStatusRequest(), apijson.NewReplicaStatus)
}

func listMembers(c *call) *wire.Error {
	operation := &wire.Request_Administer{Administer: &wire.Administer{Action: wire.Administer_LIST_MEMBERS}}
	return respond(c, &wire.Request{Operation: operation}, apijson.NewReplicaStatus)
}

func getUsage(c *call) *wire.Error {
	return respond(c, newUsageRequest(), apijson.NewUsage)
}

func listACLs(c *call) *wire.Error {
	return respond(c, &wire.Request{Operation: &wire.Request_ListAcls{ListAcls: &wire.ListAcls{}}}, apijson.NewACLList)
}

func getMetrics(c *call) *wire.Error {
	c.startWriteTimeout()
	c.handler.Metrics.ServeHTTP(c.writer, c.request)
	return nil
}

func checkLiveness(c *call) *wire.Error {
	c.writeBody(http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
	return nil
}

// checkReadiness completes a read, because a replica that was just cut off or resumed still reports
// itself as ready.
func checkReadiness(c *call) *wire.Error {
	response, failure := c.execute(newStatusRequest())
	if status := response.GetStatus(); failure == nil && !status.GetReady() {
		failure = wire.NewError(wire.Code_UNAVAILABLE, "%s", status.GetProblem())
	}
	if failure == nil {
		failure = probeRead(c.request.Context(), c.handler.Service, readinessTimeout)
	}
	if failure == nil {
		return checkLiveness(c)
	}
	if _, unauthenticated := authenticate(c.request); unauthenticated != nil {
		// The cause can name peers and directories.
		return wire.NewError(wire.Code_UNAVAILABLE, "the replica is not ready; 'lockcell status' names the cause")
	}
	return wire.NewError(wire.Code_UNAVAILABLE, "the replica is not ready: %s", failure.GetMessage())
}

// probeRead checks that the replica can complete a linearizable read. It reads with the replica's own
// authority and discards the result.
func probeRead(ctx context.Context, service Service, timeout time.Duration) *wire.Error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return service.Execute(ctx, newUsageRequest(), nil).GetError()
}
