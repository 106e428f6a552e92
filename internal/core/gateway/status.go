package gateway

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// openReadOutageTimeout is how long open reads survive a status that cannot support them.
	openReadOutageTimeout = time.Second

	// The status changes during a failover, when the load peaks and the election needs the link. Its push to all
	// connections is therefore spread over up to statusPushDuration, and the send interval.
	statusPushDuration = 700 * time.Millisecond
	// A queue on the link of a new primary would delay the whole cell, so the push of a new role is slower. The active
	// clients get the status sooner, with their next reply.
	rolePushSlowdown = 4
)

var (
	shutdownError = wire.NewError(wire.Code_UNAVAILABLE, "the replica is shutting down")
	outageError   = wire.NewError(wire.Code_UNAVAILABLE, "this replica has had no primary or has been far behind for over %s", openReadOutageTimeout)
)

type statusPublisher struct {
	// status is immutable.
	status *wire.GatewayStatus
	// directory is immutable, and nil before the first.
	directory *wire.MemberDirectory
	// pushSlowdown is the factor of statusPushDuration for the most urgent change that is being pushed.
	pushSlowdown int
	// The first unpushedCount connections may lack the status or the directory.
	connections   []*Client
	unpushedCount int
	nextPushAt    time.Duration
	// outageDeadline is 0 while the status supports open reads.
	outageDeadline time.Duration
	// openReadError, if not nil, ends and refuses all open reads.
	openReadError *wire.Error
	isClosing     bool
	hello         *wire.ServerHello
	// excludesPromotion concerns only new clients, so no change of it is pushed.
	excludesPromotion bool
}

// SetExcludesPromotion sets wire.ServerHello.ExcludesPromotion.
func (g *Gateway) SetExcludesPromotion(excludesPromotion bool) {
	g.excludesPromotion = excludesPromotion
}

// GetHello returns the current ServerHello, which is immutable.
func (g *Gateway) GetHello() *wire.ServerHello {
	if g.hello.GetStatus() != g.status || g.hello.Credit != g.credit || g.hello.MemberDirectory != g.directory ||
		g.hello.ExcludesPromotion != g.excludesPromotion {
		g.hello = &wire.ServerHello{
			ProtocolVersion: wire.ProtocolVersion, Status: g.status, Credit: g.credit, MemberDirectory: g.directory,
			ReportsTiming: true, ExcludesPromotion: g.excludesPromotion,
		}
	}
	return g.hello
}

// Connect adds a framed connection that has received hello, an earlier result of GetHello.
func (g *Gateway) Connect(c *Client, hello *wire.ServerHello) {
	c.isConnected, c.connectionIndex, c.account = true, len(g.connections), new(account)
	g.connections, c.shedThreshold = append(g.connections, c), g.allocateShedThreshold()
	if hello == g.GetHello() {
		c.sentStatus, c.sentCredit = g.status, g.credit
		c.sentDirectoryChecksum = g.directory.GetChecksum()
	} else {
		g.sendStatus(Origin{Client: c})
	}
}

func (g *Gateway) removeConnection(c *Client) {
	swapRemove(&g.connections, c.connectionIndex).connectionIndex = c.connectionIndex
	c.isConnected, g.unpushedCount = false, min(g.unpushedCount, len(g.connections))
}

// SetStatus publishes a copy of status to the clients.
func (g *Gateway) SetStatus(status *wire.GatewayStatus) {
	status = proto.CloneOf(status)
	if status.Serving = status.Serving && !g.isClosing; !proto.Equal(status, g.status) {
		switch {
		case !isOnlyRoleChanged(g.status, status):
			g.pushSlowdown = 1
		case g.unpushedCount == 0 || g.pushSlowdown > rolePushSlowdown:
			g.pushSlowdown = rolePushSlowdown
		}
		g.status, g.unpushedCount, g.nextPushAt = status, len(g.connections), g.now
		g.pushesOnlyShedding = false
		g.deriveSheddingStatus(status)
		g.trackOutage()
	}
}

func isOnlyRoleChanged(previous, next *wire.GatewayStatus) bool {
	previous = proto.CloneOf(previous)
	previous.IsPrimary = next.IsPrimary
	return proto.Equal(previous, next)
}

// Close refuses further requests, and ends the open reads.
func (g *Gateway) Close() {
	g.isClosing = true
	g.SetStatus(g.status)
	g.EndOpenReads()
}

// EndOpenReads ends and refuses all watches and lock waits, for a planned stop. Other requests are still served.
func (g *Gateway) EndOpenReads() {
	g.openReadError = shutdownError
	g.visitOpenReads(g.schedule)
}

func (g *Gateway) trackOutage() {
	switch {
	case g.openReadError == shutdownError:
	case g.status.Serving && !g.status.Stale:
		g.outageDeadline, g.openReadError = 0, nil
	case g.outageDeadline == 0:
		g.outageDeadline = g.now + openReadOutageTimeout
	case g.now >= g.outageDeadline && g.openReadError == nil:
		g.openReadError = outageError
		g.visitOpenReads(g.schedule)
	}
}

func (g *Gateway) pushStatus() {
	connectionCount := time.Duration(len(g.connections))
	for stepCount := 0; stepCount < maxStepsPerRound && g.unpushedCount > 0 && g.nextPushAt <= g.now; stepCount++ {
		spacing := min(statusPushDuration/connectionCount, time.Millisecond) + g.link.sendInterval/connectionCount
		g.unpushedCount--
		if c := g.connections[g.unpushedCount]; g.hasOutdatedStatus(c) || g.awaitsEndedBacklog(c) {
			g.sendStatus(Origin{Client: c})
		} else if g.pushesOnlyShedding {
			continue
		}
		g.nextPushAt += spacing * time.Duration(g.pushSlowdown)
	}
}

func (g *Gateway) hasOutdatedStatus(c *Client) bool {
	status := g.getStatus(c)
	return (c.sentStatus != status && !proto.Equal(c.sentStatus, status)) || g.hasOutdatedDirectory(c)
}

// maybeShareStatus follows a request of c. Whatever the client lacks then costs no packet: it leaves with the reply
// or, if that is late, instead of the kernel's acknowledgement.
func (g *Gateway) maybeShareStatus(c *Client) {
	if !c.isConnected {
		return
	}
	if g.hasOutdatedStatus(c) {
		reply := g.takeStatus(Origin{Client: c})
		reply.canWait = true
		g.send(reply)
	}
	c.sentStatus = g.getStatus(c) // An equal status then needs no further comparison.
}

// sendStatus answers a Ping or, with tag 0, pushes the status and the credit.
func (g *Gateway) sendStatus(origin Origin) { g.send(g.takeStatus(origin)) }

// takeStatus returns the status, and records it as sent.
func (g *Gateway) takeStatus(origin Origin) Reply {
	status := g.getStatus(origin.Client)
	origin.Client.sentStatus = status
	response := &wire.Response{Result: &wire.Response_GatewayStatus{GatewayStatus: status}}
	response.MemberDirectory = g.takeUnsentDirectory(origin.Client)
	return Reply{Origin: origin, Response: response}
}
