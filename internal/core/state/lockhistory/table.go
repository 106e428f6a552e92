package lockhistory

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Table holds the events that are in the journal and in no block yet.
type Table struct {
	tx    *txn.Txn
	tails tails
	// journal describes the records from LockJournal.Head on.
	journal []journalRecord
	// pending has the events of the current entry, whose slices point into pendingText.
	pending     []pendingEvent
	pendingText []byte

	// The remaining fields are scratch space.
	key, value    []byte
	journalEvents eventRun
	trimmer       trimmer
}

type pendingEvent struct {
	Event
	bucket uint64
}

// tails holds the events of each bucket since its last turn. Its slices are indexed by bucket, and are separate so that
// the garbage collector scans only data.
type tails struct {
	encoders []encoder
	data     [][]byte
	// isIncomplete says that a corrupt record may have held further events.
	isIncomplete []bool
}

func newTails(bucketCount uint64) tails {
	return tails{make([]encoder, bucketCount), make([][]byte, bucketCount), make([]bool, bucketCount)}
}

func (t *tails) appendEvent(bucket uint64, event *Event) {
	t.data[bucket] = t.encoders[bucket].appendEvent(t.data[bucket], event)
}

// prefetch loads what appendEvent needs into the CPU's cache.
func (t *tails) prefetch(bucket uint64) {
	cpucache.PrefetchAll(&t.encoders[bucket])
	unused := t.data[bucket][len(t.data[bucket]):]
	cpucache.PrefetchBytes(unused[:min(cap(unused), cpucache.LineBytes/2)])
}

// maxRetainedTailBytes bounds the buffer that an empty tail keeps, which a busy lock may have enlarged.
const maxRetainedTailBytes = 8 << 10

func (t *tails) reset(bucket uint64) {
	t.encoders[bucket], t.data[bucket], t.isIncomplete[bucket] = encoder{}, t.data[bucket][:0], false
	if cap(t.data[bucket]) > maxRetainedTailBytes {
		t.data[bucket] = nil
	}
}

// NewTable returns an empty table.
func NewTable(tx *txn.Txn) *Table {
	return &Table{tx: tx, trimmer: trimmer{lockIndexByPath: map[string]uint32{}}}
}

// selectBucket has a seed that clients do not know, so that none can choose paths that fill one bucket.
func selectBucket(journal *txn.LockJournal, path []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(journal.HashSeed)
	_, _ = digest.Write(path)
	return digest.Sum64() % journal.BucketCount
}

// Append records event, which is part of the current entry.
func (t *Table) Append(event *Event) {
	h := &t.tx.Header
	if h.Format < wire.StateFormat6 {
		t.appendInFormat5(event)
		return
	}
	if h.LockJournal.BucketCount == 0 {
		h.LockJournal.BucketCount = t.tx.Bounds.LockHistoryBucketCount
		h.LockJournal.HashSeed = codec.MixHash(h.Checksum, uint64(event.TimeUnixUs))
		t.tails = newTails(h.LockJournal.BucketCount)
	}
	// FlushEntry appends the events to their tails, so that the cache misses overlap.
	added := pendingEvent{*event, selectBucket(&h.LockJournal, event.Path)}
	added.Path, added.SessionName = t.copyText(event.Path), t.copyText(event.SessionName)
	t.pending = append(t.pending, added)
}

func (t *Table) copyText(text []byte) []byte {
	t.pendingText = append(t.pendingText, text...)
	return t.pendingText[len(t.pendingText)-len(text):]
}

func (t *Table) discardPending() { t.pending, t.pendingText = t.pending[:0], t.pendingText[:0] }

// DropAll deletes the history of every lock.
func (t *Table) DropAll() {
	h := &t.tx.Header
	for len(t.journal) > 0 {
		t.removeOldestJournalRecord()
	}
	t.discardPending()
	t.tails, h.LockJournal = tails{}, txn.LockJournal{}
	t.tx.Writes.DiscardNewestHistory(codec.KindLockHistory)
	h.LockHistory = txn.LockHistory{Generation: h.LockHistory.Generation + 1}
	t.deleteGenerationsBelow(h.LockHistory.Generation)
}

// rotateIfFull starts a new generation if the current one is full, and reports whether it has.
func (t *Table) rotateIfFull() bool {
	history := &t.tx.Header.LockHistory
	if history.GenerationBytes < t.tx.Bounds.LockHistoryGenerationBytes {
		return false
	}
	t.deleteGenerationsBelow(history.Generation)
	*history = txn.LockHistory{Generation: history.Generation + 1}
	return true
}

func (t *Table) deleteGenerationsBelow(generation uint64) {
	t.tx.Writes.DeleteRange([]byte{codec.KindLockHistory}, codec.BuildNumberKey(nil, codec.KindLockHistory, generation))
}

// removeChecksum verifies and removes the checksum that txn.AppendRecordChecksum has appended to a block or a journal
// record.
func removeChecksum(key, value []byte) (fields []byte, err error) {
	length := len(value) - codec.RecordChecksumBytes
	if length < 0 || binary.BigEndian.Uint32(value[length:]) != codec.ComputeRecordChecksum(key, value[:length]) {
		return nil, fmt.Errorf("%w: the lock history record %x fails its checksum", kv.ErrCorrupt, key)
	}
	return value[:length], nil
}
