package gateway

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// jsonMemoryFactor covers a message, its converted form and its encoding.
	jsonMemoryFactor = 4
	// The mutations of an account beyond bulkMutationCount do not delay the small requests of others in the router.
	bulkMutationCount = 128
)

// Client is a framed connection, which starts with Connect, or one HTTP request. Both end with Disconnect.
// The exported fields are constant.
type Client struct {
	// Caller is nil without TLS, and then has every permission.
	Caller *logwire.Caller
	// AccountName, if not empty, makes HTTP requests share their credit.
	AccountName string
	// ExecutesReads makes the point reads of an HTTP request go to Effects.ExecuteRead, like those of a connection.
	ExecutesReads bool
	// Owner is the driver's state.
	Owner any

	account   *account
	openReads map[uint64]openRead // by tag
	// unsentBytes is the client's part of budgetUnsent, of which the driver has deliveredBytes.
	unsentBytes, deliveredBytes int
	// These two wait until unsentBytes has fallen.
	blockedReads   queue[*Call]
	blockedStreams queue[openRead]

	sentDirectoryChecksum uint64
	sentStatus            *wire.GatewayStatus
	sentCredit            *wire.Credit
	connectionIndex       int
	sharedProgressStep    int
	shedThreshold         float64
	referralPeriod        uint32
	isConnected, isClosed bool
}

// Origin identifies the request of a Reply.
type Origin struct {
	Client *Client
	Tag    uint64
	// Operation is the name in the operation table, or empty for a status.
	Operation string
	// ArrivedAt and Annotation are for the driver.
	ArrivedAt  time.Duration
	Annotation any
	// Timeline is nil unless the client has asked for the timing of the request.
	Timeline *router.Timeline
	// isAwaited marks a request with exactly one reply.
	isAwaited bool
}

// Reply is a response to a client. The driver must not modify its result.
type Reply struct {
	Origin
	Response     *wire.Response
	ChargedBytes int
	// IsLast says that the call has ended, and IsCancelled that its client expects no further response.
	IsLast, IsCancelled bool
	// canWait marks a notification that should share the packet of the reply to an unanswered request.
	canWait bool
}

// Call is one request of a client.
type Call struct {
	Origin
	routed    router.Call
	class     wire.Class
	lane      wire.Lane
	costBytes int
	// admittedAt is set for a mutation.
	admittedAt time.Duration
	readState
	shareUse
}

// NewCall takes ownership of request, which has passed wire.ValidateRequest and HashSecrets. Any goroutine may call it.
func NewCall(client *Client, request *wire.Request) *Call {
	operation := request.Describe()
	call := &Call{Origin: Origin{Client: client, Tag: request.Tag, Operation: operation.Name}, class: operation.Class}
	call.lane, call.costBytes = request.ComputeCost()
	call.isAwaited = call.lane != wire.LaneNone
	if request.ReportTiming && call.isAwaited {
		call.Timeline = new(router.Timeline)
	}
	call.routed = router.Call{Request: request, Caller: client.Caller, Owner: call, Timeline: call.Timeline}
	call.routed.IsClientClosed = &client.isClosed
	request.Tag, request.ReportTiming = 0, false // They belong to the connection, not in the log.
	return call
}

// Submit starts call.
func (g *Gateway) Submit(call *Call) {
	c, request := call.Client, call.routed.Request
	if c.account == nil {
		c.account = g.getAccount(c.AccountName)
	}
	switch {
	case call.lane != wire.LaneNone:
		g.startRequest(call)
	case call.class != wire.ClassLocal:
		g.startOpenRead(call.Origin, request)
	case request.GetPing() != nil:
		g.sendStatus(Origin{Client: c, Tag: call.Tag})
	case request.GetCancelCall() != nil:
		if open := c.openReads[request.GetCancelCall().Tag]; open != nil && !defect.IsEnabled(defect.IgnoreCancelCall) {
			g.cancelOpenRead(open)
		}
	}
}

func (g *Gateway) startRequest(call *Call) {
	c, refusal := call.Client, shutdownError
	if !g.isClosing {
		refusal = call.routed.Request.CheckStateFormat(g.stateFormat)
	}
	if refusal == nil {
		refusal = g.admit(c.account, call.lane, call.costBytes)
	}
	if refusal != nil {
		g.sendError(call.Origin, refusal)
		return
	}
	if c.account.held[call.lane] > int(min(g.credit.WindowBytes, g.credit.ReservedWindowBytes)) {
		g.maybePushCredit(c)
	}
	g.maybeShareStatus(c)
	g.maybeReferClient(c)
	g.maybeShareProgress(c)
	if call.class == wire.ClassMutation {
		c.account.mutationCount++
		call.routed.IsBulk, call.admittedAt = c.account.mutationCount > bulkMutationCount, g.now
	}
	call.routed.Done = func(response *wire.Response) { g.finishRouted(call, response) }
	if call.class == wire.ClassAdministration && c.Caller != nil && !c.Caller.Operator {
		g.submitIfAdministrator(&call.routed)
	} else {
		g.submitWithinShare(call)
	}
}

