package lockhistory

import (
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// blockRange names the blocks of one bucket and generation, with rounds in [startRound, endRound). Each turn writes a
// block, even an empty one, and no key is written twice. A lost or outdated block thus never passes for a valid one.
type blockRange struct{ generation, bucket, startRound, endRound uint64 }

// buildKey overwrites buffer. The bucket starts with a zero byte, which no path in a key of format 5 does.
func (r blockRange) buildKey(buffer []byte, round uint64) []byte {
	return codec.BuildNumberKey(buffer, codec.KindLockHistory, r.generation, r.bucket, round)
}

// countRoundsSinceCompaction returns 0 if bucket compacts in round. The buckets do so in different rounds, which
// spreads the work evenly.
func (t *Table) countRoundsSinceCompaction(bucket, round uint64) uint64 {
	return (bucket + round) % t.tx.Bounds.LockHistoryRoundsPerCompaction
}

// omitCompactedBlocks returns the blocks that remain once those of written have been stored.
func (t *Table) omitCompactedBlocks(written blockRange) blockRange {
	if written.endRound > written.startRound {
		lastRound := written.endRound - 1
		written.startRound = lastRound -
			min(t.countRoundsSinceCompaction(written.bucket, lastRound), lastRound-written.startRound)
	}
	return written
}

// visitBlocks passes the key, the value and the encoded events of each block to visit, from the oldest to the newest.
func visitBlocks(reader kv.Reader, blocks blockRange, visit func(key, value, events []byte) error) error {
	var key []byte
	for round := blocks.startRound; round < blocks.endRound; round++ {
		key = blocks.buildKey(key, round)
		found, err := reader.Get(key, func(value []byte) error {
			events, err := removeChecksum(key, value)
			if err != nil {
				return err
			}
			return visit(key, value, events)
		})
		if err != nil {
			return err
		}
		if !found {
			return fmt.Errorf("%w: the lock history block %x is absent", kv.ErrCorrupt, key)
		}
	}
	return nil
}

// performTurn stores the tail of the next bucket as a block.
func (t *Table) performTurn() {
	history, journal := &t.tx.Header.LockHistory, &t.tx.Header.LockJournal
	round, bucket := journal.TurnCount/journal.BucketCount, journal.TurnCount%journal.BucketCount
	blocks := t.omitCompactedBlocks(blockRange{history.Generation, bucket, journal.GenerationStartRound, round})
	events := t.tails.data[bucket]
	if t.countRoundsSinceCompaction(bucket, round) == 0 {
		events = t.compactBlocks(blocks, events)
	} else if uint64(t.tails.encoders[bucket].eventCount) > t.tx.Bounds.LockHistoryRingSize {
		events = t.trimEvents(events) // A busy lock would otherwise make its bucket's compaction long.
	}
	t.key = blocks.buildKey(t.key, round)
	t.value = t.tx.AppendRecordChecksum(t.key, append(t.value[:0], events...))
	if t.tails.isIncomplete[bucket] {
		t.value[len(t.value)-1]++ // The block fails its checksum, so that no read takes it for complete.
	}
	t.tx.Writes.Replace(t.key, t.value, codec.AbsentRecord)
	history.GenerationBytes += uint64(len(t.key) + len(t.value))

	t.tails.reset(bucket)
	journal.TurnCount++
	if bucket == journal.BucketCount-1 {
		t.finishRound(round)
	}
}

func (t *Table) finishRound(round uint64) {
	hasRotated := t.rotateIfFull()
	if journal := &t.tx.Header.LockJournal; hasRotated {
		journal.PreviousStartRound, journal.GenerationStartRound = journal.GenerationStartRound, round+1
	}
}

// compactBlocks deletes blocks, and returns the retained events of them and of tail. If a block is corrupt, it
// deletes none, and marks the bucket's tail as incomplete.
func (t *Table) compactBlocks(blocks blockRange, tail []byte) []byte {
	var runs [][]byte
	var hashes []codec.RecordHash
	var sizeBytes uint64
	copies := t.value[:0]
	err := visitBlocks(t.tx.Writes.GetReader(), blocks, func(key, value, events []byte) error {
		copies = append(copies, events...)
		runs, hashes = append(runs, copies[len(copies)-len(events):]), append(hashes, codec.HashRecord(key, value))
		sizeBytes += uint64(len(key) + len(value))
		return nil
	})
	t.value = copies
	if errors.Is(err, kv.ErrCorrupt) {
		t.tx.Corruption.Record(err)
		t.tails.isIncomplete[blocks.bucket] = true
		return tail
	}
	t.tx.Writes.RecordError(err)
	for index, hash := range hashes {
		t.key = blocks.buildKey(t.key, blocks.startRound+uint64(index))
		t.tx.Writes.Remove(t.key, hash)
	}
	t.tx.Header.LockHistory.GenerationBytes -= sizeBytes
	return t.trimEvents(append(runs, tail)...)
}

// trimmer is the scratch space of trimEvents.
type trimmer struct {
	lockIndexByPath map[string]uint32
	// eventCounts is indexed by lock, and lockIndexes by event.
	eventCounts []uint64
	lockIndexes []uint32
	output      eventRun
}

// trimEvents joins runs of encoded events, without those that their locks no longer retain. The result is valid until
// the next call.
func (t *Table) trimEvents(runs ...[]byte) []byte {
	s := &t.trimmer
	clear(s.lockIndexByPath)
	s.eventCounts, s.lockIndexes = s.eventCounts[:0], s.lockIndexes[:0]
	s.output.reset()
	for _, run := range runs {
		t.tx.Writes.RecordError(decodeEvents(run, s.countEvent))
	}
	remaining := s.lockIndexes
	for _, run := range runs {
		t.tx.Writes.RecordError(decodeEvents(run, func(event *Event) {
			remainingCount := &s.eventCounts[remaining[0]]
			if *remainingCount <= t.tx.Bounds.LockHistoryRingSize {
				s.output.appendEvent(event)
			}
			*remainingCount--
			remaining = remaining[1:]
		}))
	}
	return s.output.data
}

func (s *trimmer) countEvent(event *Event) {
	lockIndex, isKnown := s.lockIndexByPath[string(event.Path)]
	if !isKnown {
		lockIndex = uint32(len(s.eventCounts))
		s.lockIndexByPath[string(event.Path)], s.eventCounts = lockIndex, append(s.eventCounts, 0)
	}
	s.eventCounts[lockIndex]++
	s.lockIndexes = append(s.lockIndexes, lockIndex)
}
