package state

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	steadyFileCount    = flag.Int("file-count", 1_000_000, "files in BenchmarkSteadyState, a multiple of 200")
	steadySessionCount = flag.Int("session-count", benchmarkSessionCount, "sessions in BenchmarkSteadyState, a multiple of 1000")
	steadyRateFactor   = flag.Float64("rate-factor", 10, "multiple of the reference rates in BenchmarkSteadyState")
	steadyDuration     = flag.Duration("load-duration", 30*time.Second, "duration of the load in BenchmarkSteadyState")
	steadyIsUniform    = flag.Bool("uniform", false, "draw files uniformly instead of with Zipf popularity")
	steadyProfilePath  = flag.String("load-profile", "", "file for a CPU profile of BenchmarkSteadyState without its preload")
)

// The reference load, as one of four gateways sees it.
const (
	writesPerSecond         = 1500
	lockOperationsPerSecond = 4000
	readsPerSecond          = 3750
	renewalInterval         = 4 * time.Second
	renewalsPerRequest      = 8
	jobHoldTime             = 100 * time.Millisecond
	entryInterval           = time.Millisecond
)

// steadyLoad applies and reads at fixed rates. A file's content starts with its index and version.
type steadyLoad struct {
	*benchmarkLoad
	// versions holds each file's newest version whose Apply has returned.
	versions     []atomic.Uint32
	writtenFiles []uint64
	applyTimes   []time.Duration
	// jobs are visited in turn, alternately for an acquire and for a release.
	jobs                                []wire.Release
	writeCount, lockCount, renewalCount int
}

func drawFileSize(random *rand.Rand) int {
	low, high := 64.0, 1024.0
	if quantile := random.Float64(); quantile >= 0.998 {
		low, high = 10<<10, 256<<10
	} else if quantile >= 0.9 {
		low, high = 1<<10, 10<<10
	}
	return int(low * math.Pow(high/low, random.Float64()))
}

func formatSteadyPath(index uint64) string {
	return "/drill/files/" + strconv.FormatUint(index/1000, 10) + "/" + strconv.FormatUint(index%1000, 10)
}

func newFileSampler(random *rand.Rand) func() uint64 {
	fileCount := uint64(*steadyFileCount)
	if *steadyIsUniform {
		return func() uint64 { return random.Uint64N(fileCount) }
	}
	ranks := rand.NewZipf(random, 1.01, 1, fileCount-1)
	return func() uint64 { return ranks.Uint64() * math.MaxInt32 % fileCount }
}

// newFileRequest avoids newRequest, whose reflection takes longer than Apply.
func (l *steadyLoad) newFileRequest(kind wire.FileOperation_Kind, path string, content []byte) *wire.Request {
	return l.addSessionID(&wire.Request{Operation: &wire.Request_Transaction{
		Transaction: &wire.Transaction{Operations: []*wire.FileOperation{{Kind: kind, Path: path, Content: content}}},
	}})
}

// newVersionedWrite uses the index of the next entry as the version.
func (l *steadyLoad) newVersionedWrite(path string, fileIndex uint64) *wire.Request {
	content := make([]byte, drawFileSize(l.random))
	_, _ = l.source.Read(content)
	binary.LittleEndian.PutUint64(content, fileIndex<<32|(l.Position().Index+1))
	return l.newFileRequest(wire.FileOperation_PUT, path, content)
}

// newMixedWrite returns 60% overwrites, 20% writes of shard states, 10% creates and 10% deletes.
func (l *steadyLoad) newMixedWrite(drawFile func() uint64) *wire.Request {
	const cycleLength, orderLifetime = 10, 1000
	l.writeCount++
	switch cycle, step := l.writeCount/cycleLength, l.writeCount%cycleLength; {
	case step == 0:
		return l.newVersionedWrite("/drill/orders/"+strconv.Itoa(cycle), 0)
	case step == 1 && cycle > orderLifetime:
		return l.newFileRequest(wire.FileOperation_DELETE, "/drill/orders/"+strconv.Itoa(cycle-orderLifetime), nil)
	case step < 4:
		return l.newVersionedWrite("/drill/state/"+strconv.Itoa(l.random.IntN(*steadySessionCount/2)), 0)
	}
	index := drawFile()
	l.writtenFiles = append(l.writtenFiles, index)
	return l.newVersionedWrite(formatSteadyPath(index), index)
}

