package state

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/memory"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// The flags of BenchmarkSteadyState and BenchmarkLargeFleet. The first four keep the size of the load if they are 0.
var (
	steadyFileCount    = flag.Int("file-count", 0, "number of files, a multiple of 1000")
	steadySessionCount = flag.Int("session-count", 0, "number of sessions, a multiple of 1000")
	steadyRateFactor   = flag.Float64("rate-factor", 0, "multiple of the reference rates")
	steadyGatewayCount = flag.Int("gateway-count", 0, "number of gateways that share the reads")
	steadyWriteRate    = flag.Float64("write-rate", 0,
		"additional overwrites of 256 bytes per second, of uniformly drawn files")
	steadyReadRate    = flag.Float64("read-rate", 0, "additional reads per second, of uniformly drawn files")
	steadyDuration    = flag.Duration("load-duration", 30*time.Second, "duration of the load")
	roundInterval     = flag.Duration("round-interval", 2*time.Millisecond, "time between two entries")
	isSubscriber      = flag.Bool("subscriber", false, "use the write buffer of a subscriber")
	usesHugePages     = flag.Bool("huge-pages", false, "use huge pages, as serve --role gateway does")
	hasColdPageCache  = flag.Bool("cold-page-cache", false, "evict the state from the page cache before the load")
	reusesLockPaths   = flag.Bool("reuse-lock-paths", true, "as the drill does; otherwise each job has a new lock")
	steadyProfilePath = flag.String("load-profile", "", "file for a CPU profile of the load")
	preloadPath       = flag.String("preload-directory", "",
		"data directory that keeps the preloaded files for later runs, on the file system of TMPDIR")
)

var (
	referenceFleet = fleetSize{
		fileCount: 1_000_000, sessionCount: 46_000, sessionsPerWorker: 8, gatewayCount: 4, rateFactor: 5,
		caller: &logwire.Caller{Principal: "fleet-worker"}, secret: []byte("0123456789abcdef"),
	}
	largeFleet = fleetSize{
		fileCount: 10_000_000, sessionCount: 200_000, sessionsPerWorker: 2, gatewayCount: 24, rateFactor: 5,
		groupShardCount: 1_000_000,
		caller:          &logwire.Caller{Principal: "fleet-worker"}, secret: []byte("0123456789abcdef"),
	}
)

func (s fleetSize) applyFlags() fleetSize {
	s.fileCount, s.sessionCount = cmp.Or(*steadyFileCount, s.fileCount), cmp.Or(*steadySessionCount, s.sessionCount)
	s.rateFactor, s.gatewayCount = cmp.Or(*steadyRateFactor, s.rateFactor), cmp.Or(*steadyGatewayCount, s.gatewayCount)
	return s
}

// crashingFS creates no file once isCrashed is set, so that Close cannot flush.
type crashingFS struct {
	vfs.FS
	isCrashed atomic.Bool
}

func (fs *crashingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isCrashed.Load() {
		return nil, unix.EIO
	}
	return fs.FS.Create(name, category)
}

// steadyReplica is a machine on a data directory.
type steadyReplica struct {
	*harness
	fs        *crashingFS
	directory *datadir.Directory
}

func openSteadyReplica(b *testing.B, path string) *steadyReplica {
	b.Helper()
	fs := &crashingFS{FS: vfs.Default}
	directory, err := datadir.Open(path, datadir.Options{FS: fs})
	require.NoError(b, err)
	if *isSubscriber {
		directory.EnlargeWriteBuffer()
	}
	return &steadyReplica{openHarness(b, directory.Store(), txn.DefaultBounds), fs, directory}
}

func (r *steadyReplica) createFiles(load *dispatchLoad, fileCount int, formatPath func(int) string) {
	const filesPerTransaction = 125
	for start := 0; start < fileCount; start += filesPerTransaction {
		transaction := new(wire.Transaction)
		for index := range filesPerTransaction {
			transaction.Operations = append(transaction.Operations,
				load.newPut(formatPath(start+index), load.drawFileSize(), 0))
		}
		r.requireSuccess(&wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
		r.events = nil
	}
}

// prepareDirectory returns a data directory with the files, sessions and shard locks of load, and its applied index.
func prepareDirectory(b *testing.B, load *dispatchLoad) (path string, appliedIndex uint64) {
	b.Helper()
	path = filepath.Join(b.TempDir(), "replica")
	preloaded := cmp.Or(*preloadPath, path)
	if _, err := os.Stat(preloaded); err != nil {
		r := openSteadyReplica(b, preloaded)
		r.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1 << 50}})
		r.createFiles(load, load.fileCount, formatDatasetPath)
		require.NoError(b, r.directory.Close())
	}
	if preloaded != path {
		// Hard links suffice: the store only appends to a file, and Open drops what its manifest does not cover.
		require.NoError(b, exec.Command("cp", "--archive", "--link", preloaded, path).Run())
		require.NoError(b, os.Remove(filepath.Join(path, "lockcell.lock")))
	}
	r := openSteadyReplica(b, path)
	r.createFiles(load, load.sessionCount/2, func(index int) string { return formatTaskPath("state", index) })
	load.firstSequencer = r.tx.Header.Sequencer + 1
	if load.caller != nil {
		const permissions = wire.PermissionRead | wire.PermissionWrite | wire.PermissionLock
		rule := &wire.AclRule{Path: "/", Principal: load.caller.Principal, Permissions: permissions}
		r.requireSuccess(newRequest(&wire.SetAcl{Rule: rule}))
	}
	load.firstSessionID = populateFleetAs(r.harness, load.sessionCount, load.caller, load.secret)
	if load.groupShardCount > 0 {
		var workerIDs []uint64
		for offset := 0; offset < load.sessionCount; offset += 4 {
			workerIDs = append(workerIDs, load.firstSessionID+uint64(offset))
		}
		assignLargeGroup(r.harness, load.groupShardCount, workerIDs, load.secret)
	}
	load.sequencer = r.tx.Header.Sequencer
	require.NoError(b, r.directory.Close())
	return path, r.Position().Index
}

