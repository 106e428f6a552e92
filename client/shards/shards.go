// Package shards divides a fixed number of shards evenly among the live workers of a group.
//
// Ownership of a shard is an exclusive lock, so no two workers own it at once whatever else fails. One
// worker is elected coordinator. It alone watches the membership, and it writes one assignment file
// for each worker, so the load on the cell is proportional to the number of shards that move.
package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
)

const (
	// MaxShardCount lets a single worker own every shard within the limits of one session and one file.
	MaxShardCount = 32_000

	// meanRetryDelay precedes the restart of a handler, a membership or a coordinator.
	meanRetryDelay = time.Second
)

// Config describes a group and one worker.
type Config struct {
	// Path is the directory of the group's files and locks.
	Path string
	// ShardCount must be the same in every worker.
	ShardCount int
	// MaxShardsPerWorker leaves shards without an owner rather than overload a small group, such as the
	// first workers of a starting fleet. It must be the same in every worker. 0 means no limit.
	MaxShardsPerWorker int
	// Value is attached to the worker's shard locks, such as its address. See [LockPath].
	Value []byte
	// SessionOptions configure the worker's session. A crashed worker's shards move after its lease.
	SessionOptions []client.SessionOption
	// Logger receives the errors after which the worker retries. Nil selects slog.Default.
	Logger *slog.Logger
}

func (c Config) validate() error {
	switch {
	case c.Path == "":
		return fmt.Errorf("%w: Config.Path is empty", client.ErrInvalidArgument)
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return fmt.Errorf("%w: Config.ShardCount is %d, expected 1 to %d", client.ErrInvalidArgument, c.ShardCount, MaxShardCount)
	case c.MaxShardsPerWorker < 0:
		return fmt.Errorf("%w: Config.MaxShardsPerWorker is %d", client.ErrInvalidArgument, c.MaxShardsPerWorker)
	default:
		return nil
	}
}

// Shard is one period of ownership of a shard.
type Shard struct {
	// Index is from 0 to ShardCount-1.
	Index int
	// Path is the shard's lock.
	Path string
	// Sequencer exceeds that of every earlier owner. Pass it to the resource that the shard protects.
	Sequencer client.Sequencer
	// Session holds the lock. Its ValidFor method says how long the ownership lasts without another renewal.
	Session *client.Session
}

// Fence returns the option that makes a write conditional on this ownership.
func (s Shard) Fence() client.WriteOption { return client.IfSequencer(s.Path, s.Sequencer) }

// Handler serves one shard on its own goroutine until ctx ends, which is before the ownership does. A
// shard is handed over only after its handler has returned, unless the worker's session expires.
//
// The handler is called again with the same sequencer if the session recovers from jeopardy, and about
// a second after it returns by itself.
type Handler func(ctx context.Context, shard Shard)

// Worker is a member of a group.
type Worker struct {
	cell    *client.Client
	config  Config
	handler Handler
	stop    context.CancelFunc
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
	config.Logger = cmp.Or(config.Logger, slog.Default())
	w := &Worker{cell: cell, config: config, handler: handler, done: make(chan struct{})}
	first, err := w.register(ctx)
	if err != nil {
		return nil, err
	}
	ctx, w.stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer close(w.done)
		defer w.stop()
		w.err = w.run(ctx, first)
	}()
	return w, nil
}

// Drain leaves the group. It ends the context of every handler and hands each shard over as soon as
// its handler has returned. If ctx ends first, that continues in the background.
func (w *Worker) Drain(ctx context.Context) error {
	w.stop()
	select {
	case <-w.done:
		return w.err
	case <-ctx.Done():
		return ctx.Err()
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

// run serves one membership after another until ctx ends or an error is permanent.
func (w *Worker) run(ctx context.Context, current *membership) error {
	err := current.serve(ctx)
	for ctx.Err() == nil {
		if isPermanent(err) {
			return err
		}
		w.config.Logger.Warn("joining the shard group again", "group", w.config.Path, "error", err)
		waitBeforeRetry(ctx)
		if current, err = w.register(ctx); err == nil {
			err = current.serve(ctx)
		}
	}
	return nil
}

func isPermanent(err error) bool {
	return errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrSessionClosed) ||
		errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrInvalidArgument) ||
		errors.Is(err, client.ErrTooLarge)
}

func waitBeforeRetry(ctx context.Context) {
	_ = clock.Sleep(ctx, clock.AddJitter(meanRetryDelay))
}
