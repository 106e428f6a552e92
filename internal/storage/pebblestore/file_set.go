package pebblestore

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// dataFile is a table or a blob file. The first lookup that needs it opens it and loads its index.
type dataFile struct {
	name string
	// The keys of a table lie in [smallest, largest]. blobIDs are its references to fileSet.blobs.
	smallest, largest []byte
	blobIDs           []uint64

	// isClaimed is set by the one lookup that loads the file.
	isClaimed atomic.Bool
	index     atomic.Pointer[fileIndex]
	// referenceCount counts the reads of file, and 1 until the file is obsolete.
	referenceCount atomic.Int32
	// file is nil beyond the budget of descriptors, where each read opens the file.
	file vfs.File
}

// fileSet is an immutable list of the files of one version of a database.
type fileSet struct {
	// levels are ordered from the newest data to the oldest, and the tables of each by key.
	levels [][]*dataFile
	blobs  map[uint64]*dataFile
	byName map[string]*dataFile
	// hasVirtualTable says that only a part of some table is valid, which lookups do not support.
	hasVirtualTable bool
}

// addFile shares the file with previous, if that has it.
func (s *fileSet) addFile(file *dataFile, previous *fileSet) *dataFile {
	if file.referenceCount.Store(1); previous.byName[file.name] != nil {
		file = previous.byName[file.name]
	}
	s.byName[file.name] = file
	return file
}

// listFiles returns the files of the current version.
func (d *Database) listFiles(previous *fileSet) (*fileSet, error) {
	if err := d.Acquire(); err != nil {
		return nil, err
	}
	defer d.Release()
	// A version may be read only while it has a reference. An iterator holds one to the current version.
	version := d.Pebble.DebugCurrentVersion()
	iterator, err := d.Pebble.NewIter(nil)
	if err != nil {
		return nil, d.Check(err)
	}
	defer iterator.Close()
	if version != d.Pebble.DebugCurrentVersion() {
		return d.listFiles(previous)
	}
	files := &fileSet{blobs: map[uint64]*dataFile{}, byName: map[string]*dataFile{}}
	for _, tables := range version.AllLevelsAndSublevels() {
		var level []*dataFile
		for table := range tables.All() {
			file := &dataFile{name: table.TableBacking.DiskFileNum.String() + tableSuffix, smallest: table.Smallest().UserKey, largest: table.Largest().UserKey}
			for _, reference := range table.BlobReferences {
				file.blobIDs = append(file.blobIDs, uint64(reference.FileID))
			}
			level, files.hasVirtualTable = append(level, files.addFile(file, previous)), files.hasVirtualTable || table.Virtual
		}
		files.levels = append(files.levels, level)
	}
	for blob := range version.BlobFiles.All() {
		files.blobs[uint64(blob.FileID)] = files.addFile(&dataFile{name: blob.Physical.FileNum.String() + blobSuffix}, previous)
	}
	return files, nil
}

// refreshFiles makes lookups use the current version, or none if the database has stopped, and closes obsolete files.
func (s *Store) refreshFiles() error {
	s.refreshMutex.Lock()
	previous := s.files.Load()
	current, err := s.listFiles(previous)
	if err != nil {
		current = new(fileSet)
	}
	s.files.Store(current)
	s.refreshMutex.Unlock()
	for name, file := range previous.byName {
		if current.byName[name] == nil {
			s.releaseFile(file)
		}
	}
	return err
}

// acquire keeps f.file open until releaseFile. It fails if f is obsolete and unused.
func (f *dataFile) acquire() bool {
	for count := f.referenceCount.Load(); count > 0; count = f.referenceCount.Load() {
		if f.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (s *Store) releaseFile(f *dataFile) {
	if f.referenceCount.Add(-1) == 0 && f.file != nil {
		_ = f.file.Close() // An error stops the database.
		s.spareDescriptorCount.Add(1)
	}
}

func (s *Store) openFile(f *dataFile) (vfs.File, error) {
	return s.fs.openForRead(s.fs.PathJoin(s.path, f.name), vfs.RandomReadsOption)
}

// getIndex returns nil if f is obsolete, is being loaded or cannot be loaded.
func (s *Store) getIndex(f *dataFile, load func(vfs.File) (*fileIndex, error)) *fileIndex {
	if index := f.index.Load(); index != nil || f.isClaimed.Swap(true) || !f.acquire() {
		return index
	}
	defer s.releaseFile(f)
	file, err := s.openFile(f)
	if err != nil {
		return nil
	}
	if s.spareDescriptorCount.Add(-1) >= 0 {
		f.file = file
	} else {
		s.spareDescriptorCount.Add(1)
		defer file.Close()
	}
	if index, err := load(borrowedFile{file}); err == nil {
		f.index.Store(index)
	}
	return f.index.Load()
}

// closeDeletedFiles frees the space of the files that Pebble deletes. It closes all files when the database stops.
func (s *Store) closeDeletedFiles(deletions <-chan struct{}) {
	for err := error(nil); err == nil; err = s.refreshFiles() {
		select {
		case <-deletions:
		case <-s.Stopped():
		}
	}
}
