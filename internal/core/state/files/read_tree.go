package files

import (
	"bytes"
	"errors"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ReadTree brings a client's copy of a subtree to one revision, in updates of bounded size. Each update is read from
// one view, and its cursor states an invariant: a file before NextPath that has no change after Revision is in the
// copy as it is in the cell. An update first advances Revision to that of its view, through the watch history, and
// then NextPath, through the files. When both have reached their end, the copy equals the view.
//
// The invariant needs no state in the replica, so any replica can continue from any cursor with a newer view. That
// completes only if the client reads faster than the subtree changes. A replica therefore pins the view of an
// incomplete update, and the remaining work then does not depend on later writes.

const (
	// An update ends after the revision or the file in which its cost reaches a budget. The update of a complete
	// copy has the smaller one, because a gateway admits it as a point read and the others as listings.
	pointUpdateBudgetBytes   = 256 << 10
	listingUpdateBudgetBytes = 1 << 20
	// The cost is the size of the paths and contents, plus these for each step.
	entryCostBytes  = 128
	lookupCostBytes = 512
	changeCostBytes = 16
	// historyBytesPerCostByte discounts the history that is loaded, since the mirrors of a replica share it.
	historyBytesPerCostByte = 16
)

// updateBuilder builds one update.
type updateBuilder struct {
	view        *sharedView
	path        string
	update      *wire.TreeUpdate
	cursor      *wire.TreeCursor
	budgetBytes int
	// modifyRevisions has the files that were looked up, with 0 for an absent one.
	modifyRevisions map[string]uint64
}

// TreeReader answers ReadTree. It is safe for concurrent use, also with entries.
type TreeReader struct {
	store       kv.Store
	acl         *access.RuleTable
	changes     changeIndex
	pinnedViews pinnedViews
}

// NewTreeReader returns a reader of store, whose pinned views keep the rules that acl has at their creation.
func NewTreeReader(store kv.Store, acl *access.RuleTable) *TreeReader {
	return &TreeReader{store: store, acl: acl}
}

// ReadTree returns the update that follows request.Cursor.
func (t *TreeReader) ReadTree(request *wire.ReadTree, caller *logwire.Caller) (_ *wire.Response, err error) {
	view, isContinued, err := t.pinnedViews.acquireView(t.store, t.acl.GetCurrent(), request, caller)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, view.release()) }()

	cursor := &wire.TreeCursor{Revision: request.Cursor.GetRevision(), NextPath: request.Cursor.GetNextPath()}
	r := updateBuilder{
		view: view, path: request.Path, update: &wire.TreeUpdate{Cursor: cursor}, cursor: cursor,
		budgetBytes: listingUpdateBudgetBytes,
	}
	if request.Cursor.IsComplete() {
		r.budgetBytes = pointUpdateBudgetBytes
	}
	isRetained := request.Cursor != nil && cursor.Revision >= view.header.WatchHistory.CompactedRevision &&
		max(cursor.Revision, request.Cursor.TargetRevision) <= view.header.Revision
	if isRetained {
		err = r.appendChanges(&t.changes)
	}
	if !isRetained || errors.Is(err, errRevisionGap) {
		err = r.restartCopy()
	}
	if err == nil && cursor.Revision == view.header.Revision && cursor.NextPath != "" {
		err = r.appendFiles()
	}
	if err != nil {
		return nil, err
	}
	if cursor.Revision < view.header.Revision || cursor.NextPath != "" {
		cursor.TargetRevision = view.header.Revision
		if !isContinued {
			t.pinnedViews.pinView(view)
		}
	} else if isContinued {
		err = t.pinnedViews.unpinView(view)
	}
	return &wire.Response{Revision: view.header.Revision, Result: &wire.Response_Tree{Tree: r.update}}, err
}

func (r *updateBuilder) appendEntry(entry *wire.FileEntry) {
	r.update.Files = append(r.update.Files, entry)
	r.budgetBytes -= entryCostBytes + len(entry.Path) + len(entry.Content)
}

// restartCopy makes the update the first of a new copy, which begins with the file at r.path.
func (r *updateBuilder) restartCopy() error {
	r.update.ClearsCopy, r.update.Files = true, nil
	r.cursor.Revision, r.cursor.NextPath = r.view.header.Revision, wire.GetChildPrefix(r.path)
	entry, err := readFileEntry(r.view, r.path)
	if entry.Info != nil {
		r.appendEntry(entry)
	}
	return err
}

// appendChanges advances r.cursor.Revision by whole revisions.
func (r *updateBuilder) appendChanges(index *changeIndex) error {
	r.modifyRevisions = map[string]uint64{}
	for r.cursor.Revision < r.view.header.Revision && r.budgetBytes > 0 {
		batch, err := index.findChanges(r.view, r.path, r.cursor.Revision, r.view.header.Revision)
		if err != nil {
			return err
		}
		for position, change := range batch.changes {
			if r.budgetBytes <= 0 && change.revision != batch.changes[position-1].revision {
				r.cursor.Revision = change.revision - 1
				return nil
			}
			if err := r.appendChange(change); err != nil {
				return err
			}
		}
		r.cursor.Revision = batch.lastRevision
		r.budgetBytes -= batch.loadedBytes / historyBytesPerCostByte
	}
	return nil
}

// appendChange skips a change that a later one supersedes. The entries of one revision are therefore no larger
// than its transaction.
func (r *updateBuilder) appendChange(change fileChange) error {
	r.budgetBytes -= changeCostBytes
	if r.cursor.NextPath != "" && change.path >= r.cursor.NextPath {
		return nil
	}
	modifyRevision, isKnown := r.modifyRevisions[change.path]
	if !isKnown {
		response, err := ReadFile(r.view, nil, &wire.GetFile{Path: change.path, MetadataOnly: true})
		if err != nil {
			return err
		}
		modifyRevision = response.GetFile().GetInfo().GetModifyRevision()
		r.modifyRevisions[change.path] = modifyRevision
		r.budgetBytes -= lookupCostBytes
	}
	if modifyRevision == 0 && change.isDeletion {
		r.appendEntry(&wire.FileEntry{Path: change.path})
	} else if modifyRevision == change.revision {
		entry, err := readFileEntry(r.view, change.path)
		r.appendEntry(entry)
		return err
	}
	return nil
}

// appendFiles advances r.cursor.NextPath.
func (r *updateBuilder) appendFiles() (err error) {
	upper := codec.GetPrefixEnd(codec.BuildPathKey(nil, codec.KindFileInfo, wire.GetChildPrefix(r.path)))
	iterator, err := newFileIterator(r.view, codec.BuildPathKey(nil, codec.KindFileInfo, r.cursor.NextPath), upper)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		r.cursor.NextPath = string(iterator.Key()[1:])
		if r.budgetBytes <= 0 {
			return nil
		}
		value, err := iterator.contents.Value()
		if err != nil {
			return err
		}
		record, err := decodeFileRecord(iterator.contents.Key(), value)
		if err != nil {
			return err
		}
		entry := &wire.FileEntry{
			Path: r.cursor.NextPath, Info: record.info.copyTo(new(wire.FileInfo)), Content: bytes.Clone(record.content),
		}
		if !record.hasMetadataChecksum { // ReadFile compares the file's two records instead.
			entry, err = readFileEntry(r.view, entry.Path)
			if err != nil {
				return err
			}
		}
		r.appendEntry(entry)
	}
	r.cursor.NextPath = ""
	return nil
}
