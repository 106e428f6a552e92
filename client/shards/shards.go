// Package shards runs a worker of a shard group: the cell divides the group's shards among its live workers, and
// the worker runs a handler for each shard that it owns.
//
// Ownership of a shard is an exclusive lock, so no two workers own it at once whatever else fails. A worker has
// one session and one watch, however many shards it owns. [client.Client] administers groups, and
// [client.ShardTable] routes requests to their workers.
package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

const (
	// MaxShardCount is the limit of a group. One worker owns at most 32,768 shards.
	MaxShardCount = wire.MaxShardCount

	// meanRetryDelay precedes the restart of a handler or a membership.
	meanRetryDelay = time.Second
)

// Config describes a group and one worker.
type Config struct {
	// Path names the group. Its locks lie below it.
	Path string
	// ShardCount is the size of a group that Join creates. An existing group must have it, or have been resized
	// from it. 0 joins an existing group of any size.
	ShardCount int
	// MaxShardsPerWorker leaves shards without an owner rather than overload a small fleet. Unless it is 0, an
	// existing group must agree with it as with ShardCount.
	MaxShardsPerWorker int
	// GroupOptions are the other settings of a group that Join creates.
	GroupOptions []client.GroupOption

	// Name identifies the worker in cordons and pins. The default is its session's name.
	Name string
	// Weight is the worker's relative share of the shards, at most 10,000. 0 selects 1.
	Weight int
	// Value is attached to the worker's shard locks, such as its address. See [client.ShardTable].
	Value []byte
	// Labels, such as a zone, let [client.Client.CordonLabel] drain many workers at once.
	Labels map[string]string
	// Host names the worker's machine. After a crash, the cell avoids the new workers with the same Name or Host for
	// a backoff. The default is the host name.
	Host string
	// Prepare, unless it is nil, loads a shard before its handler is called.
	Prepare PrepareFunc
	// ReleaseTimeout, unless it is 0, limits how long a handler may run after the end of its context. The worker
	// then ends all handlers and stops renewing its session, so that its shards move after the lease, although
	// that handler may still run. It joins again once every handler has returned.
	ReleaseTimeout time.Duration
	// SessionOptions configure the worker's session. A crashed worker's shards move after its lease.
	SessionOptions []client.SessionOption
	// Logger receives the failures of handlers and the errors after which the worker retries. Nil selects slog.Default.
	Logger *slog.Logger
}

func (c Config) validate() error {
	switch {
	case c.Path == "":
		return newConfigError("Config.Path is empty")
	case c.ShardCount < 0 || c.ShardCount > MaxShardCount:
		return newConfigError("Config.ShardCount is %d, expected 0 to %d", c.ShardCount, MaxShardCount)
	case c.MaxShardsPerWorker < 0:
		return newConfigError("Config.MaxShardsPerWorker is %d", c.MaxShardsPerWorker)
	case c.Weight < 0:
		return newConfigError("Config.Weight is %d", c.Weight)
	case c.ReleaseTimeout < 0:
		return newConfigError("Config.ReleaseTimeout is %v", c.ReleaseTimeout)
	default:
		return nil
	}
}

func newConfigError(format string, arguments ...any) error {
	reply := wire.NewError(wire.Code_INVALID_ARGUMENT, format, arguments...)
	return rawclient.ConvertFailure(&clientcore.Failure{Outcome: clientcore.Rejected, Reply: reply})
}

func (c Config) getJoinOptions() client.JoinOptions {
	options := slices.Clone(c.GroupOptions)
	if c.ShardCount != 0 {
		options = append(options, client.WithShardCount(c.ShardCount))
	}
	if c.MaxShardsPerWorker != 0 {
		options = append(options, client.WithMaxShardsPerWorker(min(c.MaxShardsPerWorker, MaxShardCount)))
	}
	return client.JoinOptions{
		Name: c.Name, Weight: c.Weight, Value: c.Value, Labels: c.Labels, Host: c.Host, GroupOptions: options,
	}
}

