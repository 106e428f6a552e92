package filestore

import (
	"bytes"
	"io"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// ExportFiles flushes, and passes each file of the resulting state to visit.
// Together they are a store that Open accepts. Writes continue meanwhile, and the content need not be verified.
func (s *Store) ExportFiles(visit disk.FileVisitor) error {
	if err := s.Flush(); err != nil {
		return err
	}
	return s.ExportFlushedFiles(visit)
}

// ExportFlushedFiles is ExportFiles without the flush.
func (s *Store) ExportFlushedFiles(visit disk.FileVisitor) error {
	exported, err := s.acquireVersion()
	if err != nil {
		return err
	}
	s.exportCount.Add(1)
	defer s.exportCount.Add(-1)
	defer exported.release()
	var partitions []*partition
	for _, p := range exported.partitions {
		copied, err := s.exportPartition(p, visit)
		if err != nil {
			return err
		}
		if copied != nil {
			partitions = append(partitions, copied)
		}
	}
	manifest := s.encodeManifest(partitions)
	return visit(manifestName, int64(len(manifest)), bytes.NewReader(manifest))
}

// exportPartition returns the partition that describes the exported file, or nil if there is none.
func (s *Store) exportPartition(p *partition, visit disk.FileVisitor) (*partition, error) {
	if p.getGarbageBytes() >= int64(p.Length/exportedGarbageDivisor) {
		return s.exportLiveRecords(p, visit)
	}
	content := io.NewSectionReader(stoppableReader{p.file}, 0, int64(p.Length))
	return p, visit(formatFileName(p.FileNumber), content.Size(), content)
}

// stoppableReader reads committed bytes until the store stops.
type stoppableReader struct{ file *dataFile }

func (r stoppableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.file.store.Err(); err != nil {
		return 0, err
	}
	data, err := r.file.readBytes(extent{uint32(offset), uint32(len(buffer))}, &buffer)
	return len(data), err
}
