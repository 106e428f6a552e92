package files

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxGuardEventBytes bounds the work of one wire.FileGuard. It decides results, so it is part of the state format.
const MaxGuardEventBytes = 256 << 10

// CheckGuard returns an error unless the wire.FileGuard of request, if it has one, holds.
func (t *Table) CheckGuard(request *wire.Request, caller *logwire.Caller) *wire.Error {
	guard := request.GetFileGuard()
	if guard == nil || !t.tx.HasFormat5() {
		return nil
	}
	if err := cmp.Or(t.acl.GetPending().Require(caller, guard.Path, wire.PermissionRead),
		t.checkConditions(request.GetTransaction().GetConditions())); err != nil {
		return err
	}
	if guard.UnchangedAfterRevision != 0 {
		return t.checkUnchangedSubtree(guard)
	}
	if info := t.getFileInfo(guard.Path); info.size > 0 {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "file %q has %d bytes, expected 0", guard.Path, info.size)
	}
	return nil
}

func (t *Table) checkUnchangedSubtree(guard *wire.FileGuard) *wire.Error {
	events, isComplete := t.tx.ReadRecentEvents(guard.UnchangedAfterRevision, MaxGuardEventBytes)
	if !isComplete {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "revision %d is not among the recent ones",
			guard.UnchangedAfterRevision)
	}
	prefix := wire.GetChildPrefix(guard.Path)
	for event := range events.IterateEvents() {
		if event.Revision <= guard.UnchangedAfterRevision || event.IsLockEvent() {
			continue
		}
		isGuardedDeletion := guard.CoversDeletions && t.tx.HasFormat6() &&
			event.Type == wire.Event_FILE_DELETED && event.Cause == wire.Event_REQUESTED
		path := event.GetPath()
		if strings.HasPrefix(path, prefix) && (isGuardedDeletion || t.isPathGuarded(guard, path)) {
			return wire.NewError(wire.Code_FAILED_PRECONDITION, "file %q was changed at revision %d", path,
				event.Revision)
		}
	}
	return nil
}

func (t *Table) isPathGuarded(guard *wire.FileGuard, path string) bool {
	if _, isListed := slices.BinarySearch(guard.PathHashes,
		xxhash.Sum64String(path)); isListed != guard.InvertsPathHashes {
		return true
	}
	if !guard.CoversPermanentFiles {
		return len(guard.PathHashes) == 0
	}
	info := t.getFileInfo(path)
	return info.exists() && info.ephemeralSessionID == 0
}
