package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// readinessTimeout is below the default timeout of a Kubernetes probe, so the probe logs the cause.
const readinessTimeout = 900 * time.Millisecond

// primaryStatusTimeout is below the request timeout of the status page.
const primaryStatusTimeout = 2 * time.Second

func newMembersRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{Action: wire.Administer_LIST_MEMBERS}}}
}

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
	return respond(c, newMembersRequest(), apijson.NewReplicaStatus)
}

// getHealth asks the primary with the replica's own authority, since the primary tells any client its status.
func getHealth(c *call) *wire.Error {
	own, failure := c.execute(newStatusRequest())
	var primary *apijson.ReplicaStatus
	if own.GetStatus().GetPrimary() != "" {
		ctx, cancel := context.WithTimeout(c.request.Context(), primaryStatusTimeout)
		defer cancel()
		if response := c.handler.Service.Execute(ctx, newMembersRequest(), nil); response.Error == nil {
			primary = new(apijson.NewReplicaStatus(response))
		} else {
			own, failure = c.execute(newStatusRequest()) // The replica may have lost its primary meanwhile.
		}
	}
	if failure == nil {
		c.writeJSON(http.StatusOK, health.DiagnoseFromReplica(apijson.NewReplicaStatus(own), primary))
	}
	return failure
}

func getUsage(c *call) *wire.Error {
	return respond(c, newUsageRequest(), apijson.NewUsage)
}

func listACLs(c *call) *wire.Error {
	return respond(c, &wire.Request{Operation: &wire.Request_ListAcls{ListAcls: &wire.ListAcls{}}}, apijson.NewACLList)
}

// maxConcurrentScrapes permits one client four.
const maxConcurrentScrapes = 4 * shareDivisor

func getMetrics(c *call) *wire.Error {
	defer c.handler.scrapes.addUsage(c, -1)
	if !c.handler.scrapes.addUsage(c, 1) {
		return c.refuseAsOverloaded("the client's scrapes in progress exceed its share of %d", maxConcurrentScrapes)
	}
	c.startWriteTimeout()
	c.handler.Metrics.ServeHTTP(c.writer, c.request)
	return nil
}

func checkLiveness(c *call) *wire.Error {
	c.writeBody(http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
	return nil
}

// checkReadiness completes a read, because a replica that was just cut off or resumed still reports
// itself as ready. A standby member refuses that read.
func checkReadiness(c *call) *wire.Error {
	acceptsStandby := c.parameters.getBool("standby")
	response, failure := c.execute(newStatusRequest())
	if status := response.GetStatus(); failure == nil && !status.GetReady() {
		failure = wire.NewError(wire.Code_UNAVAILABLE, "%s", status.GetProblem())
	}
	if failure == nil && (!acceptsStandby || response.GetStatus().GetStandby() == nil) {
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
