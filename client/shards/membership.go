package shards

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
)

// leaveTimeout limits each request with which a member leaves. After it, the member's session expires.
const leaveTimeout = 5 * time.Second

// membership is a worker's participation in its group during one session.
type membership struct {
	*Worker
	session *client.Session
	name    string
	// goroutines ends the membership at the first error.
	goroutines     *errgroup.Group
	startCandidacy func()
	// tasks has the latest task of each assigned shard, and of each other shard until that task is done.
	// Only followAssignment uses it.
	tasks map[int]*shardTask
}

// shardTask is the goroutine that acquires, serves and releases one shard.
type shardTask struct {
	cancel      context.CancelFunc
	isCancelled bool
	done        chan struct{}
}

// register creates a session and adds it to the group.
func (w *Worker) register(ctx context.Context) (*membership, error) {
	session, err := w.cell.NewSession(ctx, w.config.SessionOptions...)
	if err != nil {
		return nil, err
	}
	m := &membership{Worker: w, session: session, name: strconv.FormatUint(uint64(session.ID()), 10)}
	if err = verifySettings(ctx, w.cell, session, w.config); err == nil {
		_, err = w.cell.Put(ctx, m.getMemberPath(), nil, client.Ephemeral(session))
	}
	if err != nil {
		m.closeSession(ctx)
		return nil, err
	}
	return m, nil
}

func (m *membership) getMemberPath() string { return m.config.Path + membersDirectory + "/" + m.name }

// serve runs the membership until ctx ends or an error occurs. It closes the session after every
// handler has returned.
func (m *membership) serve(ctx context.Context) error {
	defer m.closeSession(ctx)
	m.goroutines, ctx = errgroup.WithContext(ctx)
	m.startCandidacy = sync.OnceFunc(func() {
		m.goroutines.Go(func() error { return runCandidate(ctx, m.cell, m.config) })
	})
	m.goroutines.Go(func() error { return m.followAssignment(ctx) })
	m.goroutines.Go(func() error {
		defer m.withdraw(ctx)
		return m.holdCandidateLock(ctx)
	})
	return m.goroutines.Wait()
}

// holdCandidateLock returns when ctx or the session ends.
func (m *membership) holdCandidateLock(ctx context.Context) error {
	lock, err := m.session.Acquire(ctx, m.config.Path+candidateLock)
	if err != nil {
		return err
	}
	m.startCandidacy()
	select {
	case <-m.session.Done():
		return m.session.Err()
	case <-ctx.Done():
		return lock.Release(ctx)
	}
}

// withdraw deletes the member file, so that the next owners queue while the handlers finish.
func (m *membership) withdraw(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	_, _ = m.cell.Delete(ctx, m.getMemberPath(), client.InSession(m.session))
}

func (m *membership) closeSession(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	_ = m.session.Close(ctx)
}

// followAssignment applies each version of the member's assignment file.
func (m *membership) followAssignment(ctx context.Context) error {
	path := getAssignmentPath(m.config.Path, m.name)
	for {
		watcher, err := m.cell.Watch(ctx, path, client.WatchOptions{})
		if err != nil {
			return err
		}
		for err == nil {
			var current assignment
			if current, err = readJSON[assignment](ctx, m.cell, path); err == nil || errors.Is(err, client.ErrNotFound) {
				m.applyAssignment(ctx, current)
				_, err = watcher.Next(ctx)
			}
		}
		watcher.Close()
		if !errors.Is(err, client.ErrHistoryCompacted) {
			return err
		}
	}
}

func (m *membership) applyAssignment(ctx context.Context, current assignment) {
	if current.IsCandidate {
		m.startCandidacy()
	}
	previousTasks := m.tasks
	m.tasks = make(map[int]*shardTask, len(current.Shards))
	for _, index := range current.Shards {
		task := previousTasks[index]
		if task == nil || task.isCancelled {
			task = m.startTask(ctx, index, task)
		}
		m.tasks[index] = task
	}
	for index, task := range previousTasks {
		if m.tasks[index] != nil {
			continue
		}
		task.cancel()
		task.isCancelled = true
		select {
		case <-task.done:
		default:
			m.tasks[index] = task
		}
	}
}

// startTask starts to serve a shard after previous, a cancelled task of that shard or nil, is done.
func (m *membership) startTask(ctx context.Context, index int, previous *shardTask) *shardTask {
	ctx, cancel := context.WithCancel(ctx)
	task := &shardTask{cancel: cancel, done: make(chan struct{})}
	m.goroutines.Go(func() error {
		defer close(task.done)
		if previous != nil {
			<-previous.done
		}
		if err := m.serveShard(ctx, index); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return task
}

// serveShard returns when ctx or the session ends.
func (m *membership) serveShard(ctx context.Context, index int) error {
	lock, err := m.session.Acquire(ctx, LockPath(m.config.Path, index), client.WithValue(m.config.Value))
	if err != nil {
		return err
	}
	// The release continues in the background although ctx has ended.
	defer func() { _ = lock.Release(ctx) }()
	shard := Shard{Index: index, Path: lock.Path(), Sequencer: lock.Sequencer(), Session: m.session}
	return lock.RunWhileValid(ctx, func(ctx context.Context) error {
		for ctx.Err() == nil {
			m.handler(ctx, shard)
			waitBeforeRetry(ctx)
		}
		return nil
	})
}
