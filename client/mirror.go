package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

// watchRetryDelay is the mean delay before a mirror repeats a watch that the cell rejected.
const watchRetryDelay = 2 * time.Second

// maxConfirmationInterval applies when changes displace a progress notification, which is due every 5 s.
const maxConfirmationInterval = 6 * time.Second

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
	// requestTimeout is 0 if requests have no time limit.
	requestTimeout time.Duration

	// One goroutine runs the refreshes in sequence. It increments startedCount before each.
	refreshRequests chan struct{}
	pushedUpdates   chan pushedUpdate
	startedCount    atomic.Uint64
	lastResult      atomic.Pointer[refreshResult]

	// That goroutine owns the working copy: files, which is at cursor in the cell whose context is cell.
	cell   context.Context
	cursor *wire.TreeCursor
	files  *fileTree
	// publishedFiles is the clone of files in the last snapshot, or nil if files has changed since.
	publishedFiles *fileTree
}

// pushedUpdate applies to a complete copy from cell that has reached afterRevision.
type pushedUpdate struct {
	cell          context.Context
	afterRevision uint64
	update        *wire.TreeUpdate
}

type refreshResult struct {
	number uint64
	// snapshot is from the last refresh that succeeded, or from a later pushed update.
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
	m := &Mirror{client: c, path: path, refreshRequests: make(chan struct{}, 1), pushedUpdates: make(chan pushedUpdate), files: newFileTree()}
	m.requestTimeout = rawclient.GetMirrorTimeout(ctx)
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

// runWatches passes on the updates that the gateway pushes. Any other batch requests a refresh, which confirms the
// snapshot and keeps the cursor within the retained history.
func (m *Mirror) runWatches() {
	for m.lifetime.Err() == nil {
		cell := m.client.pool.CellContext()
		watcher, err := m.client.startWatcher(m.lifetime, cell, m.path, WatchOptions{Recursive: true}, true)
		wakeup.Notify(m.refreshRequests)
		if err != nil {
			_ = clock.Sleep(m.lifetime, clock.AddJitter(watchRetryDelay)) // The loop checks m.lifetime.
			continue
		}
		for err == nil {
			var batch *wire.WatchBatch
			if batch, err = watcher.receiveBatch(m.lifetime); batch.GetUpdate() == nil {
				wakeup.Notify(m.refreshRequests)
				continue
			}
			select {
			case m.pushedUpdates <- pushedUpdate{cell, batch.GetUpdateAfterRevision(), batch.GetUpdate()}:
			case <-m.lifetime.Done():
			}
		}
		watcher.Close()
	}
}

func (m *Mirror) runRefreshes() {
	confirmationTimer := time.NewTimer(maxConfirmationInterval)
	defer confirmationTimer.Stop()
	for {
		select {
		case pushed := <-m.pushedUpdates:
			if !m.applyPushedUpdate(pushed) {
				wakeup.Notify(m.refreshRequests)
			}
			continue
		case <-m.refreshRequests:
		case <-confirmationTimer.C:
		case <-m.lifetime.Done():
			return
		}
		result := &refreshResult{number: m.startedCount.Add(1), snapshot: m.ReadCached(), replaced: make(chan struct{})}
		startTime := time.Now()
		if result.err = m.completeCopy(); errors.Is(result.err, ErrClosed) {
			m.stop(errMirrorClosed)
		} else if result.err == nil {
			result.snapshot = m.createSnapshot(startTime)
		}
		close(m.lastResult.Swap(result).replaced)
		confirmationTimer.Reset(maxConfirmationInterval)
	}
}

// createSnapshot requires a complete working copy.
func (m *Mirror) createSnapshot(confirmedAt time.Time) *Snapshot {
	if m.publishedFiles == nil {
		m.publishedFiles = m.files.Clone()
	}
	return &Snapshot{files: m.publishedFiles, revision: Revision(m.cursor.GetRevision()), confirmedAt: confirmedAt}
}

// applyPushedUpdate reports whether the snapshot reflects pushed afterwards. The gateway may have read it at any
// earlier time, so it neither confirms the snapshot nor ends a Read.
func (m *Mirror) applyPushedUpdate(pushed pushedUpdate) bool {
	last, revision := m.lastResult.Load(), m.cursor.GetRevision()
	if last.err != nil || pushed.cell != m.cell || !m.cursor.IsComplete() || revision < pushed.afterRevision {
		return false
	}
	if pushed.update.GetCursor().GetRevision() <= revision {
		return true
	}
	isApplied := func(entry *wire.FileEntry) bool {
		return entry.GetInfo() != nil && entry.GetInfo().GetModifyRevision() <= revision
	}
	if applyEntries(m.files, slices.DeleteFunc(slices.Clone(pushed.update.GetFiles()), isApplied)) {
		m.publishedFiles = nil
	}
	m.cursor = pushed.update.GetCursor()
	m.lastResult.Store(&refreshResult{number: last.number, snapshot: m.createSnapshot(last.snapshot.confirmedAt), replaced: make(chan struct{})})
	close(last.replaced)
	return true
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
		update, err := m.readUpdate()
		if errors.Is(err, ErrCellReplaced) {
			continue
		} else if err != nil {
			return err
		}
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

func (m *Mirror) readUpdate() (*wire.TreeUpdate, error) {
	ctx := m.lifetime
	if m.requestTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.requestTimeout)
		defer cancel()
	}
	request := &wire.Request{Operation: &wire.Request_ReadTree{ReadTree: &wire.ReadTree{Path: m.path, Cursor: m.cursor}}}
	response, failure := m.client.pool.Execute(ctx, m.cell, request)
	return response.GetTree(), convertFailure(failure)
}
