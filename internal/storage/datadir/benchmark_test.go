package datadir

import (
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/storage/filestore"
)

var benchmarkFileCount = flag.Uint64("file-count", 1_000_000, "number of files in BenchmarkState")

// fileWriter writes files with the sizes of the reference load and the keys of the state machine.
type fileWriter struct {
	state        *filestore.Store
	random       *rand.Rand
	content      []byte
	index        uint64
	writtenBytes int
}

func newFileWriter(directory *Directory) *fileWriter {
	source := rand.NewChaCha8([32]byte{})
	w := &fileWriter{state: directory.state.Load(), random: rand.New(source), content: make([]byte, 8<<20)}
	_, _ = source.Read(w.content)
	return w
}

// formatFileKey scatters consecutive numbers over 1,000 directories.
func formatFileKey(kind byte, number uint64) []byte {
	return fmt.Appendf(nil, "%c/dispatch/files/%03d/%d", kind, number%1000, number)
}

func (w *fileWriter) drawContent() []byte {
	low, high := 64.0, 1024.0
	if class := w.random.Float64(); class >= 0.998 {
		low, high = 10<<10, 256<<10
	} else if class >= 0.9 {
		low, high = 1<<10, 10<<10
	}
	return w.content[w.random.IntN(len(w.content)/2):][:int(low*math.Pow(high/low, w.random.Float64()))]
}

// commitFiles writes fileCount files, and recordCount small records like those of locks and sessions.
func (w *fileWriter) commitFiles(fileCount, recordCount int, drawNumber func() uint64) error {
	batch := w.state.Buffered().NewBatch()
	set := func(key, value []byte) {
		batch.Set(key, value)
		w.writtenBytes += len(key) + len(value)
	}
	for range fileCount {
		number, content := drawNumber(), w.drawContent()
		set(formatFileKey('c', number), content)
		set(formatFileKey('f', number), content[:30])
	}
	for range recordCount {
		set(formatFileKey('l', w.random.Uint64N(150_000)), w.drawContent()[:30])
	}
	w.index++
	return batch.Commit(w.index)
}

// runReferenceLoad writes 1,500 files and 25,000 small records per second.
func (w *fileWriter) runReferenceLoad(b *testing.B, duration time.Duration, numbers *rand.Zipf) {
	b.Helper()
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 10 * time.Millisecond {
		time.Sleep(time.Until(start.Add(elapsed)))
		require.NoError(b, w.commitFiles(15, 250, numbers.Uint64))
	}
}

// reportCosts runs operation and reports its CPU time and write amplification, and the peak memory.
func (w *fileWriter) reportCosts(b *testing.B, operation func()) {
	b.Helper()
	var before, after syscall.Rusage
	w.writtenBytes = 0
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	operation()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	const blockBytes = 512
	b.ReportMetric(float64(after.Oublock-before.Oublock)*blockBytes/float64(w.writtenBytes), "write-amplification")
	b.ReportMetric(time.Duration(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()).Seconds(), "cpu-s")
	b.ReportMetric(float64(after.Maxrss>>10), "peak-MiB")
}

