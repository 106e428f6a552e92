package filehistory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// maxChainLength bounds the lookups that follow a file's versions backward before a read searches the segments.
const maxChainLength = 16

// reader answers one request from one view.
type reader struct {
	table     *Table
	view      kv.Reader
	header    *txn.Header
	rules     *access.Rules
	caller    *logwire.Caller
	nowUnixUs int64
	coverage  coverage
	// revision is that of the response.
	revision uint64
	key      []byte
}

// Read answers a request for which IsHistoryRead is true, and which the current rules permit. h is the header of view.
// nowUnixUs is the wall clock, or 0 if that is unknown.
func (t *Table) Read(
	view kv.Reader, h *txn.Header, request *wire.Request, caller *logwire.Caller, nowUnixUs int64,
) (*wire.Response, error) {
	if h.Format < wire.StateFormat6 {
		return &wire.Response{Error: wire.NewStateFormatError(wire.Code_UNAVAILABLE, wire.StateFormat6)}, nil
	}
	r := reader{
		table: t, view: view, header: h, rules: t.acl.GetCurrent(), caller: caller, revision: h.Revision,
		nowUnixUs: max(nowUnixUs, h.FileHistory.TimeUnixUs),
	}
	response, err := r.answer(request)
	if refused, isRefusal := errors.AsType[refusal](err); isRefusal {
		return &wire.Response{Error: refused.reply, Revision: h.Revision}, nil
	}
	if err != nil {
		return nil, err
	}
	response.Revision = r.revision
	return response, nil
}

func (r *reader) answer(request *wire.Request) (*wire.Response, error) {
	switch operation := request.Operation.(type) {
	case *wire.Request_GetFile:
		return r.getFile(operation.GetFile)
	case *wire.Request_GetFiles:
		return r.getFiles(operation.GetFiles)
	case *wire.Request_ListDirectory:
		return r.listDirectory(operation.ListDirectory)
	case *wire.Request_ListVersions:
		return r.listVersions(operation.ListVersions)
	case *wire.Request_ListChanges:
		return r.listChanges(operation.ListChanges)
	case *wire.Request_ListAdministrativeChanges:
		return r.listAdministrativeChanges(operation.ListAdministrativeChanges)
	default:
		list := &wire.HistoryRetentionList{Retentions: r.table.ListRetentions(r.rules, r.caller)}
		return &wire.Response{Result: &wire.Response_HistoryRetentions{HistoryRetentions: list}}, nil
	}
}

// selectPoint sets r.coverage and r.revision.
func (r *reader) selectPoint(point *wire.Point, selections ...selection) (err error) {
	r.coverage = r.table.findCoverage(selections...)
	r.revision, err = r.resolvePoint(point)
	return err
}

// pastFile is a file at one revision.
type pastFile struct {
	files.Version
	// endRevision is that of the change which replaced it, in the segment with segmentID. It is 0 for a current file.
	endRevision, segmentID uint64
}

// mayRead reports whether the caller, who may read the current file at path, may read file.
func (r *reader) mayRead(path string, file pastFile) bool {
	return !file.Exists() || file.endRevision == 0 || r.rules.IsPermitted(r.caller, path, wire.PermissionAdmin) ||
		r.table.hadReadPermission(r.caller.Principal, path, file.ModifyRevision, file.endRevision) ||
		defect.IsEnabled(defect.RevealEarlierVersion)
}

// checkFile follows the search for path at revision. Its denial names only requestedPath, since a name can be secret.
func (r *reader) checkFile(path string, file pastFile, revision uint64, requestedPath string) error {
	if file.ModifyRevision > revision {
		return fmt.Errorf("%w: the file history lacks a change at revision %d", kv.ErrCorrupt, file.ModifyRevision)
	}
	if r.mayRead(path, file) {
		return nil
	}
	return refusal{wire.NewError(wire.Code_PERMISSION_DENIED,
		"principal %q has no admin permission, and had no read permission while a version in %q at revision %d "+
			"was current",
		r.caller.Principal, requestedPath, revision)}
}

// readCurrentFile returns the zero Version for an ephemeral file.
func (r *reader) readCurrentFile(path string, needsContent bool) (files.Version, []byte, error) {
	response, err := files.ReadFile(r.view, nil, &wire.GetFile{Path: path, MetadataOnly: !needsContent})
	return files.NewVersion(response.GetFile().GetInfo()), response.GetFile().GetContent(), err
}

// readFile returns the file at path and revision.
func (r *reader) readFile(path string, revision uint64, needsContent bool) (pastFile, []byte, error) {
	current, content, err := r.readCurrentFile(path, needsContent)
	if err != nil || current.Exists() && current.ModifyRevision <= revision {
		return pastFile{Version: current}, content, err
	}
	contentRevision := revision * codec.EncodeBool(needsContent)
	file, content, isFound, err := r.followChanges(path, current, revision, contentRevision)
	if err == nil && !isFound {
		file, err = r.findReplacedFile(path, revision, current)
		if err == nil && needsContent && file.Exists() && file.endRevision != 0 {
			_, content, err = r.lookUpChange(file.segmentID, path, file.endRevision, file.ModifyRevision)
		}
	}
	if err == nil {
		err = r.checkFile(path, file, revision, path)
	}
	if err == nil && needsContent && uint64(len(content)) != file.Size {
		err = r.refusePoint(wire.Code_HISTORY_COMPACTED,
			"the content of %q at revision %d was damaged before it was replaced", path, revision)
	}
	return file, content, err
}

