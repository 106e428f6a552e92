package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ShardTable maps the shards of a group to their owners, for routing requests. It follows one watch, and reads
// again only after a resize or a gap in the events. It is safe for concurrent use.
//
// The table lags behind the cell, without a bound while the cell is unreachable. Send the sequencer with a routed
// request, so that a former owner can refuse it. [ShardTable.Route] repeats a refused request.
type ShardTable struct {
	client   *Client
	path     string
	lifetime context.Context
	end      context.CancelCauseFunc

	mutex sync.RWMutex
	// Only the goroutine that follows the watch changes listing.
	listing shardListing
	// changed is closed and replaced whenever the revision of listing changes.
	changed chan struct{}
}

// maxEventsPerShardRead bounds the events that wait for the concurrent reads of pages.
const maxEventsPerShardRead = 1 << 16

var errShardTableClosed = fmt.Errorf("shard table or %w", ErrClosed)

// OpenShardTable returns the table of the group at path once it is loaded. ctx limits only that wait. The caller must
// call Close. If the group is deleted later, the table has no shards until it is created again.
func (c *Client) OpenShardTable(ctx context.Context, path string) (*ShardTable, error) {
	t := &ShardTable{client: c, path: path, changed: make(chan struct{})}
	watcher, err := t.startWatch(ctx)
	if err != nil {
		return nil, err
	}
	if t.listing.shardCount == 0 {
		watcher.Close()
		return nil, newRejection(wire.NewError(wire.Code_NOT_FOUND, "shard group %q does not exist", path))
	}
	t.lifetime, t.end = context.WithCancelCause(context.WithoutCancel(ctx))
	go func() { t.end(t.follow(t.lifetime, watcher)) }()
	return t, nil
}

// GetOwner returns the owner of a shard, whose Value must not be modified, or false if it has none.
func (t *ShardTable) GetOwner(index int) (ShardOwner, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if owner := t.listing.getOwner(index); owner != nil && index < t.listing.shardCount {
		return *owner, true
	}
	return ShardOwner{}, false
}

// ShardCount returns the group's number of shards.
func (t *ShardTable) ShardCount() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.listing.shardCount
}

// Revision returns the revision of the table's last change. The table reflects every change up to it.
func (t *ShardTable) Revision() Revision {
	revision, _ := t.subscribe()
	return revision
}

func (t *ShardTable) subscribe() (Revision, <-chan struct{}) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.listing.revision, t.changed
}

// WaitForChange returns the table's revision as soon as it differs from known. It fails when ctx or the table ends.
func (t *ShardTable) WaitForChange(ctx context.Context, known Revision) (Revision, error) {
	for {
		revision, changed := t.subscribe()
		if revision != known {
			return revision, nil
		}
		select {
		case <-changed:
		case <-t.lifetime.Done():
			return known, t.Err()
		case <-ctx.Done():
			return known, newStopError(ctx.Err())
		}
	}
}

// Err returns why the table no longer follows the group, such as [ErrClosed] or [ErrPermissionDenied], or nil.
func (t *ShardTable) Err() error { return context.Cause(t.lifetime) }

// Close stops following the group.
func (t *ShardTable) Close() { t.end(newStopError(errShardTableClosed)) }

// startWatch loads the table after the watch has started, so that it misses no change.
func (t *ShardTable) startWatch(ctx context.Context) (*Watcher, error) {
	watcher, err := t.client.Watch(ctx, t.path+wire.ShardsDirectory, WatchOptions{Recursive: true, Locks: true})
	if err != nil {
		return nil, err
	}
	if err := t.load(ctx, watcher); err != nil {
		watcher.Close()
		return nil, err
	}
	return watcher, nil
}

func (t *ShardTable) follow(ctx context.Context, watcher *Watcher) (err error) {
	for ; err == nil || errors.Is(err, ErrHistoryCompacted) || errors.Is(err, ErrCellReplaced); watcher = nil {
		if watcher == nil {
			watcher, err = t.startWatch(ctx)
		}
		if err == nil {
			err = t.followWatch(ctx, watcher)
		}
	}
	return err
}

func (t *ShardTable) followWatch(ctx context.Context, watcher *Watcher) error {
	defer watcher.Close()
	for {
		events, err := watcher.Next(ctx)
		if isResized := t.applyEvents(events); isResized {
			err = t.load(ctx, watcher)
		}
		if err != nil {
			return err
		}
	}
}

// load replaces the table by a listing.
func (t *ShardTable) load(ctx context.Context, watcher *Watcher) error {
	listing := shardListing{path: t.path}
	for !listing.isComplete() {
		events, err := t.loadPages(ctx, watcher, &listing)
		if err != nil {
			return err
		}
		if isResized := listing.applyEvents(events); isResized {
			listing = shardListing{path: t.path}
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previousRevision := t.listing.revision
	t.listing = listing
	t.signalChangeLocked(previousRevision)
	return nil
}

// loadPages adds the next pages to listing, and returns the events that have arrived meanwhile. If they waited for the
// last page, the mass move of a large group would exceed the retained history, and the load would start again.
func (t *ShardTable) loadPages(ctx context.Context, watcher *Watcher, listing *shardListing) ([]Event, error) {
	var events []Event
	tokens := listing.listNextPageTokens()
	pages, shardCounts := make([]Page[ShardOwner], len(tokens)), make([]int, len(tokens))
	var reads errgroup.Group
	for position, token := range tokens {
		reads.Go(func() (err error) {
			request := &wire.ListShards{Path: t.path, PageToken: token, PageSize: wire.DefaultPageSize}
			pages[position], shardCounts[position], err = t.client.readShardPage(ctx, request)
			return err
		})
	}
	cursor, result := watcher.Cursor(), make(chan error, 1)
	reading, finishReads := context.WithCancel(ctx)
	go func() {
		defer finishReads()
		result <- reads.Wait()
	}()
	// A failure of the watch recurs in the next call of Next, after the load.
	for err := error(nil); err == nil && len(events) < maxEventsPerShardRead; {
		var batch []Event
		batch, err = watcher.Next(reading)
		events = append(events, batch...)
	}
	switch err := <-result; {
	case errors.Is(err, ErrNotFound): // An absent group is empty as of cursor, after which the events continue.
		*listing = shardListing{path: t.path}
		listing.addPage(Page[ShardOwner]{Revision: cursor}, 0)
	case err != nil:
		return nil, err
	default:
		for position, page := range pages {
			listing.addPage(page, shardCounts[position])
		}
	}
	return events, nil
}

// applyEvents stops at an event that changes the shard count.
func (t *ShardTable) applyEvents(events []Event) (isResized bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.signalChangeLocked(t.listing.revision)
	return t.listing.applyEvents(events)
}

func (t *ShardTable) signalChangeLocked(previousRevision Revision) {
	if t.listing.revision != previousRevision {
		close(t.changed)
		t.changed = make(chan struct{})
	}
}
