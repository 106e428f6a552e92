package files

import (
	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ExecuteTransaction performs all operations of transaction, or returns an error and performs none.
func (t *Table) ExecuteTransaction(transaction *wire.Transaction, caller *logwire.Caller) *wire.Error {
	if err := t.checkConditions(transaction.Conditions); err != nil {
		return err
	}
	// The operations have distinct paths, so none changes what another replaces.
	replaced := make([]fileInfo, 0, 4)
	for _, operation := range transaction.Operations {
		replaced = append(replaced, t.getFileInfo(operation.Path))
	}
	if err := t.checkOperations(transaction.Operations, replaced, caller); err != nil {
		return err
	}
	results := t.tx.Reply.SetTransaction(len(transaction.Operations))
	for index, operation := range transaction.Operations {
		var info fileInfo
		if operation.Kind == wire.FileOperation_PUT {
			info = t.putFile(operation, replaced[index], caller.GetPrincipal())
		} else {
			t.deleteFile(operation.Path, replaced[index], wire.Event_REQUESTED, caller.GetPrincipal())
		}
		info.copyTo(results[index])
	}
	return nil
}

// checkConditions checks the sequencers first: a writer that has lost its lock must learn that, and
// not retry after a revision mismatch that the new holder caused.
func (t *Table) checkConditions(conditions []*wire.Condition) *wire.Error {
	for _, condition := range conditions {
		if condition.Kind == wire.Condition_SEQUENCER && !defect.IsEnabled(defect.SkipFencing) {
			if err := t.checkSequencer(condition.Path, condition.Value); err != nil {
				return err
			}
		}
	}
	for _, condition := range conditions {
		if condition.Kind == wire.Condition_SEQUENCER {
			continue
		}
		switch info := t.getFileInfo(condition.Path); {
		case condition.Kind == wire.Condition_ABSENT && info.exists():
			return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q exists, with modify revision %d", condition.Path,
				info.modifyRevision)
		case condition.Kind != wire.Condition_ABSENT && !info.exists():
			return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q does not exist", condition.Path)
		case condition.Kind == wire.Condition_MODIFY_REVISION && info.modifyRevision != condition.Value:
			return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q has modify revision %d, expected %d",
				condition.Path, info.modifyRevision, condition.Value)
		}
	}
	return nil
}

func (t *Table) checkOperations(
	operations []*wire.FileOperation, replaced []fileInfo, caller *logwire.Caller,
) *wire.Error {
	var addedBytes, freedBytes uint64
	for index, operation := range operations {
		if replaced[index].exists() {
			freedBytes += GetChargedBytes(operation.Path, replaced[index].size)
		} else if operation.Kind == wire.FileOperation_DELETE {
			return newFileNotFoundError(operation.Path)
		}
		if operation.Kind == wire.FileOperation_PUT {
			addedBytes += GetChargedBytes(operation.Path, uint64(len(operation.Content)))
		}
		if operation.EphemeralSessionId != 0 {
			if err := t.checkEphemeralOwner(operation, operations, replaced, caller); err != nil {
				return err
			}
		}
	}
	if err := t.checkPathQuotas(operations, replaced); err != nil {
		return err
	}
	if addedBytes <= freedBytes {
		return nil
	}
	return t.tx.CheckStorageQuota(addedBytes - freedBytes)
}

func newFileNotFoundError(path string) *wire.Error {
	return wire.NewError(wire.Code_NOT_FOUND, "file %q does not exist", path)
}

func (t *Table) putFile(operation *wire.FileOperation, replaced fileInfo, principal string) fileInfo {
	path := operation.Path
	info := fileInfo{
		size: uint64(len(operation.Content)), checksum: xxhash.Sum64(operation.Content),
		ephemeralSessionID: operation.EphemeralSessionId,
	}
	if replaced.exists() {
		info.modifyRevision = t.tx.EmitFileEvent(wire.Event_FILE_MODIFIED, path, wire.Event_REQUESTED)
		info.createRevision = replaced.createRevision
		t.tx.Header.StoredBytes -= GetChargedBytes(path, replaced.size)
	} else {
		info.modifyRevision = t.tx.EmitFileEvent(wire.Event_FILE_CREATED, path, wire.Event_REQUESTED)
		info.createRevision = info.modifyRevision
		t.tx.Header.FileCount++
	}
	t.tx.Header.StoredBytes += GetChargedBytes(path, info.size)
	t.chargePathQuotas(path, replaced, info)

	t.key, t.value = codec.BuildPathKey(t.key, codec.KindFileInfo, path), info.appendTo(t.value[:0])
	t.value = t.tx.AppendRecordChecksum(t.key, t.value)
	t.tx.Writes.Set(t.key, t.value)
	t.recordChange(path, principal, replaced, info)
	t.key[0], t.value = codec.KindFileContent, append(t.value, operation.Content...)
	t.tx.Writes.ReplaceWithPayload(t.key, t.value, len(t.value)-len(operation.Content), codec.AbsentRecord)
	t.changeEphemeralOwner(path, replaced.ephemeralSessionID, info.ephemeralSessionID)
	return info
}

func (t *Table) deleteFile(path string, info fileInfo, cause wire.Event_Cause, principal string) {
	t.tx.EmitFileEvent(wire.Event_FILE_DELETED, path, cause)
	t.tx.Header.StoredBytes -= GetChargedBytes(path, info.size)
	t.tx.Header.FileCount--
	t.chargePathQuotas(path, info, fileInfo{})
	t.key = codec.BuildPathKey(t.key, codec.KindFileInfo, path)
	t.tx.Writes.Delete(t.key)
	t.recordChange(path, principal, info, fileInfo{})
	t.key[0] = codec.KindFileContent
	t.tx.Writes.Remove(t.key, codec.AbsentRecord)
	t.changeEphemeralOwner(path, info.ephemeralSessionID, 0)
}
