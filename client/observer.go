package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

// Observer sees the changes of a client's connections and sessions.
//
// The methods run concurrently and with the client's mutexes held: they must not block or call the
// client. Every time is a reading of the clock of session leases, which is CLOCK_BOOTTIME on Linux.
type Observer interface {
	ObserveConnection(ConnectionEvent)
	// ObserveSession runs when a session starts, changes its state or gets a later deadline.
	ObserveSession(SessionEvent)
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
	observer Observer
	// messages is nil unless observer implements it.
	messages  rawclient.Observer
	readClock func() time.Duration
}

func (o poolObserver) ObserveSend(call *clientcore.Call, request *wire.Request, replica string, reason clientcore.SendReason) time.Duration {
	if o.messages == nil {
		return 0
	}
	event := rawclient.SendEvent{Request: request, Replica: replica, Reason: reason, At: o.readClock()}
	event.Context, _ = call.Label.(context.Context)
	o.messages.ObserveSend(event)
	return event.At
}

func (o poolObserver) ObserveReply(call *clientcore.Call, request *wire.Request, response *wire.Response, replica string, sentAt time.Duration, isDiscarded bool) {
	if o.messages == nil {
		return
	}
	event := rawclient.ReplyEvent{Request: request, Response: response, Replica: replica, SentAt: sentAt, At: o.readClock(), Discarded: isDiscarded}
	event.Context, _ = call.Label.(context.Context)
	o.messages.ObserveReply(event)
}

func (o poolObserver) ObserveConnection(event clientcore.ConnectionEvent) {
	o.observer.ObserveConnection(ConnectionEvent{
		Kind: ConnectionEventKind(event.Kind), Endpoint: event.Endpoint, Replica: event.Replica,
		IsReconnect: event.IsReconnect, Err: event.Err, At: o.readClock(),
	})
}
