package filestore

import (
	"bytes"
	"slices"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// A flush syncs every partition that it changes, so they should be few. A rewrite delays the next flush and needs
// free space, so they should be small. journal/decisions/file-store.md has the measurements.
const (
	targetPartitionCount = 32
	minPartitionBytes    = 32 << 20
	maxPartitionBytes    = 128 << 20
	partitionKeyCount    = 128 << 10
	partitionsPerReserve = 4
	// Tables are merged with the next older one once they have mergeSizeRatio times its size.
	mergeSizeRatio = 3
	// replacementsPerBatch keys load their buckets into the CPU's cache together.
	replacementsPerBatch = 32
)

// edit builds the next version. It implements kv.Writer for range deletions followed by keys in ascending order.
// A failed write stops the store, after which an edit writes nothing, and commit returns the error.
type edit struct {
	store      *Store
	partitions []*partition
	space      disk.Space
	// totalBytes estimates the size of the store.
	totalBytes int64

	// writer.partition is the one that is being written, or nil.
	writer *tableWriter
	cursor *mergingCursor
	// replacements are keys of writer.partition whose previous values still count as live.
	replacements []replacement

	changedFiles []*dataFile
	// The edit has a reference to each of these.
	createdFiles  []*dataFile
	createdTables []*table
}

type replacement struct {
	keyHash   uint64
	keyLength int
}

// newEdit requires s.writeMutex, and a store that has not been closed.
func (s *Store) newEdit() *edit {
	partitions := slices.Clone(s.current.Load().partitions)
	return &edit{
		store: s, partitions: partitions, space: disk.MeasureFileSystem(s.fs, s.path),
		totalBytes: measureUsage(partitions).liveBytes, writer: &s.writer, cursor: &s.cursor,
	}
}

// getFillRatio returns the size of p relative to that of a full partition.
func (e *edit) getFillRatio(p *partition) float64 {
	fullBytes := max(e.totalBytes/targetPartitionCount, minPartitionBytes)
	fullBytes = min(fullBytes, maxPartitionBytes, int64(e.space.ReserveBytes()/partitionsPerReserve))
	return max(float64(p.LiveBytes)/float64(fullBytes), float64(p.KeyCount)/partitionKeyCount)
}

// Set implements kv.Writer.
func (e *edit) Set(key, value []byte) {
	p := findPartition(e.partitions, key)
	mayExist := p != nil && bytes.Compare(key, p.largest) <= 0
	if !mayExist {
		e.countReplacements()
	}
	switch {
	case p == nil:
		e.createPartition(key[:min(len(key), 1)])
	case !mayExist && e.getFillRatio(p) >= 1: // Ascending keys need no later split.
		e.createPartition(append(slices.Clip(p.largest), 0))
	default:
		e.continuePartition(p)
	}
	if e.store.Err() != nil {
		return
	}
	keyHash := e.store.hashKey(key)
	if mayExist {
		e.writer.partition.prefetchBuckets(keyHash)
		e.replacements = append(e.replacements, replacement{keyHash, len(key)})
	}
	e.countValue(key, e.writer.addValue(key, keyHash, value))
	if len(e.replacements) == replacementsPerBatch {
		e.countReplacements()
	}
}

// countReplacements must precede the next table of the writer's partition.
func (e *edit) countReplacements() {
	for _, replaced := range e.replacements {
		if previousBytes, _, _ := e.writer.partition.estimateRecord(replaced.keyHash); previousBytes > 0 {
			e.writer.partition.countRecord(replaced.keyLength, previousBytes, -1)
		}
	}
	e.replacements = e.replacements[:0]
}

func (e *edit) countValue(key []byte, recordBytes uint32) {
	p := e.writer.partition
	p.countRecord(len(key), recordBytes, 1)
	e.totalBytes += int64(recordBytes)
	if bytes.Compare(key, p.largest) > 0 {
		p.largest = append(p.largest[:0], key...)
	}
}

// Delete implements kv.Writer. A key that was created and deleted between two flushes leaves nothing on the disk.
func (e *edit) Delete(key []byte) {
	p := findPartition(e.partitions, key)
	if p == nil || bytes.Compare(key, p.largest) > 0 || e.store.Err() != nil {
		return
	}
	keyHash := e.store.hashKey(key)
	p.prefetchBuckets(keyHash)
	previousBytes, mayExist, err := p.estimateRecord(keyHash)
	if !mayExist && err == nil {
		return
	}
	e.continuePartition(p)
	if previousBytes > 0 {
		e.writer.partition.countRecord(len(key), previousBytes, -1)
	}
	e.writer.addRecord(kindDeletion, key, keyHash, nil)
}

// continuePartition directs the writer to a copy of p, unless it is writing p.
func (e *edit) continuePartition(p *partition) {
	if e.writer.partition == p {
		return
	}
	e.finishPartition()
	changed := &partition{p.partitionFields, p.lower, bytes.Clone(p.largest), p.file, slices.Clone(p.tables)}
	e.partitions[slices.Index(e.partitions, p)] = changed
	e.writer.partition = changed
}

// createPartition directs the writer to a new partition.
func (e *edit) createPartition(lower []byte) {
	e.finishPartition()
	if e.store.Err() != nil {
		return
	}
	file, err := e.store.createDataFile()
	if err != nil {
		_ = e.store.stop(err)
		return
	}
	e.createdFiles = append(e.createdFiles, file)
	created := &partition{partitionFields: partitionFields{FileNumber: file.number}, lower: bytes.Clone(lower), file: file}
	e.partitions = slices.Insert(e.partitions, countPartitionsUpTo(e.partitions, lower), created)
	e.writer.partition = created
}

// finishPartition writes the rest of the writer's partition, if it has one.
func (e *edit) finishPartition() {
	p := e.writer.partition
	if p == nil {
		return
	}
	e.countReplacements()
	isNew := len(p.tables) == 0
	e.finishTable()
	if isNew {
		p.LiveBytes = int64(p.Length)
	}
	if start := selectTablesToMerge(p.tables); start < len(p.tables)-1 && e.store.Err() == nil && e.reserveMergeSpace(p.tables[start:]) {
		e.mergeTables(start)
	}
	e.writer.partition = nil
	if !slices.Contains(e.changedFiles, p.file) {
		e.changedFiles = append(e.changedFiles, p.file)
	}
}

func (e *edit) finishTable() {
	finished := e.writer.finishTable()
	if finished != nil {
		e.writer.partition.tables = append(e.writer.partition.tables, finished)
		e.createdTables = append(e.createdTables, finished)
	}
}

// selectTablesToMerge returns the index from which tables should become one. Their number thus stays logarithmic.
func selectTablesToMerge(tables []*table) (start int) {
	start = len(tables) - 1
	var newerBytes int64
	for index, table := range slices.Backward(tables) {
		if table.isUnmergeable {
			break
		}
		if newerBytes >= mergeSizeRatio*table.getSizeBytes() {
			start = index
		}
		newerBytes += table.getSizeBytes()
	}
	return start
}

// reserveMergeSpace reports whether a copy of tables fits. A merge frees nothing and can wait for a later flush.
func (e *edit) reserveMergeSpace(tables []*table) bool {
	var sizeBytes int64
	for _, table := range tables {
		sizeBytes += table.getSizeBytes()
	}
	return e.reserveCopySpace(sizeBytes)
}

// hasCopySpace reports whether an optional copy of sizeBytes leaves space for the rest of the flush.
func (e *edit) hasCopySpace(sizeBytes int64) bool { return uint64(sizeBytes) <= e.space.FreeBytes/4 }

// reserveCopySpace takes the space of such a copy, if there is enough.
func (e *edit) reserveCopySpace(sizeBytes int64) bool {
	if !e.hasCopySpace(sizeBytes) {
		return false
	}
	e.space.FreeBytes -= uint64(sizeBytes)
	return true
}

// mergeTables replaces the tables of the writer's partition from index start by one. It copies no large value.
func (e *edit) mergeTables(start int) {
	p := e.writer.partition
	err := e.cursor.seek(p.tables[start:], nil)
	for ; err == nil && e.cursor.isValid(); err = e.cursor.advance() {
		// A deletion is needed only while an older table remains.
		if r := e.cursor.getRecord(); r.kind != kindDeletion || start > 0 {
			e.writer.addRecord(r.kind, r.key, e.store.hashKey(r.key), r.value)
		}
	}
	if err != nil {
		p.tables[start].isUnmergeable = true
		e.writer.discardRecords()
		return
	}
	p.tables = p.tables[:start]
	e.finishTable()
}

// commit makes the edit durable, and then visible.
func (e *edit) commit() error {
	defer e.releaseReferences()
	e.finishPartition()
	e.partitions = slices.DeleteFunc(e.partitions, func(p *partition) bool { return len(p.tables) == 0 })
	for _, step := range []func() error{e.syncFiles, e.writeManifest, e.publishVersion} {
		if e.store.Err() == nil {
			_ = e.store.stop(step())
		}
	}
	return e.store.Err()
}

// abort undoes an edit that has only created files.
func (e *edit) abort() error {
	defer e.releaseReferences()
	for _, file := range e.createdFiles {
		if e.store.Err() == nil {
			_ = e.store.stop(e.store.fs.Remove(e.store.getFilePath(file.number)))
		}
	}
	return e.store.Err()
}

// syncFiles makes everything durable that the next manifest refers to.
func (e *edit) syncFiles() error {
	for _, file := range e.changedFiles {
		if err := file.handle.SyncData(); err != nil {
			return err
		}
	}
	if len(e.createdFiles) == 0 {
		return nil
	}
	return disk.SyncDirectory(e.store.fs, e.store.path)
}

func (e *edit) writeManifest() error { return e.store.writeManifest(e.partitions) }

// publishVersion also removes the files that the durable manifest has dropped.
func (e *edit) publishVersion() error {
	s := e.store
	previous := s.current.Swap(newVersion(e.partitions))
	defer previous.release()
	isUsed := make(map[uint64]bool, len(e.partitions))
	for _, p := range e.partitions {
		isUsed[p.FileNumber] = true
	}
	candidates := slices.Clone(e.createdFiles)
	for _, p := range previous.partitions {
		candidates = append(candidates, p.file)
	}
	for _, file := range candidates {
		if isUsed[file.number] {
			continue
		}
		if err := s.fs.Remove(s.getFilePath(file.number)); err != nil {
			return err
		}
		file.isRemoved.Store(true)
		s.unreleasedFileCount.Add(1)
	}
	return nil
}

func (e *edit) releaseReferences() {
	e.cursor.reset()
	for _, table := range e.createdTables {
		table.release()
	}
	for _, file := range e.createdFiles {
		file.release()
	}
}
