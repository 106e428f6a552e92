package gateway

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/rookline/lockcell/internal/base/descriptors"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

// Backend is the replica behind a Service.
type Backend interface {
	// Submit takes a validated mutation, read, GetStatus, InitializeCell or Administer request and
	// owns it afterwards. It also takes WaitLock, as a read that returns sequencer 0 for a queued
	// session. It never blocks and calls done exactly once. done does not block and owns the response.
	Submit(request *wire.Request, caller *wire.Caller, done func(*wire.Response))
	// SubmitRead is Submit for a read. Just before it would execute the read, the backend may call
	// receiver.CheckBacklog and pass its error to done instead.
	SubmitRead(request *wire.Request, caller *wire.Caller, receiver Receiver, done func(*wire.Response))
	// ReadEvents reads the stored watch history. Any error other than state.ErrCompacted means
	// that the history is unavailable.
	ReadEvents(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error)
	// IsPermitted reports whether the local state gives caller any bit of permission on path.
	IsPermitted(caller *wire.Caller, path string, permission uint32) bool
	// WaitForIndex returns nil once the local state has applied index, or an error after a timeout.
	WaitForIndex(ctx context.Context, index uint64) error
	// WriteBackup writes a backup of the local state, or fails if that has not applied minIndex.
	WriteBackup(ctx context.Context, w io.Writer, minIndex uint64) error
}

// Receiver is the client of a read.
type Receiver interface {
	// CheckBacklog returns an error if the client has so many unread responses that the result of
	// a read would be discarded.
	CheckBacklog() *wire.Error
}

// Defaults of Config.
const (
	DefaultMaxWatches          = 100_000
	DefaultMaxLockWaits        = 400_000
	DefaultMaxRequestsInFlight = 65_536
	DefaultMaxBytesInFlight    = 128 << 20
	DefaultMaxBufferedBytes    = 64 << 20
	DefaultIdleTimeout         = time.Minute
)

// Config configures a Service. Every field is optional; the limits apply to one replica.
type Config struct {
	Logger *slog.Logger
	// Observe is called when a request ends, with an operation such as "get_file", and code 0
	// after a success. It is not called for Ping, CancelCall and BatchBoundary. It must not block.
	Observe func(operation string, code wire.Code, duration time.Duration)
	// Audit records administrative changes and denied requests.
	Audit *audit.Log
	// Users decides which local users reach data through a framed connection.
	Users *localuser.Checker

	// MaxConnections counts framed and HTTP connections. It is lowered to what the descriptor
	// limit allows, which is also the default.
	MaxConnections int
	MaxWatches     int
	MaxLockWaits   int
	// A request is charged its size plus MaxBytesInFlight/MaxRequestsInFlight, so that the two
	// limits form one budget. Renewals and other priority requests have smaller budgets of their own.
	MaxRequestsInFlight int
	MaxBytesInFlight    int
	// MaxBufferedBytes bounds the partial framed requests and the unsent responses of all connections.
	MaxBufferedBytes int
	// IdleTimeout closes a framed connection from which no complete frame could be read for this long.
	IdleTimeout time.Duration
}

func (c *Config) applyDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	supported := descriptors.GetBudget().ConnectionCount
	if c.MaxConnections > supported {
		c.Logger.Warn("connection limit lowered to fit the descriptor limit", "configured", c.MaxConnections, "effective", supported)
	}
	c.MaxConnections = min(cmp.Or(c.MaxConnections, supported), supported)
	c.MaxWatches = cmp.Or(c.MaxWatches, DefaultMaxWatches)
	c.MaxLockWaits = cmp.Or(c.MaxLockWaits, DefaultMaxLockWaits)
	c.MaxRequestsInFlight = cmp.Or(c.MaxRequestsInFlight, DefaultMaxRequestsInFlight)
	c.MaxBytesInFlight = cmp.Or(c.MaxBytesInFlight, DefaultMaxBytesInFlight)
	c.MaxBufferedBytes = cmp.Or(c.MaxBufferedBytes, DefaultMaxBufferedBytes)
	c.IdleTimeout = cmp.Or(c.IdleTimeout, DefaultIdleTimeout)
}
