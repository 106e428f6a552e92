package filestore

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// The manifest lists the partitions, and replacing it commits an edit. It is one record, whose value is a
// manifestHeader and, for each partition, a manifestEntry, two keys and the table layouts.
const manifestName = "manifest"

type manifestHeader struct {
	HashSeed       uint64
	PartitionCount uint32
}

type manifestEntry struct {
	Fields                                 partitionFields
	LowerLength, LargestLength, TableCount uint32
}

func (s *Store) encodeManifest(partitions []*partition) []byte {
	var content []byte
	appendFields := func(fields any) {
		content, _ = binary.Append(content, binary.LittleEndian, fields) // All have a fixed size.
	}
	appendFields(manifestHeader{HashSeed: s.hashSeed, PartitionCount: uint32(len(partitions))})
	for _, p := range partitions {
		appendFields(manifestEntry{p.partitionFields, uint32(len(p.lower)), uint32(len(p.largest)), uint32(len(p.tables))})
		content = append(append(content, p.lower...), p.largest...)
		for _, table := range p.tables {
			appendFields(table.tableLayout)
		}
	}
	return appendRecord(nil, kindValue, nil, content)
}

func (s *Store) writeManifest(partitions []*partition) error {
	return disk.ReplaceFile(s.fs, s.fs.PathJoin(s.path, manifestName), func(file vfs.File) error {
		_, err := file.Write(s.encodeManifest(partitions))
		return err
	})
}

// readManifest returns the verified value of the manifest's record.
func (s *Store) readManifest() ([]byte, error) {
	path := s.fs.PathJoin(s.path, manifestName)
	file, err := s.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, disk.NewCorruptionError("%s is missing", path)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	var stored record
	if !stored.decode(encoded) {
		return nil, disk.NewCorruptionError("%s: checksum mismatch", path)
	}
	return stored.value, nil
}

// manifestDecoder leaves its destinations unchanged after the first error.
type manifestDecoder struct {
	content []byte
	err     error
}

func (d *manifestDecoder) decodeFields(destinations ...any) {
	for _, destination := range destinations {
		if d.err == nil {
			var length int
			length, d.err = binary.Decode(d.content, binary.LittleEndian, destination)
			d.content = d.content[length:]
		}
	}
}

// loadVersion opens the files of the manifest, and makes them the current version.
func (s *Store) loadVersion() error {
	content, err := s.readManifest()
	if err != nil {
		return err
	}
	e := s.newEdit()
	defer e.releaseReferences()
	var header manifestHeader
	decoder := manifestDecoder{content: content}
	decoder.decodeFields(&header)
	s.hashSeed = header.HashSeed
	for index := uint32(0); index < header.PartitionCount && decoder.err == nil; index++ {
		if err := e.loadPartition(&decoder); err != nil {
			return err
		}
	}
	if decoder.err != nil {
		return disk.NewCorruptionError("manifest in %s: %w", s.path, decoder.err)
	}
	return e.publishVersion()
}

func (e *edit) loadPartition(decoder *manifestDecoder) error {
	var entry manifestEntry
	decoder.decodeFields(&entry)
	lower, largest := make([]byte, entry.LowerLength), make([]byte, entry.LargestLength)
	layouts := make([]tableLayout, entry.TableCount)
	decoder.decodeFields(lower, largest, layouts)
	file, err := e.store.openDataFile(entry.Fields.FileNumber, entry.Fields.Length)
	if err != nil {
		return err
	}
	e.store.lastFileNumber = max(e.store.lastFileNumber, file.number)
	p := &partition{partitionFields: entry.Fields, lower: lower, largest: largest, file: file}
	for _, layout := range layouts {
		p.tables = append(p.tables, newTable(file, layout))
	}
	e.createdFiles = append(e.createdFiles, file)
	e.createdTables = append(e.createdTables, p.tables...)
	e.partitions = append(e.partitions, p)
	return nil
}

// removeUnusedFiles removes what an interrupted edit has created or has not removed.
func (s *Store) removeUnusedFiles() error {
	// A process that was killed may have renamed the manifest without making that durable.
	if err := disk.SyncDirectory(s.fs, s.path); err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, p := range s.current.Load().partitions {
		isUsed[formatFileName(p.FileNumber)] = true
	}
	names, err := s.fs.List(s.path)
	for _, name := range names {
		if strings.HasSuffix(name, dataFileSuffix) && !isUsed[name] {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.path, name)))
		}
	}
	return err
}
