package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"strconv"
	"sync"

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
	// pages describes the last listing. Only the goroutine that follows the watch uses it.
	pages []shardPage

	mutex      sync.RWMutex
	owners     ownerList
	shardCount int
	revision   Revision
	// changed is closed and replaced whenever revision changes.
	changed chan struct{}
}

// ownerList is indexed by shard. The element of a shard without an owner is nil or absent.
type ownerList []*ShardOwner

func (l *ownerList) getOwner(index int) *ShardOwner {
	if index < 0 || index >= len(*l) {
		return nil
	}
	return (*l)[index]
}

func (l *ownerList) setOwner(owner *ShardOwner) {
	*l = append(*l, make(ownerList, max(owner.Index+1-len(*l), 0))...)
	(*l)[owner.Index] = owner
}

// shardPage says that the shards from the previous page's endIndex to this one were read at revision.
type shardPage struct {
	endIndex int
	revision Revision
}

var errShardTableClosed = fmt.Errorf("shard table or %w", ErrClosed)

// OpenShardTable returns the table of the group at path once it is loaded. ctx limits only that wait. The caller must
// call Close. If the group is deleted later, the table has no shards until it is created again.
func (c *Client) OpenShardTable(ctx context.Context, path string) (*ShardTable, error) {
	t := &ShardTable{client: c, path: path, changed: make(chan struct{})}
	watcher, err := t.startWatch(ctx)
	if err != nil {
		return nil, err
	}
	if t.shardCount == 0 {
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
	if owner := t.owners.getOwner(index); owner != nil && index < t.shardCount {
		return *owner, true
	}
	return ShardOwner{}, false
}

// ShardCount returns the group's number of shards.
func (t *ShardTable) ShardCount() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.shardCount
}

// Revision returns the revision of the table's last change. The table reflects every change up to it.
func (t *ShardTable) Revision() Revision {
	revision, _ := t.subscribe()
	return revision
}

func (t *ShardTable) subscribe() (Revision, <-chan struct{}) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.revision, t.changed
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
	if err := t.load(ctx, watcher.Cursor()); err != nil {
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
			err = t.load(ctx, watcher.Cursor())
		}
		if err != nil {
			return err
		}
	}
}

// load replaces the table by a listing. An absent group is empty as of cursor, after which the watch continues.
func (t *ShardTable) load(ctx context.Context, cursor Revision) error {
	owners, shardCount := ownerList{}, 0
	t.pages = nil
	for pageToken := ""; pageToken != "" || t.pages == nil; {
		page, pageShardCount, err := t.client.readShardPage(ctx, &wire.ListShards{Path: t.path, PageToken: pageToken})
		if errors.Is(err, ErrNotFound) {
			owners, t.pages, page.Revision = nil, nil, cursor
		} else if err != nil {
			return err
		}
		if t.pages == nil {
			shardCount = pageShardCount
		}
		for position := range page.Entries {
			owners.setOwner(&page.Entries[position])
		}
		pageToken = page.NextPageToken
		endIndex, _ := strconv.Atoi(pageToken)
		t.pages = append(t.pages, shardPage{endIndex, page.Revision})
	}
	t.pages[len(t.pages)-1].endIndex = math.MaxInt
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.owners, t.shardCount = owners, shardCount
	t.setRevisionLocked(t.pages[0].revision)
	return nil
}

// applyEvents stops at an event that changes the shard count.
func (t *ShardTable) applyEvents(events []Event) (isResized bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	revision := t.revision
	defer func() { t.setRevisionLocked(revision) }()
	for _, event := range events {
		page := t.pages[sort.Search(len(t.pages), func(index int) bool { return event.ShardIndex < t.pages[index].endIndex })]
		switch {
		case event.Revision <= page.revision:
		case event.Type == GroupChanged && event.Path == t.path+wire.ShardsDirectory && event.ShardCount != t.shardCount:
			return true
		case event.Path != wire.GetShardPath(t.path, uint32(event.ShardIndex)): // Other locks and groups can lie below a shard.
		case event.Type == LockAcquired:
			revision = event.Revision
			t.owners.setOwner(&ShardOwner{
				Index: event.ShardIndex, SessionID: event.SessionID, WorkerName: event.WorkerName, Sequencer: event.Sequencer,
				Value: append([]byte(nil), event.Value...),
			})
		case event.Type == LockReleased:
			if owner := t.owners.getOwner(event.ShardIndex); owner != nil && owner.Sequencer == event.Sequencer {
				revision, t.owners[event.ShardIndex] = event.Revision, nil
			}
		}
	}
	return false
}

func (t *ShardTable) setRevisionLocked(revision Revision) {
	if revision != t.revision {
		close(t.changed)
		t.revision, t.changed = revision, make(chan struct{})
	}
}
