package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxGuardEventBytes bounds the work of one wire.FileGuard. It decides results, so it is part of the state format.
const maxGuardEventBytes = 256 << 10

func (m *Machine) checkFileGuard(request *wire.Request, caller *logwire.Caller) *wire.Error {
	guard := request.GetFileGuard()
	if guard == nil || !m.hasFormat5() {
		return nil
	}
	if err := cmp.Or(m.pendingACL.require(caller, guard.Path, wire.PermissionRead), m.checkConditions(request.GetTransaction().GetConditions())); err != nil {
		return err
	}
	if guard.UnchangedAfterRevision != 0 {
		return m.checkUnchangedSubtree(guard)
	}
	if info := m.getFileInfo(guard.Path); info.size > 0 {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "file %q has %d bytes, expected 0", guard.Path, info.size)
	}
	return nil
}

func (m *Machine) checkUnchangedSubtree(guard *wire.FileGuard) *wire.Error {
	events, isComplete := m.readRecentEvents(guard.UnchangedAfterRevision)
	if !isComplete {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "revision %d is not among the recent ones", guard.UnchangedAfterRevision)
	}
	prefix := wire.GetChildPrefix(guard.Path)
	for _, event := range events {
		if event.Revision <= guard.UnchangedAfterRevision || event.IsLockEvent() || !strings.HasPrefix(event.Path, prefix) {
			continue
		}
		if m.isPathGuarded(guard, event.Path) {
			return wire.NewError(wire.Code_FAILED_PRECONDITION, "file %q was changed at revision %d", event.Path, event.Revision)
		}
	}
	return nil
}

func (m *Machine) isPathGuarded(guard *wire.FileGuard, path string) bool {
	if _, isListed := slices.BinarySearch(guard.PathHashes, xxhash.Sum64String(path)); isListed != guard.InvertsPathHashes {
		return true
	}
	if !guard.CoversPermanentFiles {
		return len(guard.PathHashes) == 0
	}
	info := m.getFileInfo(path)
	return info.exists() && info.ephemeralSessionID == 0
}

// readRecentEvents returns the events after afterRevision, those of the current entry included, and possibly some earlier
// ones. They are incomplete if they exceed maxGuardEventBytes, were compacted, or if a cold start has skipped revisions.
func (m *Machine) readRecentEvents(afterRevision uint64) (events []*wire.Event, isComplete bool) {
	totalBytes := len(m.events.data)
	if afterRevision > m.header.Revision || afterRevision < m.header.WatchHistory.CompactedRevision {
		return nil, false
	}
	lower, upper := buildNumberKey(nil, kindWatchHistory, afterRevision+1), []byte{kindWatchHistory + 1}
	m.writes.recordError(scanRange(m.writes.batch, lower, upper, func(key, value []byte) (_ bool, err error) {
		totalBytes += len(key) + len(value)
		if totalBytes > maxGuardEventBytes {
			return false, nil
		}
		events, err = appendDecodedEvents(events, key, value)
		return true, err
	}))
	if totalBytes > maxGuardEventBytes {
		return nil, false
	}
	events, err := appendDecodedEvents(events, lower, append(appendNumbers(nil, uint64(m.events.count)), m.events.data...))
	m.writes.recordError(err)
	revision := afterRevision
	for _, event := range events {
		if event.Revision == revision+1 {
			revision++
		}
	}
	return events, revision == m.header.Revision
}
