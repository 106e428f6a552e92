package files

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// A view keeps overwritten records on the disk, so the number and the age of pinned views are bounded. It also keeps
// up to two write buffers of the store in memory, which the views between the same two flushes share.
const (
	MaxPinnedViewCount          = 256
	MaxPinnedFlushIntervalCount = 2
	PinnedViewIdleTimeout       = 10 * time.Second
	maxPinnedViewAge            = 2 * time.Minute
)

// sharedView is a view that is closed with its last reference.
type sharedView struct {
	kv.View
	header         txn.Header
	referenceCount atomic.Int64
	// durableIndex identifies the flush that preceded the view.
	durableIndex uint64
	// acl has the rules at the creation of the view. A later rule must not expose files that were deleted before it.
	acl *access.Rules

	// pinnedViews.mutex guards these. copyCount estimates the incomplete copies that are read from the view.
	copyCount     int
	age, idleTime time.Duration
}

func (v *sharedView) release() error {
	if v.referenceCount.Add(-1) > 0 {
		return nil
	}
	return v.Close()
}

// pinnedViews keeps views between the requests of ReadTree. Losing one costs time, never correctness.
type pinnedViews struct {
	mutex      sync.Mutex
	byRevision map[uint64]*sharedView
	isClosed   bool
}

// acquireView returns the pinned view of request.Cursor, or else a view of the current state. The view must be
// released.
func (p *pinnedViews) acquireView(
	store kv.Store, acl *access.Rules, request *wire.ReadTree, caller *logwire.Caller,
) (view *sharedView, isPinned bool, err error) {
	p.mutex.Lock()
	view = p.byRevision[request.Cursor.GetTargetRevision()]
	isPinned = view != nil && view.acl.IsPermitted(caller, request.Path, wire.PermissionRead)
	if isPinned {
		view.idleTime = 0
		view.referenceCount.Add(1)
	}
	p.mutex.Unlock()
	if isPinned {
		return view, true, nil
	}
	view = &sharedView{View: store.NewView(), durableIndex: store.DurableIndex(), acl: acl}
	view.referenceCount.Add(1)
	view.header, _, err = txn.ReadHeader(view)
	if err != nil {
		return nil, false, errors.Join(err, view.release())
	}
	return view, false, nil
}

// pinView records that a copy continues at the revision of view.
func (p *pinnedViews) pinView(view *sharedView) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pinned := p.byRevision[view.header.Revision]; pinned != nil {
		pinned.copyCount++
		pinned.idleTime = 0
	} else if p.hasCapacityLocked(view) {
		if p.byRevision == nil {
			p.byRevision = map[uint64]*sharedView{}
		}
		view.referenceCount.Add(1)
		p.byRevision[view.header.Revision], view.copyCount = view, 1
	}
}

func (p *pinnedViews) hasCapacityLocked(view *sharedView) bool {
	durableIndexes := map[uint64]bool{view.durableIndex: true}
	for _, pinned := range p.byRevision {
		durableIndexes[pinned.durableIndex] = true
	}
	return !p.isClosed && len(p.byRevision) < MaxPinnedViewCount && len(durableIndexes) <= MaxPinnedFlushIntervalCount
}

// unpinView records that a copy from view is complete.
func (p *pinnedViews) unpinView(view *sharedView) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	view.copyCount--
	if view.copyCount > 0 || p.byRevision[view.header.Revision] != view {
		return nil
	}
	delete(p.byRevision, view.header.Revision)
	return view.release()
}

// ExpireViews releases the views of abandoned copies. elapsed is the time since the previous call.
func (t *TreeReader) ExpireViews(elapsed time.Duration) (err error) {
	p := &t.pinnedViews
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for revision, view := range p.byRevision {
		view.age += elapsed
		view.idleTime += elapsed
		if p.isClosed || view.age > maxPinnedViewAge || view.idleTime > PinnedViewIdleTimeout {
			delete(p.byRevision, revision)
			err = errors.Join(err, view.release())
		}
	}
	return err
}

// ReleaseViews releases all pinned views. Their copies continue on later ones.
func (t *TreeReader) ReleaseViews() error { return t.ExpireViews(2 * maxPinnedViewAge) }

// CloseViews releases all pinned views and prevents new ones.
func (t *TreeReader) CloseViews() error {
	t.pinnedViews.mutex.Lock()
	t.pinnedViews.isClosed = true
	t.pinnedViews.mutex.Unlock()
	return t.ExpireViews(0)
}

// GetPinnedViewCount returns the number of views that wait for the next request of a copy.
func (t *TreeReader) GetPinnedViewCount() int {
	t.pinnedViews.mutex.Lock()
	defer t.pinnedViews.mutex.Unlock()
	return len(t.pinnedViews.byRevision)
}
