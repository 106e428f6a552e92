package filestore

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// The store is cleaned while its garbage exceeds 1/liveBytesPerGarbageByte of its live data. The partition with the
	// largest share of garbage is then about half garbage, so cleaning copies one byte for each that is overwritten.
	liveBytesPerGarbageByte = 2
	// A partition with this many times more garbage than live data is cheap to rewrite, whatever the total.
	cheapGarbageRatio = 4
	// Less garbage than this is not worth the syncs of a rewrite, unless space is low.
	minGarbageBytes = 4 << 20

	// A rewrite copies about copiedBytesPerDeletion bytes in the time that the deletion of one key takes, with its merges.
	copiedBytesPerDeletion = 4 << 10

	splitFillRatio = 2
	// A rewrite includes neighbors while the result stays below this size.
	joinFillRatio = 0.5
	// Two neighbors below this size together are joined even without garbage.
	tinyFillRatio = 0.125
	// Each flush may rewrite this many times its own size, so that cleaning keeps up and never comes in a burst.
	rewrittenBytesPerFlushedByte = 4
	// A file that has outgrown maxFileBytes is rewritten before the next flush, because offsets have 32 bits.
	maxFileBytes = 1 << 30
)

// keyRange is [lower, upper).
type keyRange struct{ lower, upper []byte }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(r.lower, key) <= 0 && bytes.Compare(key, r.upper) < 0
}

func (r keyRange) containsPartition(p *partition) bool {
	return r.contains(p.lower) && r.contains(p.largest)
}

// DeleteRange implements kv.Writer. It rewrites partitions instead of giving every read a tombstone to check. If the
// range is a small part of one, or space is short, it deletes single keys and leaves the rewrite to the cleaning.
func (e *edit) DeleteRange(lower, upper []byte) {
	deleted := keyRange{lower, upper}
	for _, p := range slices.Clone(e.partitions) {
		if bytes.Compare(p.lower, upper) >= 0 || bytes.Compare(lower, p.largest) > 0 {
			continue
		}
		if !deleted.containsPartition(p) && e.hasCopySpace(p.LiveBytes) && e.deleteFewKeys(p, deleted) {
			continue
		}
		if deleted.containsPartition(p) || e.reserveCopySpace(p.LiveBytes) || !e.deleteKeysIfSmaller(p, deleted) {
			_ = e.store.stop(e.rewritePartitions([]*partition{p}, deleted))
		}
	}
}

// deleteFewKeys deletes each key of p in deleted, unless a rewrite would be faster or a read fails. It reports whether
// it has done so.
func (e *edit) deleteFewKeys(p *partition, deleted keyRange) bool {
	var keys [][]byte
	maxKeyCount := min(p.KeyCount/2, p.LiveBytes/copiedBytesPerDeletion)
	err := e.cursor.seek(p.tables, deleted.lower)
	for ; err == nil && e.cursor.isValid() && deleted.contains(e.cursor.getRecord().key); err = e.cursor.advance() {
		if int64(len(keys)) >= maxKeyCount {
			return false
		}
		if r := e.cursor.getRecord(); r.kind != kindDeletion {
			keys = append(keys, bytes.Clone(r.key))
		}
	}
	if err == nil {
		e.deleteKeys(keys)
	}
	return err == nil
}

func (e *edit) deleteKeys(keys [][]byte) {
	for _, key := range keys {
		e.Delete(key)
	}
	e.finishPartition() // The next key may be a smaller one.
}

// deleteKeysIfSmaller deletes each key of p in deleted, unless that writes more than a copy of the other records would,
// or a read fails. It reports whether it has done so.
func (e *edit) deleteKeysIfSmaller(p *partition, deleted keyRange) bool {
	var keys [][]byte
	var deletionBytes, keptBytes int
	err := e.cursor.seek(p.tables, nil)
	for ; err == nil && e.cursor.isValid(); err = e.cursor.advance() {
		switch r := e.cursor.getRecord(); {
		case r.kind == kindDeletion:
		case deleted.contains(r.key):
			keys = append(keys, bytes.Clone(r.key))
			deletionBytes += len(r.encoded) - len(r.value)
		case r.kind == kindReference:
			keptBytes += len(r.encoded) + int(decodeExtent(r.value).length)
		default:
			keptBytes += len(r.encoded)
		}
	}
	if err != nil || deletionBytes >= keptBytes {
		return false
	}
	e.deleteKeys(keys)
	return true
}

func (e *edit) rewriteOversizedFiles() {
	for _, p := range slices.Clone(e.partitions) {
		if p.Length > maxFileBytes {
			_ = e.store.stop(e.rewritePartitions([]*partition{p}, keyRange{}))
		}
	}
}

