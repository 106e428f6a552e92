package frontend

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"runtime"
	"time"

	"github.com/rookline/lockcell/internal/base/descriptors"
	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
	"github.com/rookline/lockcell/internal/server/latency"
	"github.com/rookline/lockcell/internal/server/traffic"
)

// Config configures a Service. Only Poller, Scheduler and WriteBackup are required.
type Config struct {
	gateway.Limits
	// Zone is that of the member, or "".
	Zone string
	// MaxConnections counts framed and HTTP connections. It is lowered to what the descriptor
	// limit allows, which is also the default.
	MaxConnections int
	// MaxVoterConnections limits a busy voter while the cell has gateway-only members. It does not apply to an operator,
	// and thus to no client without TLS. The default depends on the number of cores.
	MaxVoterConnections int
	// IdleTimeout closes a framed connection that has neither sent a complete frame nor read a part of a backup for this long.
	IdleTimeout time.Duration

	// ReportBacklog is called for each connection that has waited for primary.MinBacklogDelay, except for a redundant
	// one at the primary. It must not block.
	ReportBacklog func()
	// Poller and Scheduler are those of the loop that owns the gateway.Gateway.
	Poller    *poller.Poller
	Scheduler *handoff.Scheduler
	// WriteBackup writes a backup of the local state, or fails if that has not applied minIndex.
	WriteBackup func(ctx context.Context, output io.Writer, minIndex uint64) error

	Logger *slog.Logger
	// Observe is called when a request ends, with an operation such as "get_file", and code 0
	// after a success. It is not called for a valid Ping, CancelCall or BatchBoundary. It must not block.
	Observe func(operation string, code wire.Code, duration time.Duration)
	// ObserveQueueDelay is called in each round with requests, with the time for which the first has waited for it.
	ObserveQueueDelay func(time.Duration)
	// Entries has the times of the replica's latest log entries.
	Entries *latency.EntryLog
	// Audit records administrative changes and denied requests.
	Audit *audit.Log
	// Traffic counts the requests and responses.
	Traffic *traffic.Recorder
	// Users decides which local users reach data through a framed connection.
	Users *localuser.Checker
}

func (c *Config) applyDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Traffic = cmp.Or(c.Traffic, new(traffic.Recorder))
	if c.Entries == nil {
		c.Entries = new(latency.EntryLog)
	}
	supported := descriptors.GetBudget().ConnectionCount
	if c.MaxConnections > supported {
		c.Logger.Warn("connection limit lowered to fit the descriptor limit", "configured", c.MaxConnections, "effective", supported)
	}
	c.MaxConnections = min(cmp.Or(c.MaxConnections, supported), supported)
	coreCount := max(runtime.GOMAXPROCS(0), minVoterCoreCount)
	c.MaxVoterConnections = cmp.Or(c.MaxVoterConnections, coreCount*voterConnectionsPerCore)
	c.Limits, c.IdleTimeout = c.WithDefaults(), cmp.Or(c.IdleTimeout, time.Minute)
}