// finishRouted takes a response from the router. That of a relayed read arrives whether or not it has memory.
func (g *Gateway) finishRouted(call *Call, response *wire.Response) {
	c, chargedBytes := call.Client, 0
	if call.class == wire.ClassMutation {
		c.account.mutationCount--
		g.recordWriteLatency(call, response)
	} else if call.class == wire.ClassRead && response.Error == nil {
		sizeBytes := response.SizeVT()
		c.account.recordReadCost(sizeBytes)
		if sizeBytes <= SmallMessageBytes || g.hasMemory(c.account) {
			chargedBytes = c.computeCharge(response, sizeBytes)
		} else {
			response = &wire.Response{Error: g.refusals[budgetUnsent]}
		}
	}
	g.answerCall(call, response, chargedBytes)
}

func (g *Gateway) answerCall(call *Call, response *wire.Response, chargedBytes int) {
	if call.Client == &g.internalClient {
		call.routed.Done(response)
		return
	}
	call.Timeline.RecordEnd(g.now)
	g.returnCredit(call, !response.GetError().GetCode().IsRetryable())
	g.releaseShare(call, response.Error == nil)
	g.send(Reply{Origin: call.Origin, Response: response, ChargedBytes: chargedBytes, IsLast: true})
}

func (g *Gateway) submitIfAdministrator(call *router.Call) {
	const format = "%s requires an operator certificate, and %q has a client certificate"
	switch {
	case call.Request.GetInitializeCell() != nil:
		call.Done(wire.NewErrorResponse(wire.Code_PERMISSION_DENIED, format, "initializing a cell", call.Caller.Principal))
	case call.Request.GetPromote() != nil:
		call.Done(wire.NewErrorResponse(wire.Code_PERMISSION_DENIED, format, "a promotion", call.Caller.Principal))
	case call.Request.GetConfirmDisk() != nil: // The access rules cannot be read without a primary.
		call.Done(wire.NewErrorResponse(wire.Code_PERMISSION_DENIED, format, "confirming a disk", call.Caller.Principal))
	default:
		g.readUsage(call.Caller, func(usage *wire.Response) {
			if usage.Error != nil {
				call.Done(usage)
			} else {
				g.submit(call)
			}
		})
	}
}

// startRead submits a linearizable read of the gateway's own.
func (g *Gateway) startRead(request *wire.Request, caller *logwire.Caller, done func(*wire.Response)) {
	g.submit(&router.Call{Request: request, Caller: caller, Done: done})
}

// readUsage reads the cell's position. It fails unless administrator is nil or has the admin permission.
func (g *Gateway) readUsage(administrator *logwire.Caller, done func(*wire.Response)) {
	g.startRead(&wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{RequireAdmin: true}}}, administrator, done)
}

// computeCharge returns the memory that a response of sizeBytes needs until it is sent.
func (c *Client) computeCharge(response *wire.Response, sizeBytes int) int {
	if c.AccountName != "" && response.GetFile() == nil {
		return jsonMemoryFactor * sizeBytes
	}
	return sizeBytes
}

func (g *Gateway) sendError(origin Origin, failure *wire.Error) {
	g.send(Reply{Origin: origin, Response: &wire.Response{Error: failure}, IsLast: true})
}

// send also passes on the replies to a closed client, which the driver counts and audits.
func (g *Gateway) send(reply Reply) {
	c := reply.Client
	reply.Response.Tag = reply.Tag
	if g.hasOutdatedCredit(c) && !reply.IsCancelled {
		c.sentCredit = g.getCredit(c)
		reply.Response.Credit = c.sentCredit
	}
	g.addDelivered(c, reply.ChargedBytes)
	g.effects.Send(reply)
}

func (g *Gateway) addDelivered(c *Client, sizeBytes int) {
	if !c.isClosed {
		c.deliveredBytes += sizeBytes
		g.addUnsent(c, sizeBytes)
	}
}

// ReportSent reports that replies to c with a total of chargedBytes have left the process.
func (g *Gateway) ReportSent(c *Client, chargedBytes int) {
	g.addDelivered(c, -chargedBytes)
	g.resumeClient(c)
}

// Disconnect ends the open calls of c, and releases the memory of its replies. Its other requests run to their end,
// but the router does not resend its renewals.
func (g *Gateway) Disconnect(c *Client) {
	if c.account == nil {
		return // It has sent no valid request.
	}
	if c.isConnected {
		g.removeConnection(c)
	}
	g.addDelivered(c, -c.deliveredBytes)
	c.isClosed = true
	g.scheduleOpenReads(c)
	g.resumeClient(c)
}
