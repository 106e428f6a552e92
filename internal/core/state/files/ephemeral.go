package files

import (
	"cmp"
	"fmt"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func (t *Table) checkEphemeralOwner(
	put *wire.FileOperation, operations []*wire.FileOperation, replaced []fileInfo, caller *logwire.Caller,
) *wire.Error {
	id := put.EphemeralSessionId
	_, owner, err := t.sessions.Authenticate(id, caller,
		cmp.Or(txn.NewSecretDigest(put.EphemeralSessionSecret), t.tx.Secret))
	if err != nil {
		return err
	}
	fileCount := uint64(owner.EphemeralFileCount)
	for index, operation := range operations {
		fileCount += codec.EncodeBool(
			operation.EphemeralSessionId == id) - codec.EncodeBool(replaced[index].ephemeralSessionID == id)
	}
	return txn.CheckQuota("the limit of ephemeral files per session", fileCount,
		uint64(t.tx.Bounds.MaxEphemeralFilesPerSession))
}

// changeEphemeralOwner moves a file between sessions. ID 0 stands for no session.
func (t *Table) changeEphemeralOwner(path string, oldID, newID uint64) {
	if oldID == newID || defect.IsEnabled(defect.SkipEphemeralTransfer) && oldID != 0 && newID != 0 {
		return
	}
	if _, owner := t.sessions.Find(oldID); owner != nil {
		t.key = buildEphemeralFileKey(t.key, oldID, path)
		t.tx.Writes.Remove(t.key, codec.HashRecord(t.key, nil))
		t.sessions.ChangeEphemeralFileCount(owner, -1)
	}
	if _, owner := t.sessions.Find(newID); owner != nil {
		t.key = buildEphemeralFileKey(t.key, newID, path)
		t.tx.Writes.Replace(t.key, nil, codec.AbsentRecord)
		t.sessions.ChangeEphemeralFileCount(owner, 1)
	}
}

func buildEphemeralFileKey(buffer []byte, sessionID uint64, path string) []byte {
	return append(codec.BuildNumberKey(buffer, codec.KindEphemeralFile, sessionID), path...)
}

// ReadVerifiedEphemeralPaths returns one page of paths. It compares each with the owner of its file, and the number of
// all with the session's record.
func ReadVerifiedEphemeralPaths(view kv.Reader, sessionID uint64) (paths []string, err error) {
	fileCount, err := sessions.ReadEphemeralFileCount(view, sessionID)
	if err != nil {
		return nil, err
	}
	prefix, keyCount, hasOtherFile := buildEphemeralFileKey(nil, sessionID, ""), 0, false
	err = codec.ScanPrefix(view, prefix, func(key, _ []byte) error {
		keyCount++
		if keyCount > wire.MaxPageSize {
			return nil
		}
		paths = append(paths, string(key[len(prefix):]))
		value, err := codec.ReadValue(view, codec.BuildPathKey(nil, codec.KindFileInfo, key[len(prefix):]))
		info, _, _ := decodeFileInfo(value) // An absent or truncated record has no owner.
		hasOtherFile = hasOtherFile || info.ephemeralSessionID != sessionID
		return err
	})
	if err == nil && (hasOtherFile || keyCount != fileCount) {
		err = fmt.Errorf("%w: the records of the ephemeral files of session %d differ", kv.ErrInconsistent, sessionID)
	}
	return paths, err
}

// DeleteEphemeralFiles deletes the files of an ended session until the current step is over. owner has no file below
// firstPath. The result is the firstPath of the next call.
func (t *Table) DeleteEphemeralFiles(owner *sessions.Session, firstPath string) (nextPath string) {
	if owner.EphemeralFileCount == 0 {
		return firstPath
	}
	prefix, isStepOver := buildEphemeralFileKey(nil, owner.ID, ""), false
	lower, nextPath := buildEphemeralFileKey(nil, owner.ID, firstPath), firstPath
	t.tx.Writes.RecordError(kv.ScanRange(t.tx.Writes.GetReader(), lower, codec.GetPrefixEnd(prefix),
		func(key, _ []byte) (bool, error) {
			path := string(key[len(prefix):])
			if info := t.getFileInfo(path); info.ephemeralSessionID == owner.ID {
				t.deleteFile(path, info, owner.GetEndCause(), "")
				t.tx.Work.AddChange(len(path))
				nextPath, isStepOver = path, t.tx.Work.IsStepOver()
			}
			return !isStepOver && owner.EphemeralFileCount > 0, nil
		}))
	if !isStepOver {
		// A corrupt record, which the scrub reports, must not keep the session's locks from being freed.
		owner.EphemeralFileCount = 0
	}
	return nextPath
}