// newJobRequest advances sequencer, the newest one granted, if it returns an acquire.
func (l *steadyLoad) newJobRequest(sequencer *uint64) (request *wire.Request) {
	l.lockCount++
	jobIndex := l.lockCount % len(l.jobs)
	job, path := &l.jobs[jobIndex], "/drill/jobs/"+strconv.Itoa(jobIndex)
	if job.Sequencer == 0 {
		*sequencer++
		job.SessionId, job.Sequencer = l.firstSessionID+l.random.Uint64N(uint64(*steadySessionCount)), *sequencer
		request = &wire.Request{Operation: &wire.Request_Acquire{
			Acquire: &wire.Acquire{Path: path, SessionId: job.SessionId},
		}}
	} else {
		request = &wire.Request{Operation: &wire.Request_Release{
			Release: &wire.Release{Path: path, SessionId: job.SessionId, Sequencer: job.Sequencer},
		}}
		job.Sequencer = 0
	}
	l.addSessionID(request).Id.SessionId = job.SessionId
	return request
}

func (l *steadyLoad) newRenewal() *wire.Request {
	sessionIDs := make([]uint64, renewalsPerRequest)
	for index := range sessionIDs {
		l.renewalCount++
		sessionIDs[index] = l.firstSessionID + uint64(l.renewalCount*7919%*steadySessionCount)
	}
	return &wire.Request{Operation: &wire.Request_RenewSessions{
		RenewSessions: &wire.RenewSessions{SessionIds: sessionIDs},
	}}
}

func countDue(elapsed time.Duration, referenceRate float64) int {
	return int(elapsed.Seconds() * referenceRate * *steadyRateFactor)
}

func (l *steadyLoad) generateRequests(elapsed time.Duration, drawFile func() uint64) (requests []*wire.Request) {
	for ; l.writeCount < countDue(elapsed, writesPerSecond); l.requestCount++ {
		requests = append(requests, l.newMixedWrite(drawFile))
	}
	for sequencer := l.header.Sequencer; l.lockCount < countDue(elapsed, lockOperationsPerSecond); l.requestCount++ {
		requests = append(requests, l.newJobRequest(&sequencer))
	}
	for l.renewalCount < int(elapsed*time.Duration(*steadySessionCount)/renewalInterval) {
		requests = append(requests, l.newRenewal())
	}
	return requests
}

// pacedCost is the cost of the measured calls of one thread. overhead is its other CPU time.
type pacedCost struct {
	serialCost
	overhead time.Duration
}

// runPaced calls step once for each entryInterval of the load, never early.
func (c *pacedCost) runPaced(step func(elapsed time.Duration)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, cpuStart := time.Now(), readThreadCPUTime()
	for elapsed := entryInterval; elapsed <= *steadyDuration; elapsed += entryInterval {
		time.Sleep(elapsed - time.Since(start))
		step(elapsed)
	}
	c.overhead = readThreadCPUTime() - cpuStart - c.cpuTime
}

func (l *steadyLoad) runMutations(b *testing.B, cost *pacedCost) {
	b.Helper()
	drawFile := newFileSampler(l.random)
	cost.runPaced(func(elapsed time.Duration) {
		entry := Entry{Index: l.Position().Index + 1, Body: newLogEntry(nil, l.generateRequests(elapsed, drawFile)...)}
		entry.Body.ClockAdvanceNs, entry.Body.TimeUnixUs = int64(entryInterval), time.Now().UnixMicro()
		var output Output
		var err error
		start := time.Now()
		cost.measureCall(func() { output, err = l.Apply([]Entry{entry}, testGatewayNonce) })
		l.applyTimes = append(l.applyTimes, time.Since(start))
		require.NoError(b, err)
		for _, result := range output.Results {
			if result.Response.Error != nil {
				b.Fatal(result.Response.Error)
			}
		}
		for _, index := range l.writtenFiles {
			l.versions[index].Store(uint32(entry.Index))
		}
		l.writtenFiles = l.writtenFiles[:0]
	})
}