// rewritePartitions copies the values of adjacent partitions, except for those in deleted, into new ones of equal size.
// It returns the error of a failed read, after which the edit lacks records and must not be committed.
func (e *edit) rewritePartitions(inputs []*partition, deleted keyRange) error {
	defer e.finishPartition()
	var totalFillRatio float64
	for _, input := range inputs {
		totalFillRatio += e.getFillRatio(input)
	}
	remainingCount := max(int(totalFillRatio), 1)
	outputFillRatio := totalFillRatio / float64(remainingCount)
	e.partitions = slices.DeleteFunc(e.partitions, func(p *partition) bool { return slices.Contains(inputs, p) })
	copyValue := func(key, value []byte, add addFunc) {
		if e.writer.partition == nil {
			e.createPartition(inputs[0].lower)
		} else if remainingCount > 1 && e.getFillRatio(e.writer.partition) >= outputFillRatio {
			remainingCount--
			e.createPartition(key)
		}
		if e.store.Err() == nil {
			e.countValue(key, add(e.writer, key, e.store.hashKey(key), value))
		}
	}
	for _, input := range inputs {
		if err := e.visitValues(input, deleted, copyValue); err != nil {
			input.file.isUncleanable = true
			return err
		}
	}
	return nil
}

// addFunc is the method of tableWriter that takes value.
type addFunc func(w *tableWriter, key []byte, keyHash uint64, value []byte) (recordBytes uint32)

// visitValues passes the values of p outside skipped to visit, until the store stops. It passes a damaged large value
// as its whole record, so that the copy fails the same checks.
func (e *edit) visitValues(p *partition, skipped keyRange, visit func(key, value []byte, add addFunc)) error {
	if skipped.containsPartition(p) {
		return nil
	}
	err := e.cursor.seek(p.tables, nil)
	for ; err == nil && e.cursor.isValid() && e.store.Err() == nil; err = e.cursor.advance() {
		r := e.cursor.getRecord()
		if r.kind == kindDeletion || skipped.contains(r.key) {
			continue
		}
		add := (*tableWriter).addValue
		value, err := e.cursor.readValue()
		if errors.Is(err, kv.ErrCorrupt) {
			dropCachedPages(p.file.handle) // The record may be intact on the device.
			add = (*tableWriter).addEncodedValue
			value, err = p.file.readBytes(decodeExtent(r.value), &e.cursor.valueBuffer)
		}
		if err != nil {
			return err
		}
		visit(r.key, value, add)
	}
	return err
}

// hasSpaceToRewrite leaves some space to the log. While an export or a view holds the replaced files, a rewrite frees
// nothing, so it also leaves the space of deletions and acquires.
func (e *edit) hasSpaceToRewrite(liveBytes int64) bool {
	marginBytes := min(uint64(liveBytes), e.space.RewriteMarginBytes())
	if e.store.exportCount.Load() > 0 || e.store.HasUnreleasedFiles() {
		marginBytes = e.space.ReserveBytes()/4*3 + e.store.EstimateCompactionBytes()
	}
	return uint64(liveBytes)+marginBytes <= e.space.FreeBytes
}

// selectPartitionToClean returns the partition with the largest share of garbage among those that are due, or nil.
func (e *edit) selectPartitionToClean(maxGarbageBytes int64) (selected *partition) {
	total := measureUsage(e.partitions)
	maxGarbageBytes = min(maxGarbageBytes, max(total.liveBytes/liveBytesPerGarbageByte, minPartitionBytes))
	largestShare := -1.0
	for index, p := range e.partitions {
		garbageBytes := p.getGarbageBytes()
		isCheap := garbageBytes > max(cheapGarbageRatio*p.LiveBytes, minGarbageBytes)
		isDue := isCheap || garbageBytes > 0 && total.garbageBytes > maxGarbageBytes ||
			e.getFillRatio(p) >= splitFillRatio || e.hasTinyNeighbor(index)
		share := float64(garbageBytes) / float64(p.Length)
		if isDue && !p.file.isUncleanable && share > largestShare && e.hasSpaceToRewrite(p.LiveBytes) {
			selected, largestShare = p, share
		}
	}
	return selected
}

// hasTinyNeighbor reports whether the partition at index and the next are tiny, and a rewrite would join them. Range
// deletions leave such partitions, which have no garbage that would get them cleaned.
func (e *edit) hasTinyNeighbor(index int) bool {
	p := e.partitions[index]
	return index+1 < len(e.partitions) && e.getFillRatio(p)+e.getFillRatio(e.partitions[index+1]) < tinyFillRatio &&
		slices.Contains(e.addSmallNeighbors(p), e.partitions[index+1])
}

