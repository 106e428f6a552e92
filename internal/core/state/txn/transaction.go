package txn

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Txn is the context in which the tables execute an entry. One value serves all entries of a machine.
type Txn struct {
	// Header has the scalars of the state, such as the lease clock. Reads may use it between two entries.
	Header Header
	Bounds Bounds
	Writes WriteBuffer
	Work   WorkCounter
	// Reply is the response to the current command, and secret is its session secret.
	Reply  Reply
	Secret SecretDigest
	// TimeUnixUs and DiskPressure are those of the current entry.
	TimeUnixUs   int64
	DiskPressure logwire.DiskPressure
	// Corruption is safe for concurrent use.
	Corruption CorruptionLog

	store    kv.Store
	metadata []byte
	events   eventBuffer
	// key and value are scratch space.
	key, value []byte
}

// Open reads the header and the digest of store. In format 2, it derives the digest from the records.
func Open(store kv.Store) (*Txn, error) {
	stored, err := ReadRoot(store)
	if err == nil && stored.Header.Format < DigestFormatVersion {
		stored.digest, err = ComputeRecordDigest(store, &stored.Header)
	}
	if err != nil {
		return nil, err
	}
	t := &Txn{store: store, Header: stored.Header, metadata: stored.Metadata, Bounds: DefaultBounds}
	t.Writes.initialize()
	t.Writes.digest = stored.digest
	return t, nil
}

// ScanKind calls visit for every stored record of kind, and compares the records with the digest. The tables use it
// to load their memory, also concurrently.
func (t *Txn) ScanKind(kind byte, visit func(key, value []byte, hash codec.RecordHash) error) error {
	var sum codec.RecordHash
	err := codec.ScanPrefix(t.store, []byte{kind}, func(key, value []byte) error {
		hash := codec.HashRecord(key, value)
		sum += hash
		return visit(key, value, hash)
	})
	if mismatch := t.Writes.digest.sums.checkSum(kind, sum); mismatch != nil {
		t.Corruption.loaded.Store(new(fmt.Errorf("%w: %w", ErrLoadedCorruption, mismatch)))
	}
	return err
}

// BeginEntry opens a batch for the entry at index. Unless metadata is nil, it replaces Position.Metadata.
func (t *Txn) BeginEntry(index, term uint64, metadata []byte) {
	t.Writes.batch = t.store.NewBatch()
	t.Header.Index, t.Header.Term = index, term
	if metadata != nil {
		t.metadata = bytes.Clone(metadata)
	}
}

// BeginCommand starts the reply, the revision and the step of work of request.
func (t *Txn) BeginCommand(request *wire.Request) {
	t.Reply.Reset()
	t.CloseRevision()
	t.BeginCommandStep()
	t.Secret = NewSecretDigest(request.GetSessionSecret())
}

// EndEntry adds the writes of the entry to the checksum, and returns their first error.
func (t *Txn) EndEntry() error {
	t.Header.updateChecksum(t.Writes.takeEffectHash())
	return t.Writes.err
}

// PrepareCommit follows EndEntry. It adds the header and the digest to the entry's batch, and returns that.
func (t *Txn) PrepareCommit() kv.Batch {
	t.value = writeRoot(t.Writes.BeginWrite(), t.value, &t.Header, t.metadata, &t.Writes.digest)
	return t.Writes.batch
}

// GetPosition describes the state after the last entry.
func (t *Txn) GetPosition() Position { return t.Header.GetPosition(t.metadata) }

// AppendRecordChecksum appends a checksum of key and value to value, except in format 2.
func (t *Txn) AppendRecordChecksum(key, value []byte) []byte {
	if !t.HasFormat3() {
		return value
	}
	return binary.BigEndian.AppendUint32(value, codec.ComputeRecordChecksum(key, value))
}
