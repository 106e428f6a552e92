package state

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// fileInfo is the metadata of a file. The zero value stands for an absent file.
type fileInfo struct {
	size, checksum, createRevision, modifyRevision, ephemeralSessionID uint64
}

func (f fileInfo) exists() bool { return f.modifyRevision != 0 }

func (f fileInfo) appendTo(buffer []byte) []byte {
	return appendNumbers(buffer, f.size, f.checksum, f.createRevision, f.modifyRevision-f.createRevision, f.ephemeralSessionID)
}

func (f fileInfo) copyTo(info *wire.FileInfo) *wire.FileInfo {
	info.Size, info.Checksum, info.EphemeralSessionId = f.size, f.checksum, f.ephemeralSessionID
	info.CreateRevision, info.ModifyRevision = f.createRevision, f.modifyRevision
	return info
}

// decodeFileInfo decodes the start of a fileRecord.
func decodeFileInfo(value []byte) (info fileInfo, rest []byte, err error) {
	record := decoder{data: value}
	info.size, info.checksum, info.createRevision = record.readNumber(), record.readNumber(), record.readNumber()
	info.modifyRevision, info.ephemeralSessionID = info.createRevision+record.readNumber(), record.readNumber()
	return info, record.data, record.getError("file metadata")
}

func getChargedFileBytes(path string, size uint64) uint64 {
	return uint64(len(path)) + size + recordOverheadBytes
}

// getFileInfo falls back to the content record, which has the same metadata. With one damaged or lost record, the entry thus
// has the same effects as on every replica.
func (m *Machine) getFileInfo(path string) fileInfo {
	record, infoErr := m.readFileRecord(kindFileInfo, path)
	if infoErr == nil && record.info.exists() {
		return record.info
	}
	record, contentErr := m.readFileRecord(kindFileContent, path)
	m.RecordDamage(cmp.Or(infoErr, contentErr))
	m.key[0] = kindFileInfo
	switch {
	case infoErr != nil:
		m.writes.recordError(contentErr)
	case !record.info.exists():
		return fileInfo{}
	default:
		m.RecordDamage(newFileMismatchError(m.key, "its metadata record is absent"))
		if m.writes.matchesDigest(kindFileInfo) { // The deletion of the content record was lost.
			m.writes.beginWrite().Delete(buildPathKey(nil, kindFileContent, path))
			return fileInfo{}
		}
	}
	// The digest covers the intact record. A later write would otherwise subtract the hash of the damaged one.
	if record.info.exists() {
		m.writes.beginWrite().Set(m.key, record.metadata)
	} else {
		m.writes.beginWrite().Delete(m.key)
	}
	return record.info
}

// readFileRecord leaves the key in m.key. The result is zero for an absent record or an error, and valid until the next lookup.
func (m *Machine) readFileRecord(kind byte, path string) (fileRecord, error) {
	m.key = buildPathKey(m.key, kind, path)
	value, found, err := m.writes.tryGet(m.key)
	if !found || err != nil {
		return fileRecord{}, err
	}
	return decodeFileRecord(m.key, value)
}

func (m *Machine) executeTransaction(transaction *wire.Transaction, caller *logwire.Caller) *wire.Error {
	if err := m.checkConditions(transaction.Conditions); err != nil {
		return err
	}
	// The operations have distinct paths, so none changes what another replaces.
	replaced := make([]fileInfo, 0, 4)
	for _, operation := range transaction.Operations {
		replaced = append(replaced, m.getFileInfo(operation.Path))
	}
	if err := m.checkOperations(transaction.Operations, replaced, caller); err != nil {
		return err
	}
	results := m.reply.setTransaction(len(transaction.Operations))
	for index, operation := range transaction.Operations {
		var info fileInfo
		if operation.Kind == wire.FileOperation_PUT {
			info = m.putFile(operation, replaced[index])
		} else {
			m.deleteFile(operation.Path, replaced[index], wire.Event_REQUESTED)
		}
		info.copyTo(results[index])
	}
	return nil
}

// checkConditions checks the sequencers first: a writer that has lost its lock must learn that, and
// not retry after a revision mismatch that the new holder caused.
func (m *Machine) checkConditions(conditions []*wire.Condition) *wire.Error {
	for _, condition := range conditions {
		if condition.Kind == wire.Condition_SEQUENCER && !defect.IsEnabled(defect.SkipFencing) {
			if _, err := m.findGrant(condition.Path, condition.Value); err != nil {
				return err
			}
		}
	}
	for _, condition := range conditions {
		if condition.Kind == wire.Condition_SEQUENCER {
			continue
		}
		switch info := m.getFileInfo(condition.Path); {
		case condition.Kind == wire.Condition_ABSENT && info.exists():
			return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q exists, with modify revision %d", condition.Path, info.modifyRevision)
		case condition.Kind != wire.Condition_ABSENT && !info.exists():
			return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q does not exist", condition.Path)
		case condition.Kind == wire.Condition_MODIFY_REVISION && info.modifyRevision != condition.Value:
			return wire.NewError(wire.Code_REVISION_MISMATCH, "file %q has modify revision %d, expected %d",
				condition.Path, info.modifyRevision, condition.Value)
		}
	}
	return nil
}