// addSmallNeighbors returns p and the adjacent partitions that should be joined with it, in key order.
func (e *edit) addSmallNeighbors(p *partition) []*partition {
	fillRatio, liveBytes := e.getFillRatio(p), p.LiveBytes
	first := slices.Index(e.partitions, p)
	last := first
	for _, index := range []int{first - 1, first + 1} {
		if index < 0 || index == len(e.partitions) || !haveSameFirstByte(e.partitions[index].lower, p.lower) {
			continue
		}
		neighbor := e.partitions[index]
		if !neighbor.file.isUncleanable && fillRatio+e.getFillRatio(neighbor) < joinFillRatio && e.hasSpaceToRewrite(liveBytes+neighbor.LiveBytes) {
			fillRatio += e.getFillRatio(neighbor)
			liveBytes += neighbor.LiveBytes
			first, last = min(first, index), max(last, index)
		}
	}
	return slices.Clone(e.partitions[first : last+1])
}

// cleanPartition rewrites one partition if that is due, and returns the size of what it has copied.
func (s *Store) cleanPartition(maxGarbageBytes int64) (copiedBytes int64, wasDue bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.Err(); err != nil {
		return 0, false, err
	}
	e := s.newEdit()
	selected := e.selectPartitionToClean(maxGarbageBytes)
	if selected == nil {
		return 0, false, nil
	}
	inputs := e.addSmallNeighbors(selected)
	if e.rewritePartitions(inputs, keyRange{}) != nil {
		return 0, true, e.abort()
	}
	return measureUsage(inputs).liveBytes, true, e.commit()
}

// cleanPartitions rewrites partitions until none is due, ctx ends, or it has copied budgetBytes.
func (s *Store) cleanPartitions(ctx context.Context, maxGarbageBytes, budgetBytes int64) error {
	for budgetBytes >= 0 && ctx.Err() == nil {
		copiedBytes, wasDue, err := s.cleanPartition(maxGarbageBytes)
		if !wasDue || err != nil {
			return err
		}
		budgetBytes -= copiedBytes
	}
	return nil
}

// cleanAfterFlush cleans in proportion to writtenBytes, the growth of the live data. Once the space of deletions is in use,
// it cleans at least one partition, because a burst of deletions could otherwise take the space of every rewrite.
func (s *Store) cleanAfterFlush(writtenBytes int64) error {
	maxGarbageBytes, budgetBytes := int64(math.MaxInt64), rewrittenBytesPerFlushedByte*writtenBytes
	if space := disk.MeasureFileSystem(s.fs, s.path); space.FreeBytes < s.EstimateCompactionBytes() {
		maxGarbageBytes, budgetBytes = int64(space.MaxGarbageBytes()), max(budgetBytes, 0)
	}
	return s.cleanPartitions(context.Background(), maxGarbageBytes, budgetBytes)
}

// Compact rewrites one partition that the flushes have left to clean. If space needs a compaction, it flushes and
// frees nearly all garbage. Err reports a failure.
func (s *Store) Compact(ctx context.Context, space disk.Space) {
	if !space.NeedsCompaction() {
		_ = s.cleanPartitions(ctx, math.MaxInt64, 0)
	} else if s.Flush() == nil {
		_ = s.cleanPartitions(ctx, int64(space.MaxGarbageBytes()), s.measureUsage().liveBytes)
	}
}

// ReclaimGarbage cleans about one full partition without a flush, for which the disk may lack space until then.
func (s *Store) ReclaimGarbage() error {
	return s.cleanPartitions(context.Background(), 0, int64(disk.MeasureFileSystem(s.fs, s.path).ReserveBytes()/partitionsPerReserve))
}

// rewriteFile replaces file by a copy of its live records. It changes nothing if it lacks the space or cannot read them.
func (s *Store) rewriteFile(file *dataFile) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	e := s.newEdit()
	index := slices.IndexFunc(e.partitions, func(p *partition) bool { return p.file == file })
	if index < 0 || !e.hasSpaceToRewrite(e.partitions[index].LiveBytes) {
		return nil
	}
	if e.rewritePartitions([]*partition{e.partitions[index]}, keyRange{}) != nil {
		return e.abort()
	}
	return e.commit()
}

// RebuildIndexes rewrites every partition, which reads no hash index.
func (s *Store) RebuildIndexes() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, p := range s.current.Load().partitions {
		if s.Err() == nil {
			e := s.newEdit()
			_ = s.stop(e.rewritePartitions([]*partition{p}, keyRange{}))
			_ = e.commit() // An error stops the store.
		}
	}
	return s.Err()
}

// EstimateCompactionBytes returns the space for one rewrite, and twice that of the tables: for a deletion of every
// key, and for the merges that follow.
func (s *Store) EstimateCompactionBytes() uint64 {
	total := s.measureUsage()
	return uint64(min(total.maxLiveBytes+2*total.tableBytes, disk.MaxCompactionBytes))
}

// HasUnreleasedFiles reports whether a reader keeps the space of a removed file in use.
func (s *Store) HasUnreleasedFiles() bool { return s.unreleasedFileCount.Load() > 0 }

func (s *Store) measureUsage() usage { return measureUsage(s.current.Load().partitions) }
