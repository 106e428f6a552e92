package client

import (
	"time"

	"github.com/rookline/lockcell/internal/clientpool"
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

type (
	// SendEvent describes one copy of a request.
	SendEvent = clientpool.SendEvent
	// SendReason says why a copy was sent.
	SendReason = clientpool.SendReason
	// ReplyEvent describes one reply, which may have been discarded.
	ReplyEvent = clientpool.ReplyEvent
	// ConnectionEvent describes a change of one connection.
	ConnectionEvent = clientpool.ConnectionEvent
	// ConnectionEventKind says what happened to a connection.
	ConnectionEventKind = clientpool.ConnectionEventKind
)

// The values of SendReason and ConnectionEventKind.
const (
	SendFirst = clientpool.SendFirst
	SendHedge = clientpool.SendHedge
	SendRetry = clientpool.SendRetry

	ConnectionOpened     = clientpool.ConnectionOpened
	ConnectionActivated  = clientpool.ConnectionActivated
	ConnectionLost       = clientpool.ConnectionLost
	ConnectionClosed     = clientpool.ConnectionClosed
	ConnectionDialFailed = clientpool.ConnectionDialFailed
)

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
