package shards

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/election"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// coordinatorLease is short because no shard moves while a crashed coordinator holds its lock. Only
	// the few candidates pay for the frequent renewals, and an expiry costs no ownership.
	coordinatorLease = 2 * time.Second
	// batchWindow is how long the coordinator collects membership changes before it balances.
	batchWindow        = 50 * time.Millisecond
	maxConcurrentReads = 64
)

// runCandidate campaigns for coordinator until ctx ends or an error is permanent.
func runCandidate(ctx context.Context, cell *client.Client, config Config) error {
	candidate := election.Config{
		Path:           config.Path + coordinatorLock,
		Value:          config.Value,
		SessionOptions: append(slices.Clip(config.SessionOptions), client.WithLease(coordinatorLease)),
	}
	for {
		err := election.Run(ctx, cell, candidate, func(ctx context.Context, lock *client.Lock) error {
			c := &coordinator{cell: cell, config: config, lock: lock, members: map[string]bool{}, stored: map[string]assignment{}}
			return c.run(ctx)
		})
		if ctx.Err() != nil || isPermanent(err) {
			return err
		}
		config.Logger.Warn("restarting the shard coordinator", "group", config.Path, "error", err)
		waitBeforeRetry(ctx)
	}
}

// coordinator keeps the assignment files balanced during one period of leadership. Its writes are
// fenced, so the files change only through it.
type coordinator struct {
	cell    *client.Client
	config  Config
	lock    *client.Lock
	members map[string]bool
	// stored mirrors the assignment files, by member name.
	stored map[string]assignment
}

// run returns only with an error.
func (c *coordinator) run(ctx context.Context) error {
	watcher, err := c.cell.Watch(ctx, c.config.Path+membersDirectory, client.WatchOptions{Recursive: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for entry, err := range c.cell.Walk(ctx, c.config.Path+membersDirectory) {
		if err != nil {
			return err
		}
		c.members[entry.Name] = true
	}
	if err := c.readAssignments(ctx); err != nil {
		return err
	}
	for {
		balanced := balanceShards(c.config.getSettings(), slices.Collect(maps.Keys(c.members)), c.stored)
		if err := c.writeAssignments(ctx, balanced); err != nil {
			return err
		}
		if err := c.collectMemberChanges(ctx, watcher); err != nil {
			return err
		}
	}
}

func (c *coordinator) readAssignments(ctx context.Context) error {
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for entry, listError := range c.cell.Walk(ctx, c.config.Path+assignmentsDirectory) {
		reads.Go(func() error {
			if listError != nil {
				return listError
			}
			stored, err := readJSON[assignment](ctx, c.cell, getAssignmentPath(c.config.Path, entry.Name))
			mutex.Lock()
			defer mutex.Unlock()
			c.stored[entry.Name] = stored
			return err
		})
	}
	return reads.Wait()
}

// writeAssignments writes the files that differ from balanced. An interruption between two
// transactions may leave a shard in two files or in none, which the next balanceShards repairs.
func (c *coordinator) writeAssignments(ctx context.Context, balanced map[string]assignment) error {
	// A write abandoned at jeopardy could commit after the next period has read the files, under the same
	// sequencer. So it waits for its answer, or for the end of the session, which fences it.
	ctx = context.WithoutCancel(ctx)
	for names := range slices.Chunk(findChangedMembers(c.stored, balanced), wire.MaxTransactionOperations) {
		var transaction client.Transaction
		for _, name := range names {
			if next, isMember := balanced[name]; isMember {
				transaction.Put(getAssignmentPath(c.config.Path, name), encodeJSON(next))
			} else {
				transaction.Delete(getAssignmentPath(c.config.Path, name))
			}
		}
		if _, err := c.cell.Commit(ctx, &transaction, client.FencedBy(c.lock), client.InSession(c.lock.Session())); err != nil {
			return err
		}
	}
	c.stored = balanced
	return nil
}

func findChangedMembers(before, after map[string]assignment) (names []string) {
	for name, next := range after {
		previous, isStored := before[name]
		if !isStored || previous.IsCandidate != next.IsCandidate || !slices.Equal(previous.Shards, next.Shards) {
			names = append(names, name)
		}
	}
	for name := range before {
		if _, isMember := after[name]; !isMember {
			names = append(names, name)
		}
	}
	return names
}

// collectMemberChanges waits for one change of the membership, and then applies changes for batchWindow.
func (c *coordinator) collectMemberChanges(ctx context.Context, watcher *client.Watcher) error {
	events, err := watcher.Next(ctx)
	window, cancel := context.WithTimeout(ctx, batchWindow)
	defer cancel()
	for ; err == nil; events, err = watcher.Next(window) {
		for _, event := range events {
			if name := path.Base(event.Path); event.Type == client.FileDeleted {
				delete(c.members, name)
			} else {
				c.members[name] = true
			}
		}
	}
	if ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}