// roundFile holds the encoded rounds of a load, so that their generation costs the measurement no CPU time or memory.
type roundFile struct {
	file                                 *os.File
	reader                               *bufio.Reader
	roundCount, commandCount, entryBytes int
	// firstIndex is the log index of the first round.
	firstIndex uint64
}

func writeRounds(b *testing.B, load *dispatchLoad, firstIndex uint64) *roundFile {
	b.Helper()
	file, err := os.Create(filepath.Join(b.TempDir(), "rounds"))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, file.Close()) })
	rounds := &roundFile{file: file, roundCount: int(*steadyDuration / *roundInterval), firstIndex: firstIndex}
	for range rounds.roundCount {
		entry, reads := load.generateRound()
		rounds.commandCount += len(entry.Batches[0].Commands)
		rounds.entryBytes += entry.SizeVT()
		for _, message := range []wire.Message{entry, reads} {
			_, err := file.Write(wire.AppendMessage(binary.AppendUvarint(nil, uint64(message.SizeVT())), message))
			require.NoError(b, err)
		}
	}
	return rounds
}

func (f *roundFile) rewind() {
	f.reader = bufio.NewReaderSize(io.NewSectionReader(f.file, 0, 1<<62), 256<<10)
}

func (f *roundFile) readMessage(b *testing.B) []byte { //nolint:thelper // Helper would dominate the profile.
	length, lengthErr := binary.ReadUvarint(f.reader)
	encoded := make([]byte, length)
	if _, err := io.ReadFull(f.reader, encoded); err != nil || lengthErr != nil {
		b.Fatal(errors.Join(lengthErr, err))
	}
	return encoded
}

// applyRounds decodes and applies entries, and checks the results of one gateway.
func (r *steadyReplica) applyRounds(entries ...Entry) error {
	output, err := r.Apply(entries, testGatewayNonce)
	for _, result := range output.Results {
		if getOutcome(result.Response) != result.Token {
			return fmt.Errorf("a command has result %v, expected outcome %d", result.Response, result.Token)
		}
	}
	return err
}

// readRounds performs the reads of the rounds that were applied together. Only the last round's outcomes are known.
func (r *steadyReplica) readRounds(rounds []*logwire.CommandBatch) (readCount int, err error) {
	for index, reads := range rounds {
		readCount += len(reads.Commands)
		for _, read := range reads.Commands {
			if response := r.Read(read.Request, nil); index == len(rounds)-1 && getOutcome(response) != read.Token {
				err = fmt.Errorf("%v returned %v, expected outcome %d", read.Request, response, read.Token)
			}
		}
	}
	return readCount, err
}

// readThreadTime returns the CPU time of the calling thread.
func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// runLoad reports as apply-cores the part of the time that Apply takes, which bounds the rate of a member. That
// includes its waits for the disk, a flush or a core. apply-cpu-cores omits them.
func (r *steadyReplica) runLoad(b *testing.B, rounds *roundFile) {
	b.Helper()
	const maxRoundsPerApply = 32
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	applyTimes := make([]time.Duration, 0, rounds.roundCount)
	var applyTime, applyCPUTime, readTime time.Duration
	var readCount int
	rounds.rewind()
	loadStart := time.Now()
	for roundIndex := 0; roundIndex < rounds.roundCount; {
		// Like a member, it applies all entries that have arrived in one call.
		var entries []Entry
		var reads []*logwire.CommandBatch
		time.Sleep(time.Duration(roundIndex)**roundInterval - time.Since(loadStart))
		endIndex := min(int(time.Since(loadStart) / *roundInterval)+1, roundIndex+maxRoundsPerApply, rounds.roundCount)
		for ; roundIndex < endIndex; roundIndex++ {
			index := rounds.firstIndex + uint64(roundIndex)
			entries = append(entries, Entry{Index: index, Term: 1, EncodedBody: rounds.readMessage(b)})
			reads = append(reads, new(logwire.CommandBatch))
			if err := reads[len(reads)-1].UnmarshalVTUnsafe(rounds.readMessage(b)); err != nil {
				b.Fatal(err)
			}
		}
		applyStart, cpuTimeBefore := time.Now(), readThreadTime()
		applyErr := r.applyRounds(entries...)
		readStart := time.Now()
		applyCPUTime += readThreadTime() - cpuTimeBefore
		addedReadCount, readErr := r.readRounds(reads)
		if applyErr != nil || readErr != nil {
			b.Fatal(errors.Join(applyErr, readErr))
		}
		readTime, applyTime = readTime+time.Since(readStart), applyTime+readStart.Sub(applyStart)
		readCount += addedReadCount
		applyTimes = append(applyTimes, readStart.Sub(applyStart))
	}
	slices.Sort(applyTimes)
	b.ReportMetric(time.Since(loadStart).Seconds(), "load-s")
	b.ReportMetric(applyTime.Seconds()/steadyDuration.Seconds(), "apply-cores")
	b.ReportMetric(applyCPUTime.Seconds()/steadyDuration.Seconds(), "apply-cpu-cores")
	b.ReportMetric(float64(rounds.commandCount)/steadyDuration.Seconds(), "commands/s")
	b.ReportMetric(float64(rounds.entryBytes)/1e6/steadyDuration.Seconds(), "log-MB/s")
	b.ReportMetric(applyTime.Seconds()*1e6/float64(rounds.commandCount), "us/command")
	b.ReportMetric(readTime.Seconds()*1e6/float64(max(readCount, rounds.roundCount)), "us/read")
	b.ReportMetric(applyTimes[len(applyTimes)*99/100].Seconds()*1e3, "p99-apply-ms")
	b.ReportMetric(applyTimes[len(applyTimes)-1].Seconds()*1e3, "max-apply-ms")
}

