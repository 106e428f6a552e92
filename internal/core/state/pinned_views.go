package state

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// A view keeps overwritten records on the disk, so the number and the age of pinned views are bounded. It also keeps
// up to two write buffers of the store in memory, which the views between the same two flushes share.
const (
	maxPinnedViewCount          = 256
	maxPinnedFlushIntervalCount = 2
	pinnedViewIdleTimeout       = 10 * time.Second
	maxPinnedViewAge            = 2 * time.Minute
)

// sharedView is a view that is closed with its last reference.
type sharedView struct {
	kv.View
	header         header
	referenceCount atomic.Int64
	// durableIndex identifies the flush that preceded the view.
	durableIndex uint64
	// acl has the rules at the creation of the view. A later rule must not expose files that were deleted before it.
	acl *aclTable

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

// acquireView returns the pinned view of request.Cursor, or else a view of the current state. The view must be released.
func (p *pinnedViews) acquireView(store kv.Store, acl *aclTable, request *wire.ReadTree, caller *logwire.Caller) (view *sharedView, isPinned bool, err error) {
	p.mutex.Lock()
	view = p.byRevision[request.Cursor.GetTargetRevision()]
	if isPinned = view != nil && view.acl.isPermitted(caller, request.Path, wire.PermissionRead); isPinned {
		view.idleTime = 0
		view.referenceCount.Add(1)
	}
	p.mutex.Unlock()
	if isPinned {
		return view, true, nil
	}
	view = &sharedView{View: store.NewView(), durableIndex: store.DurableIndex(), acl: acl}
	view.referenceCount.Add(1)
	if view.header, _, err = readHeader(view); err != nil {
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
	return !p.isClosed && len(p.byRevision) < maxPinnedViewCount && len(durableIndexes) <= maxPinnedFlushIntervalCount
}

// unpinView records that a copy from view is complete.
func (p *pinnedViews) unpinView(view *sharedView) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if view.copyCount--; view.copyCount > 0 || p.byRevision[view.header.Revision] != view {
		return nil
	}
	delete(p.byRevision, view.header.Revision)
	return view.release()
}

// ExpirePinnedViews releases the views of abandoned copies. elapsed is the time since the previous call.
func (m *Machine) ExpirePinnedViews(elapsed time.Duration) {
	p := &m.pinnedViews
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for revision, view := range p.byRevision {
		view.age += elapsed
		view.idleTime += elapsed
		if p.isClosed || view.age > maxPinnedViewAge || view.idleTime > pinnedViewIdleTimeout {
			delete(p.byRevision, revision)
			m.RecordDamage(view.release())
		}
	}
}

// ReleasePinnedViews releases all pinned views. Their copies continue on later ones.
func (m *Machine) ReleasePinnedViews() { m.ExpirePinnedViews(2 * maxPinnedViewAge) }

// ClosePinnedViews releases all pinned views and prevents new ones, since a view keeps a closed store in memory.
func (m *Machine) ClosePinnedViews() {
	m.pinnedViews.mutex.Lock()
	m.pinnedViews.isClosed = true
	m.pinnedViews.mutex.Unlock()
	m.ExpirePinnedViews(0)
}
