package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/wakeup"
	"github.com/rookline/lockcell/internal/wire"
)

// watchRetryDelay is the mean delay before a mirror repeats a watch that the cell rejected.
const watchRetryDelay = 2 * time.Second

var errMirrorClosed = fmt.Errorf("mirror or %w", ErrClosed)

// Mirror keeps the file at a path and all files below it in memory. It exposes only states that the cell had at
// one revision, and may skip some. It recovers by itself from failovers, compacted history and a restore of the
// cell. It is safe for concurrent use.
type Mirror struct {
	client     *Client
	path       string
	lifetime   context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup

	// One goroutine runs the refreshes in sequence. It increments startedCount before each.
	refreshRequests chan struct{}
	startedCount    atomic.Uint64
	lastResult      atomic.Pointer[refreshResult]

	// That goroutine owns the working copy: files, which is at cursor in the cell whose context is cell.
	cell   context.Context
	cursor *wire.TreeCursor
	files  *fileTree
	// publishedFiles is the clone of files in the last snapshot, or nil if files has changed since.
	publishedFiles *fileTree
}

type refreshResult struct {
	number uint64
	// snapshot is from the last refresh that succeeded.
	snapshot *Snapshot
	err      error
	// replaced is closed when the next refresh has ended.
	replaced chan struct{}
}

// Mirror starts a mirror of path, which need not exist, and returns once it has a snapshot. ctx limits only
// that wait. The caller must call Close.
func (c *Client) Mirror(ctx context.Context, path string) (*Mirror, error) {
	if invalid := wire.ValidatePath(path); invalid != nil {
		return nil, newRejection(invalid)
	}
	m := &Mirror{client: c, path: path, refreshRequests: make(chan struct{}, 1), files: newFileTree()}
	m.lifetime, m.stop = context.WithCancelCause(context.Background())
	m.lastResult.Store(&refreshResult{replaced: make(chan struct{})})
	m.goroutines.Go(m.runRefreshes)
	m.goroutines.Go(m.runWatches)
	if _, err := m.Read(ctx); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Read returns a snapshot that reflects every write that was acknowledged before the call. If nothing has changed,
// that takes one small round trip, which concurrent calls share.
func (m *Mirror) Read(ctx context.Context) (*Snapshot, error) {
	earlierCount := m.startedCount.Load()
	wakeup.Notify(m.refreshRequests)
	return m.waitForResult(ctx, func(result *refreshResult) (bool, error) { return result.number > earlierCount, result.err })
}

// ReadCached returns the newest snapshot without a request. It can be arbitrarily stale while the cell is
// unreachable: see [Snapshot.ConfirmedAt].
func (m *Mirror) ReadCached() *Snapshot { return m.lastResult.Load().snapshot }

// WaitForChange returns the newest snapshot once a file has been written or deleted since previous, which is a
// snapshot of m. It also returns after the mirror had to read all files again. After an error other than
// [ErrClosed], the mirror stays usable.
func (m *Mirror) WaitForChange(ctx context.Context, previous *Snapshot) (*Snapshot, error) {
	earlier := m.lastResult.Load()
	return m.waitForResult(ctx, func(result *refreshResult) (bool, error) {
		if result.snapshot.files != previous.files {
			return true, nil
		}
		return result.err != nil && result != earlier, result.err
	})
}

// Close stops the mirror. Read and WaitForChange then fail with [ErrClosed]; snapshots stay valid.
func (m *Mirror) Close() {
	m.stop(errMirrorClosed)
	m.goroutines.Wait()
}

// waitForResult returns the snapshot of the first result for which check is done, or the error of check.
func (m *Mirror) waitForResult(ctx context.Context, check func(*refreshResult) (isDone bool, err error)) (*Snapshot, error) {
	for m.lifetime.Err() == nil {
		result := m.lastResult.Load()
		if isDone, err := check(result); isDone && err != nil {
			return nil, err
		} else if isDone {
			return result.snapshot, nil
		}
		select {
		case <-result.replaced:
		case <-m.lifetime.Done():
		case <-ctx.Done():
			return nil, newStopError(ctx.Err())
		}
	}
	return nil, newStopError(context.Cause(m.lifetime))
}

// runWatches requests a refresh for each batch of events, and for each progress notification, which keeps the
// cursor within the retained history. The events themselves are not used, so a lost one does no harm.
func (m *Mirror) runWatches() {
	for m.lifetime.Err() == nil {
		watcher, err := m.client.Watch(m.lifetime, m.path, WatchOptions{Recursive: true})
		wakeup.Notify(m.refreshRequests)
		if err != nil {
			_ = clock.Sleep(m.lifetime, clock.AddJitter(watchRetryDelay)) // The loop checks m.lifetime.
			continue
		}
		for err == nil {
			_, err = watcher.receiveBatch(m.lifetime)
			wakeup.Notify(m.refreshRequests)
		}
		watcher.Close()
	}
}

func (m *Mirror) runRefreshes() {
	for {
		select {
		case <-m.refreshRequests:
		case <-m.lifetime.Done():
			return
		}
		result := &refreshResult{number: m.startedCount.Add(1), snapshot: m.ReadCached(), replaced: make(chan struct{})}
		startTime := time.Now()
		if result.err = m.completeCopy(); errors.Is(result.err, ErrClosed) {
			m.stop(errMirrorClosed)
		} else if result.err == nil {
			if m.publishedFiles == nil {
				m.publishedFiles = m.files.Clone()
			}
			result.snapshot = &Snapshot{files: m.publishedFiles, revision: Revision(m.cursor.GetRevision()), confirmedAt: startTime}
		}
		close(m.lastResult.Swap(result).replaced)
	}
}

// completeCopy applies updates until the working copy is a state that the cell had during the call.
func (m *Mirror) completeCopy() error {
	// The copy that an earlier call left incomplete is completed at a revision from that call.
	isCurrent := false
	for {
		if cell := m.client.pool.CellContext(); cell != m.cell {
			m.cell, m.cursor = cell, nil
		}
		isCurrent = isCurrent || m.cursor == nil || m.cursor.IsComplete()
		request := &wire.Request{Operation: &wire.Request_ReadTree{ReadTree: &wire.ReadTree{Path: m.path, Cursor: m.cursor}}}
		response, failure := m.client.pool.Execute(m.lifetime, m.cell, request)
		if err := convertFailure(failure); errors.Is(err, ErrCellReplaced) {
			continue
		} else if err != nil {
			return err
		}
		update := response.GetTree()
		if update.GetClearsCopy() {
			m.files, m.publishedFiles = newFileTree(), nil
		}
		if applyEntries(m.files, update.GetFiles()) {
			m.publishedFiles = nil
		}
		if m.cursor = update.GetCursor(); isCurrent && m.cursor.IsComplete() {
			return nil
		}
	}
}