// followChanges looks up the changes of path backward from current. It gives up unless a few lookups reach revision.
func (r *reader) followChanges(
	path string, current files.Version, revision, maxContentRevision uint64,
) (file pastFile, content []byte, isFound bool, err error) {
	file = pastFile{Version: current, endRevision: openRevision}
	for range maxChainLength {
		changeRevision := file.ModifyRevision
		if !file.Exists() {
			changeRevision, err = r.findLastDeletion(path, revision, file.endRevision)
			if err != nil || changeRevision <= revision || changeRevision >= file.endRevision {
				return pastFile{}, nil, changeRevision <= revision, err
			}
		}
		// The changes of a file that changes often would not reach revision.
		if (changeRevision-revision)/(4*maxChainLength) > file.endRevision-changeRevision {
			break
		}
		file, content, err = r.findChange(path, changeRevision, maxContentRevision)
		if err != nil || file.endRevision == 0 || file.Exists() && file.ModifyRevision <= revision {
			return file, content, file.Exists(), err
		}
	}
	return pastFile{}, nil, false, nil
}

// findLastDeletion returns the last deletion of path in the segments that overlap (afterRevision, beforeRevision).
func (r *reader) findLastDeletion(path string, afterRevision, beforeRevision uint64) (last uint64, err error) {
	visitValue := func(value []byte) error {
		revision, err := decodeSealedRevision(r.key, value)
		last = max(last, revision)
		return err
	}
	for _, s := range slices.Backward(r.coverage.segments) {
		if err == nil && s.last.revision > max(afterRevision, last) && s.first.revision < beforeRevision {
			r.key = buildLastDeletionKey(r.key, s.id, path)
			_, err = r.view.Get(r.key, visitValue)
		}
	}
	return last, err
}

// findChange returns what the change of path at revision has replaced, or zero if no segment has that change.
func (r *reader) findChange(path string, revision, maxContentRevision uint64) (pastFile, []byte, error) {
	for _, s := range r.coverage.segments {
		if s.first.revision <= revision && revision <= s.last.revision {
			c, content, err := r.lookUpChange(s.id, path, revision, maxContentRevision)
			if err != nil || c.at.revision != 0 {
				return pastFile{c.previous, revision, s.id}, content, err
			}
		}
	}
	return pastFile{}, nil, nil
}

// lookUpChange returns a zero change if the segment has none of path at revision. It returns the replaced content only
// if that was written up to maxContentRevision.
func (r *reader) lookUpChange(
	segmentID uint64, path string, revision, maxContentRevision uint64,
) (c change, content []byte, err error) {
	r.key = buildChangeKey(r.key, segmentID, path, revision)
	_, err = r.view.Get(r.key, func(value []byte) (err error) {
		c, value, err = decodeChange(r.key, value)
		if err == nil && c.previous.ModifyRevision <= maxContentRevision {
			content, err = bytes.Clone(value), c.verifyContent(r.key, value)
		}
		return err
	})
	return c, content, err
}

// findReplacedFile returns what the first change of path after revision has replaced, or else current.
func (r *reader) findReplacedFile(path string, revision uint64, current files.Version) (pastFile, error) {
	file := pastFile{Version: current}
	for _, s := range r.coverage.segments {
		maxRevision := cmp.Or(file.endRevision, current.ModifyRevision, openRevision)
		if s.last.revision <= revision || s.first.revision > maxRevision {
			continue
		}
		iterator, err := r.view.NewIterator(buildChangeKey(nil, s.id, path, revision+1),
			buildChangeKey(nil, s.id, path, cmp.Or(file.endRevision, openRevision)))
		if err != nil {
			return file, err
		}
		if iterator.First() {
			var c change
			c, err = readChangeFields(iterator)
			file = pastFile{c.previous, c.at.revision, s.id}
		}
		if err := errors.Join(err, iterator.Close()); err != nil {
			return file, err
		}
	}
	return file, nil
}

func (r *reader) getFile(request *wire.GetFile) (*wire.Response, error) {
	if err := r.selectPoint(request.At, selection{path: request.Path, hasFile: true}); err != nil {
		return nil, err
	}
	file, content, err := r.readFile(request.Path, r.revision, !request.MetadataOnly)
	if !file.Exists() {
		return wire.NewErrorResponse(wire.Code_NOT_FOUND, "file %q did not exist at revision %d", request.Path,
			r.revision), err
	}
	result := &wire.File{Info: file.BuildInfo(), NotModified: file.ModifyRevision == request.CachedRevision}
	if !result.NotModified {
		result.Content = content
	}
	return &wire.Response{Result: &wire.Response_File{File: result}}, err
}

func (r *reader) getFiles(request *wire.GetFiles) (*wire.Response, error) {
	selections := make([]selection, len(request.Paths))
	for index, path := range request.Paths {
		selections[index] = selection{path: path, hasFile: true}
	}
	if err := r.selectPoint(request.At, selections...); err != nil {
		return nil, err
	}
	return files.CollectFiles(request.Paths, func(path string) (*wire.FileEntry, error) {
		file, content, err := r.readFile(path, r.revision, true)
		return &wire.FileEntry{Path: path, Info: file.BuildInfo(), Content: content}, err
	})
}
