package checker

import (
	"container/heap"
	"errors"
	"fmt"
	"os"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	partitionCount = 64
	entryBytes     = int(unsafe.Sizeof(entry{}))
	// batchEntries is the unit in which entries are handed to a partition and read back from disk.
	batchEntries = 256
)

// sorter is an external merge sort. All entries of one key go to one partition, and partitions are
// merged independently.
type sorter struct {
	directory     string
	maxRunEntries int
	partitions    [partitionCount]partition
	entryCount    atomic.Int64
	// freeBuffers keeps spilled buffers for reuse; as garbage they would double the peak memory.
	freeBuffers chan []entry

	fileMutex sync.Mutex
	file      *os.File // created at the first spill, and already unlinked
	fileBytes int64
}

type partition struct {
	mutex    sync.Mutex
	unsorted []entry
	runs     []*sortedRun
}

// sortedRun is a cursor over sorted entries: those in loaded, then unreadCount more at offset.
type sortedRun struct {
	loaded, buffer []entry
	offset         int64
	unreadCount    int
}

func newSorter(directory string, memoryBytes int) *sorter {
	return &sorter{
		directory: directory, maxRunEntries: memoryBytes / partitionCount / entryBytes,
		freeBuffers: make(chan []entry, partitionCount),
	}
}

// takeBuffer returns room for a whole run. Growing by append would copy each entry several times.
func (s *sorter) takeBuffer() []entry {
	select {
	case buffer := <-s.freeBuffers:
		return buffer[:0]
	default:
		return make([]entry, 0, s.maxRunEntries+batchEntries)
	}
}

func (s *sorter) releaseBuffer(buffer []entry) {
	select {
	case s.freeBuffers <- buffer:
	default:
	}
}

func getPartitionIndex(key groupKey) int { return int(key.hash % partitionCount) }

// addBatch copies batch into one partition. It is safe for concurrent use.
func (s *sorter) addBatch(partitionIndex int, batch []entry) error {
	s.entryCount.Add(int64(len(batch)))
	p := &s.partitions[partitionIndex]
	p.mutex.Lock()
	if p.unsorted == nil && len(batch) == batchEntries {
		p.unsorted = s.takeBuffer()
	}
	p.unsorted = append(p.unsorted, batch...)
	if len(p.unsorted) <= s.maxRunEntries {
		p.mutex.Unlock()
		return nil
	}
	full, run := p.unsorted, &sortedRun{unreadCount: len(p.unsorted)}
	p.unsorted, p.runs = nil, append(p.runs, run)
	p.mutex.Unlock()
	defer s.releaseBuffer(full)
	sort.Sort(entrySlice(full))
	if err := s.spillRun(run, full); err != nil {
		return fmt.Errorf("write temporary sort file: %w", err)
	}
	return nil
}

func (s *sorter) spillRun(run *sortedRun, entries []entry) (err error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.directory, "sort-*"); err != nil {
			return err
		}
		err = os.Remove(s.file.Name())
	}
	run.offset = s.fileBytes
	writtenBytes, writeErr := s.file.Write(viewAsBytes(entries))
	s.fileBytes += int64(writtenBytes)
	return errors.Join(err, writeErr)
}

// viewAsBytes is safe because an entry has no pointers and only this process reads the file.
func viewAsBytes(entries []entry) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(entries))), len(entries)*entryBytes)
}

// mergePartition calls visit for each entry of a partition in order, once all batches were added.
func (s *sorter) mergePartition(partitionIndex int, visit func(*entry) error) error {
	p := &s.partitions[partitionIndex]
	sort.Sort(entrySlice(p.unsorted))
	runs := runHeap(p.runs)
	if len(p.unsorted) > 0 {
		runs = append(runs, &sortedRun{loaded: p.unsorted})
	}
	p.unsorted, p.runs = nil, nil
	for _, run := range runs {
		if err := s.maybeLoadBatch(run); err != nil {
			return err
		}
	}
	heap.Init(&runs)
	for len(runs) > 0 {
		run := runs[0]
		if err := visit(&run.loaded[0]); err != nil {
			return err
		}
		run.loaded = run.loaded[1:]
		if err := s.maybeLoadBatch(run); err != nil {
			return err
		}
		if len(run.loaded) == 0 {
			heap.Pop(&runs)
		} else {
			heap.Fix(&runs, 0)
		}
	}
	return nil
}

func (s *sorter) maybeLoadBatch(run *sortedRun) error {
	if len(run.loaded) > 0 || run.unreadCount == 0 {
		return nil
	}
	if run.buffer == nil {
		run.buffer = make([]entry, batchEntries)
	}
	run.loaded = run.buffer[:min(batchEntries, run.unreadCount)]
	readBytes, err := s.file.ReadAt(viewAsBytes(run.loaded), run.offset)
	if err != nil {
		return fmt.Errorf("read temporary sort file: %w", err)
	}
	run.offset += int64(readBytes)
	run.unreadCount -= len(run.loaded)
	return nil
}

func (s *sorter) close() {
	if s.file != nil {
		_ = s.file.Close() // nothing reads the file again
	}
}

// entrySlice sorts through pointers; slices.SortFunc would copy both entries for each comparison.
type entrySlice []entry

func (s entrySlice) Len() int           { return len(s) }
func (s entrySlice) Less(i, j int) bool { return s[i].isBefore(&s[j]) }
func (s entrySlice) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }

type runHeap []*sortedRun

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return (*h)[i].loaded[0].isBefore(&(*h)[j].loaded[0]) }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(run any)       { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
