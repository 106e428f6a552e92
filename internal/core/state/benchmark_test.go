package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

const (
	benchmarkSessionCount = 46000
	benchmarkWorkerCount  = 6000
	benchmarkFileCount    = 1_000_000
	benchmarkFileBytes    = 256
	commandsPerEntry      = 200
)

// benchmarkLoad generates requests for a machine on Pebble.
type benchmarkLoad struct {
	*harness
	source         *rand.ChaCha8
	random         *rand.Rand
	zipf           *rand.Zipf
	firstSessionID uint64
	requestCount   uint64
}

func newBenchmarkLoad(b *testing.B, sessionCount, fileCount int) *benchmarkLoad {
	b.Helper()
	directory, err := datadir.Open(b.TempDir(), datadir.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, directory.Close()) })
	l := &benchmarkLoad{harness: openHarness(b, directory.Store(), defaultBounds), source: rand.NewChaCha8([32]byte{})}
	l.random = rand.New(l.source)
	l.zipf = rand.NewZipf(l.random, 1.01, 1, benchmarkFileCount-1)
	l.applyLogEntry(&wire.Entry{Initialize: &wire.Initialize{Floor: 1 << 50}})
	l.firstSessionID = populateFleet(l.harness, sessionCount)
	l.applyRequests(fileCount, func() *wire.Request { return l.newWrite(l.requestCount) })
	l.waitUntilFlushed()
	return l
}

func (l *benchmarkLoad) waitUntilFlushed() {
	require.Eventually(l.t, func() bool { return l.store.DurableIndex() == l.Position().Index }, time.Minute, 10*time.Millisecond)
}

func getBenchmarkPath(index uint64) string {
	return fmt.Sprintf("/dispatch/files/%04d/%07d", index/1000, index)
}

// drawHotIndex spreads the popular files over the key space.
func (l *benchmarkLoad) drawHotIndex() uint64 { return l.zipf.Uint64() * 7919 % benchmarkFileCount }

func (l *benchmarkLoad) newWrite(index uint64) *wire.Request {
	content := make([]byte, benchmarkFileBytes)
	_, _ = l.source.Read(content)
	return newPutRequest(getBenchmarkPath(index), content)
}

func (l *benchmarkLoad) addSessionID(request *wire.Request) *wire.Request {
	number := l.requestCount + 2
	request.Id = &wire.RequestId{SessionId: l.firstSessionID + l.random.Uint64N(benchmarkWorkerCount), Number: number, LowestOutstanding: number}
	return request
}

// newLockRequest fills one entry with acquires and the next with their releases.
func (l *benchmarkLoad) newLockRequest() *wire.Request {
	entryIndex, commandIndex := l.requestCount/commandsPerEntry, l.requestCount%commandsPerEntry
	lockIndex := (entryIndex/2*commandsPerEntry + commandIndex) * 7919 % 20000
	path, sessionID := fmt.Sprint("/dispatch/jobs/", lockIndex), l.firstSessionID+lockIndex
	if entryIndex%2 == 0 {
		return newRequest(&wire.Acquire{Path: path, SessionId: sessionID})
	}
	return newRequest(&wire.Release{Path: path, SessionId: sessionID, Sequencer: l.header.Sequencer - commandsPerEntry + 1 + commandIndex})
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading)
	return time.Duration(reading.Nano())
}

// serialCost excludes the generation of requests. Other processes affect cpuTime less than wallTime.
type serialCost struct{ wallTime, cpuTime time.Duration }

func (c *serialCost) measureCall(call func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, cpuStart := time.Now(), readThreadCPUTime()
	call()
	c.wallTime, c.cpuTime = c.wallTime+time.Since(start), c.cpuTime+readThreadCPUTime()-cpuStart
}

func (c *serialCost) reportMetrics(b *testing.B) {
	b.Helper()
	b.ReportMetric(float64(c.wallTime)/float64(b.N), "ns/op")
	b.ReportMetric(float64(c.cpuTime)/float64(b.N), "cpu-ns/op")
}

