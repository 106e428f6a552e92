package clientcore

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Observer sees every copy, reply and connection of a Pool, except control frames. Its methods must not call the
// Pool or modify a message. request is Call.Request, or that of one opening of an open read.
type Observer interface {
	// ObserveSend runs before Host.Send. It returns a time on its own clock, which ObserveReply gets as sentAt.
	ObserveSend(call *Call, request *wire.Request, replica string, reason SendReason) time.Duration
	// ObserveReply runs before Host.Complete. isDiscarded means that the call had ended or is retried.
	ObserveReply(call *Call, request *wire.Request, response *wire.Response, replica string, sentAt time.Duration, isDiscarded bool)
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
}

func (p *Pool) observeSend(c *connection, call *Call, request *wire.Request, reason SendReason) time.Duration {
	if p.config.Observer == nil {
		return 0
	}
	return p.config.Observer.ObserveSend(call, request, c.status.GetName(), reason)
}

func (p *Pool) observeReply(c *connection, call *Call, request *wire.Request, response *wire.Response, sentAt time.Duration, isDiscarded bool) {
	if p.config.Observer != nil {
		p.config.Observer.ObserveReply(call, request, response, c.status.GetName(), sentAt, isDiscarded)
	}
}

func (p *Pool) observeConnection(e *endpoint, event ConnectionEvent) {
	if p.config.Observer != nil {
		event.Endpoint = e.address
		p.config.Observer.ObserveConnection(event)
	}
}
