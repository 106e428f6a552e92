package filestore

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	// An export omits the garbage of a file if that is at least 1/exportedGarbageDivisor of it. For less, reading the
	// values one by one costs more CPU time than the transfer saves: see journal/decisions/log-cost.md.
	exportedGarbageDivisor = 4
	// exportReadAheadCount large values are requested from the disk before they are needed.
	exportReadAheadCount = 256
)

// streamedFile passes the writes of a tableWriter, which only appends, to destination.
type streamedFile struct {
	vfs.File
	destination io.Writer
}

func (f streamedFile) WriteAt(data []byte, _ int64) (int, error) { return f.destination.Write(data) }

func (streamedFile) SyncTo(int64) (bool, error) { return false, nil }

// streamLiveRecords writes a data file with the live records of p to destination, and returns its partition, which has
// no open file and may have no table. readValue returns the value at the cursor.
func (s *Store) streamLiveRecords(
	p *partition, destination io.Writer, readValue func(*mergingCursor) ([]byte, error),
) (*partition, error) {
	// A failed write stops this store instead of s.
	owner := &Store{fs: s.fs, path: s.path, stopped: make(chan struct{})}
	copied := &partition{
		partitionFields: partitionFields{FileNumber: p.FileNumber}, lower: p.lower, largest: p.largest,
		file: owner.newDataFile(p.FileNumber, streamedFile{destination: destination}),
	}
	writer, cursor := tableWriter{partition: copied}, new(mergingCursor)
	err := cursor.seek(p.tables, nil)
	for ; err == nil && cursor.isValid() && owner.Err() == nil; err = cursor.advance() {
		r := cursor.getRecord()
		if r.kind == kindDeletion {
			continue
		}
		value, err := readValue(cursor)
		if err != nil {
			return nil, err
		}
		writer.addValue(r.key, s.hashKey(r.key), value)
		copied.KeyCount++
		_ = owner.stop(s.Err())
	}
	if err != nil {
		return nil, err
	}
	if finished := writer.finishTable(); finished != nil {
		copied.tables = []*table{finished}
	}
	copied.LiveBytes = int64(copied.Length)
	return copied, owner.Err()
}

// measureLiveRecords returns the size of the result of streamLiveRecords, and the extents of the large values that it
// reads. It reads only the tables.
func (s *Store) measureLiveRecords(p *partition) (sizeBytes int64, sources []extent, err error) {
	var zeros []byte
	measured, err := s.streamLiveRecords(p, io.Discard, func(cursor *mergingCursor) ([]byte, error) {
		r := cursor.getRecord()
		if r.kind != kindReference {
			return r.value, nil
		}
		source := decodeExtent(r.value)
		sources = append(sources, source)
		length := computeValueLength(len(r.key), source.length)
		if length > len(zeros) {
			zeros = make([]byte, 2*length)
		}
		return zeros[:length], nil
	})
	if err != nil {
		return 0, nil, err
	}
	return int64(measured.Length), sources, nil
}

// exportLiveRecords passes a copy of the file of p without its garbage to visit, unless that would be empty. It needs
// neither disk space nor memory for the copy.
func (s *Store) exportLiveRecords(p *partition, visit disk.FileVisitor) (copied *partition, err error) {
	sizeBytes, sources, err := s.measureLiveRecords(p)
	if err != nil || sizeBytes == 0 {
		return nil, err
	}
	readCount, requestedCount := 0, 0
	readValue := func(cursor *mergingCursor) ([]byte, error) {
		if cursor.getRecord().kind == kindReference {
			readCount++
		}
		for ; requestedCount < min(readCount+exportReadAheadCount, len(sources)); requestedCount++ {
			p.file.readAhead(sources[requestedCount])
		}
		return cursor.readValue()
	}
	content, destination := io.Pipe()
	var producer errgroup.Group
	producer.Go(func() (err error) {
		copied, err = s.streamLiveRecords(p, destination, readValue)
		_ = destination.CloseWithError(err)
		return err
	})
	visitErr := visit(formatFileName(p.FileNumber), sizeBytes, content)
	_ = content.CloseWithError(visitErr)
	if err := producer.Wait(); err != nil {
		return nil, err
	}
	return copied, visitErr
}
