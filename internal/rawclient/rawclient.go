// Package rawclient gives lockcell's own commands, the drill and tests the protocol messages of a client.Client,
// whose public API has no such type.
package rawclient

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Execute sends a request that has one response through sender, which is a *client.Client, and takes ownership of it.
// A mutation that needs a request ID and has none is given one. Package client sets this variable.
var Execute func(ctx context.Context, sender any, request *wire.Request) (*wire.Response, error)

// GetCellContext returns a context that ends when the current cell of sender, which is a *client.Client, is replaced or
// sender is closed. Package client sets this variable.
var GetCellContext func(sender any) context.Context

// CheckNotClosing returns client.ErrClosed once Close of sender, which is a *client.Client, has begun. Package client
// sets this variable.
var CheckNotClosing func(sender any) error

// ConvertFailure returns the *client.Error for failure. Package client sets this variable.
var ConvertFailure func(failure *clientcore.Failure) error

// Observer is an optional extension of client.Observer, with the same rules.
type Observer interface {
	// ObserveSend runs before each copy of a request is written, renewals and open reads included.
	ObserveSend(SendEvent)
	// ObserveReply runs for every reply, and before the call that the reply ends returns.
	ObserveReply(ReplyEvent)
}

// SendEvent describes one copy of a request. All copies share Request, whose Tag is unique in the client.
type SendEvent struct {
	// Context has the values of the caller's context.
	Context context.Context
	Request *wire.Request
	Replica string
	Reason  clientcore.SendReason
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
