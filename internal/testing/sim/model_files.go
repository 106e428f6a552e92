package sim

import (
	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (m *model) executeTransaction(c *command, transaction *wire.Transaction) *wire.Response {
	if rejection := m.checkConditions(transaction.Conditions); rejection != nil {
		return rejection
	}
	for _, write := range transaction.Operations {
		if write.Kind == wire.FileOperation_DELETE && m.files[write.Path] == nil {
			return newRejection(wire.Code_NOT_FOUND)
		}
		if write.EphemeralSessionId != 0 {
			if rejection := m.checkSessionUse(write.EphemeralSessionId, c.operation); rejection != nil {
				return rejection
			}
		}
	}
	result, revision := &wire.TransactionResult{}, m.revision+1
	for _, write := range transaction.Operations {
		result.Files = append(result.Files, m.writeFile(c, write, revision))
	}
	return &wire.Response{Result: &wire.Response_Transaction{Transaction: result}}
}

// checkConditions returns nil if all conditions hold.
func (m *model) checkConditions(conditions []*wire.Condition) (rejection *wire.Response) {
	for _, condition := range conditions {
		file, isSatisfied := m.files[condition.Path], true
		switch condition.Kind {
		case wire.Condition_SEQUENCER:
			if !m.isCurrentGrant(condition.Path, condition.Value) {
				return newRejection(wire.Code_STALE_SEQUENCER)
			}
		case wire.Condition_MODIFY_REVISION:
			isSatisfied = file.GetInfo().GetModifyRevision() == condition.Value
		default:
			isSatisfied = (file != nil) == (condition.Kind == wire.Condition_EXISTS)
		}
		if !isSatisfied {
			rejection = newRejection(wire.Code_REVISION_MISMATCH)
		}
	}
	return rejection
}

func (m *model) writeFile(c *command, write *wire.FileOperation, revision uint64) *wire.FileInfo {
	event, info := &wire.Event{Type: wire.Event_FILE_DELETED, Path: write.Path, Revision: revision}, &wire.FileInfo{}
	replaced := m.files[write.Path]
	delete(m.files, write.Path)
	if write.Kind == wire.FileOperation_PUT {
		event.Type, info = wire.Event_FILE_CREATED, &wire.FileInfo{
			Size: uint64(len(write.Content)), Checksum: xxhash.Sum64(write.Content),
			CreateRevision: revision, ModifyRevision: revision, EphemeralSessionId: write.EphemeralSessionId,
		}
		if replaced != nil {
			event.Type, info.CreateRevision = wire.Event_FILE_MODIFIED, replaced.Info.CreateRevision
		}
		m.files[write.Path] = &wire.File{Info: info, Content: write.Content}
	}
	if _, hasEnded := m.endCauseBySession[replaced.GetInfo().GetEphemeralSessionId()]; hasEnded {
		m.simulation.countState("replaced a file of an ended session")
	}
	m.expectEvent(c, event)
	return info
}

// listEphemeralFiles returns the paths in order.
func (ms *modelState) listEphemeralFiles(sessionID uint64) (paths []string) {
	for _, path := range listSortedKeys(ms.files) {
		if ms.files[path].Info.EphemeralSessionId == sessionID {
			paths = append(paths, path)
		}
	}
	return paths
}
