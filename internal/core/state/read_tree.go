package state

import (
	"bytes"
	"errors"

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

// readFiles answers GetFiles.
func readFiles(view kv.Reader, _ *header, request *wire.GetFiles) (*wire.Response, error) {
	list, contentBytes := new(wire.FileList), 0
	for index, path := range request.Paths {
		entry, err := readFileEntry(view, path)
		if err != nil {
			return nil, err
		}
		if contentBytes += len(entry.Content); contentBytes > wire.MaxGetFilesBytes {
			return wire.NewErrorResponse(wire.Code_TOO_LARGE, "the first %d of %d files have %d bytes; the limit of one read is %d, and a mirror has none",
				index+1, len(request.Paths), contentBytes, wire.MaxGetFilesBytes), nil
		}
		list.Files = append(list.Files, entry)
	}
	return &wire.Response{Result: &wire.Response_Files{Files: list}}, nil
}

func readFileEntry(view kv.Reader, path string) (*wire.FileEntry, error) {
	response, err := readFile(view, nil, &wire.GetFile{Path: path})
	return &wire.FileEntry{Path: path, Info: response.GetFile().GetInfo(), Content: response.GetFile().GetContent()}, err
}

// treeReader builds one update.
type treeReader struct {
	view        *sharedView
	path        string
	update      *wire.TreeUpdate
	cursor      *wire.TreeCursor
	budgetBytes int
	// modifyRevisions has the files that were looked up, with 0 for an absent one.
	modifyRevisions map[string]uint64
}

func (m *Machine) readTree(request *wire.ReadTree, caller *logwire.Caller) (_ *wire.Response, err error) {
	view, isContinued, err := m.pinnedViews.acquireView(m.store, m.acl.Load(), request, caller)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, view.release()) }()

	cursor := &wire.TreeCursor{Revision: request.Cursor.GetRevision(), NextPath: request.Cursor.GetNextPath()}
	r := treeReader{view: view, path: request.Path, update: &wire.TreeUpdate{Cursor: cursor}, cursor: cursor, budgetBytes: listingUpdateBudgetBytes}
	if request.Cursor.IsComplete() {
		r.budgetBytes = pointUpdateBudgetBytes
	}
	isRetained := request.Cursor != nil && cursor.Revision >= view.header.WatchHistory.CompactedRevision &&
		max(cursor.Revision, request.Cursor.TargetRevision) <= view.header.Revision
	if isRetained {
		err = r.appendChanges(&m.changes)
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
		if cursor.TargetRevision = view.header.Revision; !isContinued {
			m.pinnedViews.pinView(view)
		}
	} else if isContinued {
		err = m.pinnedViews.unpinView(view)
	}
	return &wire.Response{Revision: view.header.Revision, Result: &wire.Response_Tree{Tree: r.update}}, err
}

func (r *treeReader) appendEntry(entry *wire.FileEntry) {
	r.update.Files = append(r.update.Files, entry)
	r.budgetBytes -= entryCostBytes + len(entry.Path) + len(entry.Content)
}

// restartCopy makes the update the first of a new copy, which begins with the file at r.path.
func (r *treeReader) restartCopy() error {
	r.update.ClearsCopy, r.update.Files = true, nil
	r.cursor.Revision, r.cursor.NextPath = r.view.header.Revision, wire.GetChildPrefix(r.path)
	entry, err := readFileEntry(r.view, r.path)
	if entry.Info != nil {
		r.appendEntry(entry)
	}
	return err
}

// appendChanges advances r.cursor.Revision by whole revisions.
func (r *treeReader) appendChanges(index *changeIndex) error {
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
func (r *treeReader) appendChange(change fileChange) error {
	r.budgetBytes -= changeCostBytes
	if r.cursor.NextPath != "" && change.path >= r.cursor.NextPath {
		return nil
	}
	modifyRevision, isKnown := r.modifyRevisions[change.path]
	if !isKnown {
		response, err := readFile(r.view, nil, &wire.GetFile{Path: change.path, MetadataOnly: true})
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
func (r *treeReader) appendFiles() (err error) {
	upper := getPrefixEnd(buildPathKey(nil, kindFileInfo, wire.GetChildPrefix(r.path)))
	iterator, err := newFileIterator(r.view, buildPathKey(nil, kindFileInfo, r.cursor.NextPath), upper)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if r.cursor.NextPath = string(iterator.Key()[1:]); r.budgetBytes <= 0 {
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
		entry := &wire.FileEntry{Path: r.cursor.NextPath, Info: record.info.copyTo(new(wire.FileInfo)), Content: bytes.Clone(record.content)}
		if !record.hasMetadataChecksum { // readFile compares the file's two records instead.
			if entry, err = readFileEntry(r.view, entry.Path); err != nil {
				return err
			}
		}
		r.appendEntry(entry)
	}
	r.cursor.NextPath = ""
	return nil
}