// runReads asks for an absent file in every tenth read.
func (l *steadyLoad) runReads(b *testing.B, cost *pacedCost) {
	b.Helper()
	const absentIndex = math.MaxUint64
	type read struct {
		fileIndex  uint64
		minVersion uint32
		request    *wire.Request
		response   *wire.Response
	}
	var reads []read
	drawFile, readCount := newFileSampler(rand.New(rand.NewPCG(rand.Uint64(), 0))), 0
	cost.runPaced(func(elapsed time.Duration) {
		for reads = reads[:0]; readCount < countDue(elapsed, readsPerSecond); readCount++ {
			index := drawFile()
			path, minVersion := formatSteadyPath(index), l.versions[index].Load()
			if readCount%10 == 0 {
				path, index = path+".absent", absentIndex
			}
			reads = append(reads, read{fileIndex: index, minVersion: minVersion, request: &wire.Request{Operation: &wire.Request_GetFile{
				GetFile: &wire.GetFile{Path: path},
			}}})
		}
		cost.measureCall(func() {
			for index := range reads {
				reads[index].response = l.Read(reads[index].request, nil)
			}
		})
		for _, r := range reads {
			isCorrect := r.fileIndex == absentIndex && r.response.Error.GetCode() == wire.Code_NOT_FOUND
			if r.response.Error == nil {
				prefix := binary.LittleEndian.Uint64(r.response.GetFile().Content)
				isCorrect = prefix>>32 == r.fileIndex && uint32(prefix) >= r.minVersion
			}
			if !isCorrect && !b.Failed() {
				b.Errorf("%v returned %v, expected at least version %d", r.request, r.response, r.minVersion)
			}
		}
	})
}

// processUsage has the units of Linux.
type processUsage struct{ cpuSeconds, writtenMB, peakResidentMB float64 }

func readProcessUsage() processUsage {
	const blockBytes = 512
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return processUsage{
		cpuSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		writtenMB:  float64(usage.Oublock) * blockBytes / 1e6, peakResidentMB: float64(usage.Maxrss<<10) / 1e6,
	}
}

// BenchmarkSteadyState runs a multiple of the reference load in real time on a data directory, with
// new data, and checks every response. Run it alone, with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) {
	l := &steadyLoad{
		benchmarkLoad: newBenchmarkLoad(b, *steadySessionCount, 0),
		versions:      make([]atomic.Uint32, *steadyFileCount),
		jobs:          make([]wire.Release, countDue(jobHoldTime, lockOperationsPerSecond)),
	}
	l.source.Seed([32]byte(fmt.Appendf(nil, "%032d", rand.Uint64())))
	l.applyRequests(*steadyFileCount, func() *wire.Request { return l.newVersionedWrite(formatSteadyPath(l.requestCount), l.requestCount) })
	l.waitUntilFlushed()
	if *steadyProfilePath != "" {
		profile, err := os.Create(*steadyProfilePath)
		require.NoError(b, err)
		defer profile.Close()
		require.NoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}

	var applyCost, readCost pacedCost
	var reader sync.WaitGroup
	start, before := time.Now(), readProcessUsage()
	reader.Go(func() { l.runReads(b, &readCost) })
	l.runMutations(b, &applyCost)
	reader.Wait()
	after, seconds := readProcessUsage(), steadyDuration.Seconds()
	totalSeconds := after.cpuSeconds - before.cpuSeconds - (applyCost.overhead + readCost.overhead).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(start).Seconds(), "load-s")
	b.ReportMetric(before.cpuSeconds, "preload-cpu-s")
	b.ReportMetric(before.writtenMB, "preload-MB")
	b.ReportMetric(float64(applyCost.cpuTime.Microseconds())/float64(l.writeCount+l.lockCount), "us/mutation")
	b.ReportMetric(float64(readCost.cpuTime.Microseconds())/float64(countDue(*steadyDuration, readsPerSecond)), "us/read")
	b.ReportMetric((totalSeconds-(applyCost.cpuTime+readCost.cpuTime).Seconds())/seconds, "background-cores")
	b.ReportMetric(totalSeconds/seconds, "total-cores")
	b.ReportMetric((after.writtenMB-before.writtenMB)/seconds, "written-MB/s")
	b.ReportMetric(after.peakResidentMB, "resident-MB")
	slices.Sort(l.applyTimes)
	b.ReportMetric(l.applyTimes[len(l.applyTimes)*999/1000].Seconds()*1e3, "apply-p99.9-ms")
	start = time.Now()
	openHarness(b, l.store, defaultBounds)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
}
