package files

import (
	"cmp"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// SequencerCheck returns an error unless sequencer is a current grant of the lock at path.
type SequencerCheck func(path string, sequencer uint64) *wire.Error

// Table changes the files. It keeps none of them in memory.
type Table struct {
	tx             *txn.Txn
	acl            *access.RuleTable
	quotas         *access.QuotaTable
	sessions       *sessions.Table
	checkSequencer SequencerCheck
	recorder       ChangeRecorder
	change         Change
	// key and value are scratch space.
	key, value []byte
}

// NewTable returns a table that decides the fences of transactions with check.
func NewTable(
	tx *txn.Txn, acl *access.RuleTable, quotas *access.QuotaTable, sessions *sessions.Table, check SequencerCheck,
	recorder ChangeRecorder,
) *Table {
	return &Table{tx: tx, acl: acl, quotas: quotas, sessions: sessions, checkSequencer: check, recorder: recorder}
}

// getFileInfo falls back to the content record, which has the same metadata. With one corrupt or lost record, the entry
// thus has the same effects as on every replica.
func (t *Table) getFileInfo(path string) fileInfo {
	record, infoErr := t.readFileRecord(codec.KindFileInfo, path)
	if infoErr == nil && record.info.exists() {
		return record.info
	}
	record, contentErr := t.readFileRecord(codec.KindFileContent, path)
	t.tx.Corruption.Record(cmp.Or(infoErr, contentErr))
	t.key[0] = codec.KindFileInfo
	switch {
	case infoErr != nil:
		t.tx.Writes.RecordError(contentErr)
	case !record.info.exists():
		return fileInfo{}
	default:
		t.tx.Corruption.Record(newFileMismatchError(t.key, "its metadata record is absent"))
		if t.tx.Writes.MatchesDigest(codec.KindFileInfo) { // The deletion of the content record was lost.
			t.tx.Writes.BeginWrite().Delete(codec.BuildPathKey(nil, codec.KindFileContent, path))
			return fileInfo{}
		}
	}
	// The digest covers the intact record. A later write would otherwise subtract the hash of the corrupt one.
	if record.info.exists() {
		t.tx.Writes.BeginWrite().Set(t.key, record.metadata)
	} else {
		t.tx.Writes.BeginWrite().Delete(t.key)
	}
	return record.info
}

// readFileRecord leaves the key in t.key. The result is zero for an absent record or an error, and valid until the next
// lookup.
func (t *Table) readFileRecord(kind byte, path string) (fileRecord, error) {
	t.key = codec.BuildPathKey(t.key, kind, path)
	value, found, err := t.tx.Writes.TryGet(t.key)
	if !found || err != nil {
		return fileRecord{}, err
	}
	return decodeFileRecord(t.key, value)
}
