package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Observer lets the drill record what a client sends, receives and concludes. Its events contain
// protocol messages, so it is not a stable interface for applications.
//
// The methods run concurrently and with the client's mutexes held: they must not block or call the
// client. Every time is a reading of the clock of session leases, which is CLOCK_BOOTTIME on Linux.
type Observer interface {
	// ObserveSend runs before each copy of a request is written, renewals and open reads included.
	ObserveSend(SendEvent)
	// ObserveReply runs for every reply, and before the call that the reply ends returns.
	ObserveReply(ReplyEvent)
	ObserveConnection(ConnectionEvent)
	// ObserveSession runs when a session starts, changes its state or gets a later deadline.
	ObserveSession(SessionEvent)
}

// SendReason says why a copy was sent.
type SendReason uint8

const (
	// SendFirst marks the first copy of a request.
	SendFirst = SendReason(clientcore.SendFirst)
	// SendHedge marks a copy sent while another was unanswered.
	SendHedge = SendReason(clientcore.SendHedge)
	// SendRetry marks a copy sent after all earlier ones had failed.
	SendRetry = SendReason(clientcore.SendRetry)
)

// SendEvent describes one copy of a request. All copies share Request, whose Tag is unique in the client.
type SendEvent struct {
	// Context has the values of the caller's context.
	Context context.Context
	Request *wire.Request
	Replica string
	Reason  SendReason
	At      time.Duration
}

// ReplyEvent describes a reply to the copy that was sent to Replica at SentAt.
type ReplyEvent struct {
	// Context has the values of the caller's context.
	Context    context.Context
	Request    *wire.Request
	Response   *wire.Response
	Replica    string
	SentAt, At time.Duration
	// Discarded is set if the reply does not reach the caller: the call had ended, or it is retried.
	Discarded bool
}

// ConnectionEventKind says what happened to a connection.
type ConnectionEventKind uint8

const (
	// ConnectionOpened follows a completed handshake.
	ConnectionOpened = ConnectionEventKind(clientcore.ConnectionOpened)
	// ConnectionActivated means that new requests use this connection.
	ConnectionActivated = ConnectionEventKind(clientcore.ConnectionActivated)
	// ConnectionLost means that the connection failed, went silent or was closed by the gateway.
	ConnectionLost = ConnectionEventKind(clientcore.ConnectionLost)
	// ConnectionClosed means that the client closed a connection that it no longer needs.
	ConnectionClosed = ConnectionEventKind(clientcore.ConnectionClosed)
	// ConnectionDialFailed means that a dial or its handshake failed. Replica is empty.
	ConnectionDialFailed = ConnectionEventKind(clientcore.ConnectionDialFailed)
)

// ConnectionEvent describes a change of one connection.
type ConnectionEvent struct {
	Kind     ConnectionEventKind
	Endpoint string
	Replica  string
	// IsReconnect is set in a ConnectionOpened event for a connection that replaces a lost or silent one.
	IsReconnect bool
	Err         error
	At          time.Duration
}

// SessionEvent describes a session after a change. In the state SessionSafe, the client reports the
// session's locks as valid until Deadline or the next event, whichever is first.
type SessionEvent struct {
	SessionID SessionID
	// Previous is 0 for a new session, and equals State after an ordinary renewal.
	State, Previous SessionState
	// IsInternal marks the session that only numbers the client's mutations.
	IsInternal   bool
	Deadline, At time.Duration
}

// poolObserver adapts an Observer to clientcore.Observer.
type poolObserver struct {
	observer  Observer
	readClock func() time.Duration
}

func (o poolObserver) ObserveSend(call *clientcore.Call, request *wire.Request, replica string, reason clientcore.SendReason) time.Duration {
	event := SendEvent{Request: request, Replica: replica, Reason: SendReason(reason), At: o.readClock()}
	event.Context, _ = call.Label.(context.Context)
	o.observer.ObserveSend(event)
	return event.At
}

func (o poolObserver) ObserveReply(call *clientcore.Call, request *wire.Request, response *wire.Response, replica string, sentAt time.Duration, isDiscarded bool) {
	event := ReplyEvent{Request: request, Response: response, Replica: replica, SentAt: sentAt, At: o.readClock(), Discarded: isDiscarded}
	event.Context, _ = call.Label.(context.Context)
	o.observer.ObserveReply(event)
}

func (o poolObserver) ObserveConnection(event clientcore.ConnectionEvent) {
	o.observer.ObserveConnection(ConnectionEvent{
		Kind: ConnectionEventKind(event.Kind), Endpoint: event.Endpoint, Replica: event.Replica,
		IsReconnect: event.IsReconnect, Err: event.Err, At: o.readClock(),
	})
}