// readProcessUsage returns cumulative figures by the unit of their rate. It uses the units of Linux.
func readProcessUsage() map[string]float64 {
	const blockBytes = 512
	var usage unix.Rusage
	var memory runtime.MemStats
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	runtime.ReadMemStats(&memory)
	return map[string]float64{
		"cores":     time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		"disk-MB/s": float64(usage.Oublock) * blockBytes / 1e6, "heap-MB/s": float64(memory.TotalAlloc) / 1e6,
	}
}

// reportUsage reports the resources that the process uses during run.
func reportUsage(b *testing.B, run func()) {
	b.Helper()
	const resetPeakResident = "5"
	debug.FreeOSMemory()
	require.NoError(b, os.WriteFile("/proc/self/clear_refs", []byte(resetPeakResident), 0))
	if *steadyProfilePath != "" {
		profile, err := os.Create(*steadyProfilePath)
		require.NoError(b, err)
		defer profile.Close()
		require.NoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	before := readProcessUsage()
	run()
	for unit, after := range readProcessUsage() {
		b.ReportMetric((after-before[unit])/steadyDuration.Seconds(), unit)
	}
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(b, err)
	var peakKiB float64
	_, err = fmt.Sscanf(string(status[strings.Index(string(status), "VmHWM:"):]), "VmHWM: %f", &peakKiB)
	require.NoError(b, err)
	b.ReportMetric(peakKiB*1024/1e6, "resident-MB")
}

// BenchmarkSteadyState runs a multiple of the reference load in real time on a data directory, from empty caches,
// and checks every response. It then restarts as after a crash. Run it alone, with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) { runSteadyLoad(b, referenceFleet.applyFlags()) }

// BenchmarkLargeFleet is BenchmarkSteadyState for 100,000 workers and 10,000,000 files, which take 10 GB of disk.
// It shows whether one log is enough: see journal/decisions/one-log.md.
func BenchmarkLargeFleet(b *testing.B) { runSteadyLoad(b, largeFleet.applyFlags()) }

// evictFromPageCache takes a directory whose files are synced.
func evictFromPageCache(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

func runSteadyLoad(b *testing.B, size fleetSize) {
	b.Helper()
	if *usesHugePages {
		memory.RequestHugePages()
	}
	load := newDispatchLoad(size)
	path, appliedIndex := prepareDirectory(b, load)
	rounds := writeRounds(b, load, appliedIndex+1)
	if *hasColdPageCache {
		require.NoError(b, evictFromPageCache(path))
	}
	r := openSteadyReplica(b, path)
	reportUsage(b, func() { r.runLoad(b, rounds) })
	b.ReportMetric(0, "ns/op")

	expected := r.Position()
	r.fs.isCrashed.Store(true)
	_ = r.directory.Close()
	debug.FreeOSMemory()
	start := time.Now()
	r = openSteadyReplica(b, path)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	b.ReportMetric(float64(expected.Index-r.Position().Index)*roundInterval.Seconds(), "unflushed-s")
	var replayTime time.Duration
	rounds.rewind()
	for index := rounds.firstIndex; index <= expected.Index; index++ {
		if entry, _ := rounds.readMessage(b), rounds.readMessage(b); index > r.Position().Index {
			start = time.Now()
			err := r.applyRounds(Entry{Index: index, Term: 1, EncodedBody: entry})
			replayTime += time.Since(start)
			require.NoError(b, err)
		}
	}
	require.Equal(b, expected, r.Position())
	b.ReportMetric(replayTime.Seconds()*1e3, "replay-ms")
	require.NoError(b, r.directory.Close())
}
