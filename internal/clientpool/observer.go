package clientpool

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Observer sees every request copy, reply and connection of a Pool, except control frames. Its
// methods run with the pool's mutex held: they must not block, call the pool or modify a message.
// All times are readings of clock.Now.
type Observer interface {
	// ObserveSend runs before the copy is written.
	ObserveSend(SendEvent)
	// ObserveReply runs before the call that the reply ends returns.
	ObserveReply(ReplyEvent)
	ObserveConnection(ConnectionEvent)
}

// SendReason says why a copy was sent.
type SendReason uint8

const (
	// SendFirst marks the first copy of a request.
	SendFirst SendReason = iota
	// SendHedge marks a copy sent while another was unanswered.
	SendHedge
	// SendRetry marks a copy sent after all earlier ones had failed.
	SendRetry
)

// SendEvent describes one copy of a request. All copies share Request, whose Tag is unique in the pool.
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
	ConnectionOpened ConnectionEventKind = iota
	// ConnectionActivated means that new requests use this connection.
	ConnectionActivated
	// ConnectionLost means that the connection failed, went silent or was closed by the gateway.
	ConnectionLost
	// ConnectionClosed means that the client closed a connection that it no longer needs.
	ConnectionClosed
	// ConnectionDialFailed means that a dial or its handshake failed. Replica is empty.
	ConnectionDialFailed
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