// LockPath returns the lock of a shard of the group at groupPath. Client.GetLock on it returns the
// shard's owner, with that worker's Config.Value.
func LockPath(groupPath string, shardIndex int) string {
	return wire.GetShardPath(groupPath, uint32(shardIndex))
}

// Worker is a member of a group.
type Worker struct {
	cell    *client.Client
	config  Config
	handler Handler
	stop    context.CancelFunc
	// aborted ends when a caller of Drain stops waiting for the cell to revoke the shards.
	aborted context.Context
	abort   context.CancelFunc
	done    chan struct{}
	// err is set before done is closed.
	err error
}

// Join adds a worker to the group, creating the group if necessary, and calls handler for each shard
// that the worker receives. ctx limits only the call; the worker runs until Drain, and joins again by
// itself if its session expires.
func Join(ctx context.Context, cell *client.Client, config Config, handler Handler) (*Worker, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.Host == "" {
		config.Host, _ = os.Hostname() // Without one, only the name identifies a restart.
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	w := &Worker{cell: cell, config: config, handler: handler, done: make(chan struct{})}
	first, err := w.register(ctx)
	if errors.Is(err, client.ErrNotFound) {
		return nil, fmt.Errorf("%w: Config.ShardCount is 0: %w", client.ErrInvalidArgument, err)
	} else if err != nil {
		return nil, err
	}
	w.aborted, w.abort = context.WithCancel(context.Background())
	ctx, w.stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(w.done)
		defer w.stop()
		w.err = w.run(ctx, first)
	}()
	return w, nil
}

// Drain leaves the group. It ends the context of each handler once the shard's next owner has prepared,
// and hands the shard over as soon as its handler has returned. If ctx or the session's lease ends first,
// so do the contexts of all handlers. After the end of ctx, the handover continues in the background, and the error
// matches [client.ErrOutcomeUnknown].
func (w *Worker) Drain(ctx context.Context) error {
	w.stop()
	select {
	case <-w.done:
		return w.err
	case <-ctx.Done():
		w.abort()
		return rawclient.ConvertFailure(&clientcore.Failure{Outcome: clientcore.Unknown, Cause: ctx.Err()})
	}
}

// Done returns a channel that is closed when the worker has stopped and every handler has returned.
func (w *Worker) Done() <-chan struct{} { return w.done }

// Err returns why the worker stopped by itself, such as a closed client or a missing permission, or nil.
func (w *Worker) Err() error {
	select {
	case <-w.done:
		return w.err
	default:
		return nil
	}
}

// run serves one membership after another, until ctx ends or a membership ends with a permanent error.
func (w *Worker) run(ctx context.Context, current *membership) error {
	for {
		previous := current
		err := current.serve(ctx)
		if !isPermanent(err) || current.hasReleaseTimedOut.Load() {
			current, err = w.registerAgain(ctx, err)
		}
		if err == nil {
			// The cell keeps a session through an outage, and would count its expiry as a crash of this worker.
			previous.closeSession(ctx, closeTimeout)
			continue
		}
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
}

// registerAgain also repeats a join that the cell refuses. The cell has accepted the same join before, but after a
// restore it can lack the group, its size or its access rule until an operator repeats those changes.
func (w *Worker) registerAgain(ctx context.Context, cause error) (*membership, error) {
	for ctx.Err() == nil {
		w.config.Logger.Warn("joining the shard group again", "group", w.config.Path, "error", cause)
		waitBeforeRetry(ctx)
		if err := rawclient.CheckNotClosing(w.cell); err != nil {
			return nil, err
		}
		next, err := w.register(ctx)
		if err == nil || errors.Is(err, client.ErrClosed) {
			return next, err
		}
		cause = err
	}
	return nil, ctx.Err()
}

func isPermanent(err error) bool {
	return errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrSessionClosed) ||
		errors.Is(err, client.ErrPermissionDenied)
}

func waitBeforeRetry(ctx context.Context) {
	_ = clock.Sleep(ctx, clock.AddJitter(meanRetryDelay))
}
