// Package election elects one leader among the processes that campaign on the same lock.
package election

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/rookline/lockcell/client"
)

// resignTimeout limits the wait for the cell to confirm a resignation. After it, the leader's session expires.
const resignTimeout = 5 * time.Second

// Config describes one candidate.
type Config struct {
	// Path names the election's lock.
	Path string
	// Value is published while the candidate leads, such as its address.
	Value []byte
	// SessionOptions configure the candidate's sessions. A crashed leader is replaced after its lease.
	SessionOptions []client.SessionOption
}

// Leader describes the holder of an election's lock. The zero value means that there is none.
type Leader struct {
	Value []byte
	// Sequencer exceeds that of every earlier leader.
	Sequencer client.Sequencer
}

// Run campaigns and calls lead while this process is the leader. The context of lead ends before
// another candidate can be elected, and lock fences its writes. Run calls lead again when leadership
// returns, after jeopardy or in a new session.
//
// Run resigns and returns when ctx ends, when lead returns while its context is live (with that
// result), or when the cell rejects the candidate.
func Run(
	ctx context.Context, cell *client.Client, config Config, lead func(ctx context.Context, lock *client.Lock) error,
) error {
	for {
		session, err := cell.NewSession(ctx, config.SessionOptions...)
		if errors.Is(err, client.ErrCellReplaced) {
			continue
		}
		if err != nil {
			return err
		}
		lock, err := session.Acquire(ctx, config.Path, client.WithValue(config.Value))
		if err == nil {
			err = lock.RunWhileValid(ctx, func(ctx context.Context) error { return lead(ctx, lock) })
		}
		hasExpired := session.State() == client.SessionExpired
		resign(ctx, session)
		if !hasExpired {
			return err
		}
	}
}

func resign(ctx context.Context, session *client.Session) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resignTimeout)
	defer cancel()
	_ = session.Close(ctx)
}

// GetLeader returns the current leader of the election at path.
func GetLeader(ctx context.Context, cell *client.Client, path string) (Leader, error) {
	lock, err := cell.GetLock(ctx, path)
	if err != nil || len(lock.Holders) == 0 {
		return Leader{}, err
	}
	return Leader{Value: lock.Holders[0].Value, Sequencer: lock.Holders[0].Sequencer}, nil
}

// WatchLeader yields the current leader and then each change. It may skip a leader that was replaced
// at once. It stops after yielding an error, such as the end of ctx.
func WatchLeader(ctx context.Context, cell *client.Client, path string) iter.Seq2[Leader, error] {
	return func(yield func(Leader, error) bool) {
		var previous *Leader
		yieldChange := func(leader Leader) bool {
			isRepeated := previous != nil && previous.Sequencer == leader.Sequencer
			previous = &leader
			return isRepeated || yield(leader, nil)
		}
		err := client.ErrHistoryCompacted
		for errors.Is(err, client.ErrHistoryCompacted) || errors.Is(err, client.ErrCellReplaced) {
			err = followLeader(ctx, cell, path, yieldChange)
		}
		if err != nil {
			yield(Leader{}, err)
		}
	}
}

// followLeader reads the leader now and after each change of the holder, until report returns false.
func followLeader(ctx context.Context, cell *client.Client, path string, report func(Leader) bool) error {
	watcher, err := cell.Watch(ctx, path, client.WatchOptions{Locks: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		leader, err := GetLeader(ctx, cell, path)
		if err != nil || !report(leader) {
			return err
		}
		if err := waitForHolderChange(ctx, watcher); err != nil {
			return err
		}
	}
}

func waitForHolderChange(ctx context.Context, watcher *client.Watcher) error {
	for {
		events, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			if event.Type == client.LockAcquired || event.Type == client.LockReleased {
				return nil
			}
		}
	}
}