// BenchmarkState measures the phases of a replica's life. The later ones need "preload".
func BenchmarkState(b *testing.B) {
	path, fileCount := b.TempDir(), *benchmarkFileCount
	directory := openDirectory(b, path, Options{})
	writer := newFileWriter(directory)
	zipf := rand.NewZipf(writer.random, 1.01, 1, fileCount-1)
	b.Run("preload", func(b *testing.B) {
		var number uint64
		writer.reportCosts(b, func() {
			for number < fileCount {
				require.NoError(b, writer.commitFiles(200, 0, func() uint64 { number++; return number - 1 }))
			}
			require.NoError(b, writer.state.Flush())
			b.ReportMetric(float64(fileCount)/b.Elapsed().Seconds(), "files/s")
		})
	})
	b.Run("reference-writes-for-20s", func(b *testing.B) {
		writer.reportCosts(b, func() { writer.runReferenceLoad(b, 20*time.Second, zipf) })
	})
	b.Run("crash-every-2s", func(phase *testing.B) {
		for range 15 {
			writer.runReferenceLoad(phase, 2*time.Second, zipf)
			writer.state.Close() // Like SIGKILL, this abandons the unflushed writes and any rewrite.
			require.NoError(phase, directory.Close())
			directory = openDirectory(b, path, Options{})
			writer.state = directory.state.Load()
		}
	})
	benchmarkGet := func(drawNumber func() uint64) func(*testing.B) {
		return func(b *testing.B) {
			b.Helper()
			for b.Loop() {
				number := drawNumber()
				if found, err := writer.state.Get(formatFileKey('c', number), func([]byte) error { return nil }); found != (number < fileCount) {
					b.Fatalf("file %d: found is %v, error %v", number, found, err)
				}
			}
		}
	}
	b.Run("get-zipf", benchmarkGet(zipf.Uint64))
	b.Run("get-uniform", benchmarkGet(func() uint64 { return writer.random.Uint64N(fileCount) }))
	b.Run("get-absent", benchmarkGet(func() uint64 { return 2*fileCount + writer.random.Uint64N(fileCount) }))
	b.Run("snapshot", func(b *testing.B) { benchmarkSnapshot(b, directory) })
	require.NoError(b, directory.Close())
	b.Run("open-and-close", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, openDirectory(b, path, Options{}).Close())
		}
	})
}

func benchmarkSnapshot(b *testing.B, sender *Directory) {
	b.Helper()
	receiver := openDirectory(b, b.TempDir(), Options{})
	for b.Loop() {
		input, output := io.Pipe()
		go func() { output.CloseWithError(sender.WriteSnapshot(b.Context(), output)) }()
		snapshot, err := receiver.ReceiveSnapshot(b.Context(), input)
		require.NoError(b, err)
		require.NoError(b, snapshot.Install())
	}
}

// BenchmarkLog measures a synced append, alone and while the state takes 20,000 files per second.
func BenchmarkLog(b *testing.B) {
	b.Run("2KiB", func(b *testing.B) { benchmarkAppend(b, 2<<10, false) })
	b.Run("2KiB-busy", func(b *testing.B) { benchmarkAppend(b, 2<<10, true) })
	b.Run("256KiB", func(b *testing.B) { benchmarkAppend(b, 256<<10, false) })
	b.Run("open-1GiB", func(b *testing.B) { benchmarkOpenLog(b) })
}

func appendData(b *testing.B, directory *Directory, data []byte) {
	b.Helper()
	entry := &raftpb.Entry{Index: new(directory.Log().LastIndex() + 1), Term: new(uint64(1)), Data: data}
	require.NoError(b, directory.Log().Append(nil, []*raftpb.Entry{entry}))
}

func benchmarkAppend(b *testing.B, entryBytes int, isBusy bool) {
	b.Helper()
	directory := openDirectory(b, b.TempDir(), Options{})
	writer := newFileWriter(directory)
	var isDone atomic.Bool
	var background sync.WaitGroup
	defer background.Wait()
	defer isDone.Store(true)
	background.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); isBusy && !isDone.Load(); <-ticks {
			assert.NoError(b, writer.commitFiles(200, 0, writer.random.Uint64))
		}
	})
	b.SetBytes(int64(entryBytes))
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		if len(latencies)%256 == 0 {
			require.NoError(b, directory.Log().Truncate(math.MaxUint64, 256<<20))
		}
		appendData(b, directory, writer.content[:entryBytes])
		require.NoError(b, directory.Log().Sync())
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-us": 0.5, "p99-us": 0.99, "p999-us": 0.999, "max-us": 1} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)-1))].Microseconds()), unit)
	}
}

// benchmarkOpenLog appends 6 MiB, which is three seconds of the reference load, before each Open.
func benchmarkOpenLog(b *testing.B) {
	b.Helper()
	path, data := b.TempDir(), make([]byte, 2<<10)
	directory := openDirectory(b, path, Options{})
	for appendedBytes := 1 << 30; b.Loop(); appendedBytes = 6 << 20 {
		b.StopTimer()
		for range appendedBytes / len(data) {
			appendData(b, directory, data)
		}
		require.NoError(b, directory.Log().Sync())
		require.NoError(b, directory.Close())
		b.StartTimer()
		directory = openDirectory(b, path, Options{})
	}
}
