package state

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxLookupsWithoutView bounds the attempts of getFile before it pays for a view.
const maxLookupsWithoutView = 4

// getFile usually takes no view. A lookup sees some revision from the committed one on, and a
// file that it finds has been unchanged since its modify revision. Only absence during a concurrent
// commit leaves the revision in doubt.
func (m *Machine) getFile(request *wire.GetFile) (*wire.Response, error) {
	revision := m.committed.Load().header.Revision
	for range maxLookupsWithoutView {
		response, err := files.ReadFile(m.store, nil, request)
		if err != nil {
			break // A commit between two lookups looks like corruption too.
		}
		if response.Error == nil || m.newestRevision.Load() == revision {
			response.Revision = max(revision, response.GetFile().GetInfo().GetModifyRevision())
			return response, nil
		}
		m.commitMutex.RLock()
		revision = m.committed.Load().header.Revision
		m.commitMutex.RUnlock()
	}
	return answerFromView(m, request, files.ReadFile)
}

// ExpirePinnedViews releases the views of abandoned copies. elapsed is the time since the previous call.
func (m *Machine) ExpirePinnedViews(elapsed time.Duration) {
	m.RecordDamage(m.trees.ExpireViews(elapsed))
}

// ReleasePinnedViews releases all pinned views. Their copies continue on later ones.
func (m *Machine) ReleasePinnedViews() { m.RecordDamage(m.trees.ReleaseViews()) }

// ClosePinnedViews releases all pinned views and prevents new ones, since a view keeps a closed store in memory.
func (m *Machine) ClosePinnedViews() { m.RecordDamage(m.trees.CloseViews()) }