func (l *benchmarkLoad) applyRequests(requestCount int, generate func() *wire.Request) *serialCost {
	cost := new(serialCost)
	requests := make([]*wire.Request, commandsPerEntry)
	for ; requestCount > 0; requestCount -= commandsPerEntry {
		for index := range requests {
			requests[index] = generate()
			l.requestCount++
		}
		entry := Entry{Index: l.Position().Index + 1, Body: newLogEntry(nil, requests...)}
		const gatewayCount = 5
		var output Output
		var err error
		cost.measureCall(func() { output, err = l.Apply([]Entry{entry}, testGatewayNonce+entry.Index%gatewayCount) })
		require.NoError(l.t, err)
		for _, result := range output.Results {
			require.Nil(l.t, result.Response.Error)
		}
	}
	return cost
}

// BenchmarkRequests measures one request with a million files and the sessions and locks of the
// reference load. Run it with -benchtime 400000x.
func BenchmarkRequests(b *testing.B) {
	l := newBenchmarkLoad(b, benchmarkSessionCount, benchmarkFileCount)
	nextFileIndex := uint64(benchmarkFileCount)
	for _, benchmark := range []struct {
		name     string
		generate func() *wire.Request
	}{
		{"OverwriteZipf", func() *wire.Request { return l.addSessionID(l.newWrite(l.drawHotIndex())) }},
		{"OverwriteUniform", func() *wire.Request { return l.addSessionID(l.newWrite(l.random.Uint64N(benchmarkFileCount))) }},
		{"Create", func() *wire.Request {
			nextFileIndex++
			return l.addSessionID(l.newWrite(nextFileIndex))
		}},
		{"OverwriteZipfWithKey", func() *wire.Request {
			request := l.newWrite(l.drawHotIndex())
			request.Id = &wire.RequestId{Key: fmt.Sprint(l.random.Uint64())}
			return request
		}},
		{"Lock", func() *wire.Request { return l.addSessionID(l.newLockRequest()) }},
		{"Renew", func() *wire.Request {
			return newRequest(&wire.RenewSessions{SessionIds: []uint64{l.firstSessionID + l.random.Uint64N(benchmarkSessionCount)}})
		}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			const pairSize = 2 * commandsPerEntry
			l.applyRequests((b.N+pairSize-1)/pairSize*pairSize, benchmark.generate).reportMetrics(b)
		})
	}
	b.Run("ReadZipf", func(b *testing.B) {
		requests := make([]*wire.Request, b.N)
		for index := range requests {
			requests[index] = newRequest(&wire.GetFile{Path: getBenchmarkPath(l.drawHotIndex())})
		}
		var cost serialCost
		cost.measureCall(func() {
			for _, request := range requests {
				if err := l.Read(request, nil).Error; err != nil {
					b.Fatal(err)
				}
			}
		})
		cost.reportMetrics(b)
	})
}

// BenchmarkOpen also reports the heap of the opened machine. Run it with -benchtime 5x.
func BenchmarkOpen(b *testing.B) {
	for _, sessionCount := range []int{benchmarkSessionCount, 400000} {
		l := newBenchmarkLoad(b, sessionCount, 0)
		b.Run(fmt.Sprint(sessionCount), func(b *testing.B) {
			runtime.GC()
			liveBefore, scannableBefore := readHeapBytes()
			var cost serialCost
			var opened *harness
			for range b.N {
				cost.measureCall(func() { opened = openHarness(b, l.store, defaultBounds) })
			}
			live, scannable := readHeapBytes()
			runtime.KeepAlive(opened)
			cost.reportMetrics(b)
			b.ReportMetric(float64(live-liveBefore)/1e6, "heap-MB")
			b.ReportMetric(float64(scannable-scannableBefore)/1e6, "scannable-MB")
		})
	}
}
