package lockhistory

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// journalRecordOverheadBytes is added to the size of each journal record, which bounds the number that Load reads.
const journalRecordOverheadBytes = 64

// eventsPerPrefetch tails fit into the CPU's first cache.
const eventsPerPrefetch = 64

// journalRecord describes a record of KindLockJournal. Its value is firstTurn, the events and a checksum.
type journalRecord struct {
	// firstTurn is LockJournal.TurnCount at the start of the record's entry.
	firstTurn uint64
	hash      codec.RecordHash
}

// countBucketTurns returns how many of the first turnCount turns are those of bucket.
func countBucketTurns(journal *txn.LockJournal, bucket, turnCount uint64) uint64 {
	return (turnCount + journal.BucketCount - 1 - bucket) / journal.BucketCount
}

// FlushEntry ends an entry. It writes the entry's journal record, and performs the turns that are then due.
func (t *Table) FlushEntry() {
	if len(t.pending) == 0 {
		return
	}
	t.journalEvents.reset()
	for events := range slices.Chunk(t.pending, eventsPerPrefetch) {
		for index := range events {
			t.tails.prefetch(events[index].bucket)
		}
		for index := range events {
			t.journalEvents.appendEvent(&events[index].Event)
			t.tails.appendEvent(events[index].bucket, &events[index].Event)
		}
	}
	t.discardPending()
	journal := &t.tx.Header.LockJournal
	t.key = codec.BuildNumberKey(t.key, codec.KindLockJournal, journal.Tail)
	t.value = append(codec.AppendNumbers(t.value[:0], journal.TurnCount), t.journalEvents.data...)
	t.value = t.tx.AppendRecordChecksum(t.key, t.value)
	hash := t.tx.Writes.Replace(t.key, t.value, codec.AbsentRecord)
	t.journal = append(t.journal, journalRecord{journal.TurnCount, hash})
	journal.Tail++
	journal.BytesSinceTurn += uint64(len(t.value)) + journalRecordOverheadBytes
	for turnBytes := t.tx.Bounds.LockHistoryTurnBytes; journal.BytesSinceTurn >= turnBytes; {
		journal.BytesSinceTurn -= turnBytes
		t.performTurn()
	}
	for len(t.journal) > 0 && t.journal[0].firstTurn+journal.BucketCount <= journal.TurnCount {
		t.removeOldestJournalRecord()
	}
}

func (t *Table) removeOldestJournalRecord() {
	journal := &t.tx.Header.LockJournal
	t.key = codec.BuildNumberKey(t.key, codec.KindLockJournal, journal.Head)
	t.tx.Writes.Remove(t.key, t.journal[0].hash)
	t.journal = t.journal[1:]
	journal.Head++
}

// readJournalRecord passes the events of the record with index that are in no block to visit, with their buckets.
func readJournalRecord(
	reader kv.Reader, journal *txn.LockJournal, index uint64, visit func(bucket uint64, event *Event),
) (stored journalRecord, err error) {
	key := codec.BuildNumberKey(nil, codec.KindLockJournal, index)
	found, err := reader.Get(key, func(value []byte) error {
		stored.hash = codec.HashRecord(key, value)
		fields, err := removeChecksum(key, value)
		if err != nil {
			return err
		}
		record := codec.NewDecoder(fields)
		stored.firstTurn = record.ReadNumber()
		return decodeEvents(record.GetRest(), func(event *Event) {
			bucket := selectBucket(journal, event.Path)
			if countBucketTurns(journal, bucket, stored.firstTurn) ==
				countBucketTurns(journal, bucket, journal.TurnCount) {
				visit(bucket, event)
			}
		})
	})
	if err == nil && !found {
		err = fmt.Errorf("%w: record %d of the lock history's journal is absent", kv.ErrCorrupt, index)
	}
	return stored, err
}

// Load rebuilds the tails from the journal in store. No result of a mutation depends on the history, so corruption is
// only recorded.
func (t *Table) Load(store kv.Reader) error {
	journal := &t.tx.Header.LockJournal
	t.tails = newTails(journal.BucketCount)
	var corruption error
	for index := journal.Head; index < journal.Tail; index++ {
		stored, err := readJournalRecord(store, journal, index, t.tails.appendEvent)
		if errors.Is(err, kv.ErrCorrupt) {
			// The record stays for a whole round, so that another Load also knows that the tails are incomplete.
			corruption, stored.firstTurn = err, journal.TurnCount
		} else if err != nil {
			return err
		}
		t.journal = append(t.journal, stored)
	}
	t.tx.Corruption.Record(corruption)
	for bucket := range journal.BucketCount {
		t.tails.isIncomplete[bucket] = corruption != nil
	}
	return nil
}