func (m *Machine) checkOperations(operations []*wire.FileOperation, replaced []fileInfo, caller *logwire.Caller) *wire.Error {
	var addedBytes, freedBytes uint64
	for index, operation := range operations {
		if replaced[index].exists() {
			freedBytes += getChargedFileBytes(operation.Path, replaced[index].size)
		} else if operation.Kind == wire.FileOperation_DELETE {
			return newFileNotFoundError(operation.Path)
		}
		if operation.Kind == wire.FileOperation_PUT {
			addedBytes += getChargedFileBytes(operation.Path, uint64(len(operation.Content)))
		}
		if operation.EphemeralSessionId != 0 {
			if err := m.checkEphemeralOwner(operation, operations, replaced, caller); err != nil {
				return err
			}
		}
	}
	if err := m.checkPathQuotas(operations, replaced); err != nil {
		return err
	}
	if addedBytes <= freedBytes {
		return nil
	}
	return m.checkStorageQuota(addedBytes - freedBytes)
}

func (m *Machine) checkEphemeralOwner(put *wire.FileOperation, operations []*wire.FileOperation, replaced []fileInfo, caller *logwire.Caller) *wire.Error {
	id := put.EphemeralSessionId
	_, owner, err := m.authenticateSession(id, caller, cmp.Or(newSecretDigest(put.EphemeralSessionSecret), m.secret))
	if err != nil {
		return err
	}
	fileCount := uint64(owner.ephemeralFileCount)
	for index, operation := range operations {
		fileCount += encodeBool(operation.EphemeralSessionId == id) - encodeBool(replaced[index].ephemeralSessionID == id)
	}
	return checkQuota("the limit of ephemeral files per session", fileCount, uint64(m.bounds.maxEphemeralFilesPerSession))
}

func newFileNotFoundError(path string) *wire.Error {
	return wire.NewError(wire.Code_NOT_FOUND, "file %q does not exist", path)
}

func (m *Machine) putFile(operation *wire.FileOperation, replaced fileInfo) fileInfo {
	path := operation.Path
	info := fileInfo{
		size: uint64(len(operation.Content)), checksum: xxhash.Sum64(operation.Content),
		ephemeralSessionID: operation.EphemeralSessionId,
	}
	if replaced.exists() {
		info.modifyRevision = m.emitFileEvent(wire.Event_FILE_MODIFIED, path, wire.Event_REQUESTED)
		info.createRevision = replaced.createRevision
		m.header.StoredBytes -= getChargedFileBytes(path, replaced.size)
	} else {
		info.modifyRevision = m.emitFileEvent(wire.Event_FILE_CREATED, path, wire.Event_REQUESTED)
		info.createRevision = info.modifyRevision
		m.header.FileCount++
	}
	m.header.StoredBytes += getChargedFileBytes(path, info.size)
	m.chargePathQuotas(path, replaced, info)

	m.key, m.value = buildPathKey(m.key, kindFileInfo, path), info.appendTo(m.value[:0])
	m.appendRecordChecksum()
	m.writes.set(m.key, m.value)
	m.key[0], m.value = kindFileContent, append(m.value, operation.Content...)
	m.writes.replaceWithPayload(m.key, m.value, len(m.value)-len(operation.Content), absentRecord)
	m.changeEphemeralOwner(path, replaced.ephemeralSessionID, info.ephemeralSessionID)
	return info
}

func (m *Machine) deleteFile(path string, info fileInfo, cause wire.Event_Cause) {
	m.emitFileEvent(wire.Event_FILE_DELETED, path, cause)
	m.header.StoredBytes -= getChargedFileBytes(path, info.size)
	m.header.FileCount--
	m.chargePathQuotas(path, info, fileInfo{})
	m.key = buildPathKey(m.key, kindFileInfo, path)
	m.writes.delete(m.key)
	m.key[0] = kindFileContent
	m.writes.remove(m.key, absentRecord)
	m.changeEphemeralOwner(path, info.ephemeralSessionID, 0)
}

// changeEphemeralOwner moves a file between sessions. ID 0 stands for no session.
func (m *Machine) changeEphemeralOwner(path string, oldID, newID uint64) {
	if oldID == newID || defect.IsEnabled(defect.SkipEphemeralTransfer) && oldID != 0 && newID != 0 {
		return
	}
	if _, owner := m.sessions.find(oldID); owner != nil {
		m.key = buildEphemeralFileKey(m.key, oldID, path)
		m.writes.remove(m.key, hashRecord(m.key, nil))
		owner.ephemeralFileCount--
		m.writeSessionLease(owner)
	}
	if _, owner := m.sessions.find(newID); owner != nil {
		m.key = buildEphemeralFileKey(m.key, newID, path)
		m.writes.replace(m.key, nil, absentRecord)
		owner.ephemeralFileCount++
		m.writeSessionLease(owner)
	}
}
