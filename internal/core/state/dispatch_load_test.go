package state

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	dispatchDirectory = "/drill/tasks/1"
	jobHoldTime       = 250 * time.Millisecond
	renewalInterval   = 4 * time.Second
)

// fleetSize describes a load. Its counts of files and sessions are multiples of 1,000.
type fleetSize struct {
	fileCount, sessionCount int
	// The first of a worker's sessionsPerWorker sessions identifies its writes.
	sessionsPerWorker, gatewayCount int
	// rateFactor multiplies the rates of the reference load.
	rateFactor float64
	// A quarter of the sessions share the groupShardCount shards of one group, which do not move.
	groupShardCount int
	// Every command has caller and secret, which may be nil.
	caller *logwire.Caller
	secret []byte
}

// dispatchLoad generates the requests of drills/rookline.drill, as one gateway sees them. The token of
// each command is its expected outcome, as getOutcome returns it.
type dispatchLoad struct {
	fleetSize
	source *rand.ChaCha8
	random *rand.Rand
	ranks  *rand.Zipf

	firstSessionID, firstSequencer, sequencer uint64
	// A file's content starts with its version, which is 0 for a preloaded file.
	versionByPath map[string]uint64

	roundIndex, renewedCount, pathCount int
	requestCount                        uint64
	actionsByRound                      map[int][]func()
	freeLockPaths, createdPaths         []string
	entry                               *logwire.Entry
	reads                               *logwire.CommandBatch
}

func newDispatchLoad(size fleetSize) *dispatchLoad {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
	l := &dispatchLoad{
		source: rand.NewChaCha8(seed), fleetSize: size, requestCount: 1,
		versionByPath: map[string]uint64{}, actionsByRound: map[int][]func(){},
	}
	l.random = rand.New(l.source)
	l.ranks = rand.NewZipf(l.random, 1.01, 1, uint64(l.fileCount-1))
	return l
}

func getErrorOutcome(code wire.Code) uint64 { return math.MaxUint64 - uint64(code) }

// getOutcome returns an error, a file's version, a granted sequencer or 0.
func getOutcome(response *wire.Response) uint64 {
	if response.Error != nil {
		return getErrorOutcome(response.Error.Code)
	}
	if file := response.GetFile(); file != nil {
		return binary.LittleEndian.Uint64(file.Content)
	}
	return response.GetAcquire().GetSequencer()
}

func formatDatasetPath(index int) string {
	return "/drill/files/" + strconv.Itoa(index/1000) + "/" + strconv.Itoa(index%1000)
}

func formatTaskPath(directory string, index int) string {
	return dispatchDirectory + "/" + directory + "/" + strconv.Itoa(index)
}

func (l *dispatchLoad) drawDatasetPath() string {
	return formatDatasetPath(int(l.ranks.Uint64() * math.MaxInt32 % uint64(l.fileCount)))
}

func (l *dispatchLoad) drawShard() int { return l.random.IntN(l.sessionCount / 2) }

func (l *dispatchLoad) drawFileSize() int {
	low, high := 64.0, 1024.0
	if quantile := l.random.Float64(); quantile >= 0.998 {
		low, high = 10<<10, 256<<10
	} else if quantile >= 0.9 {
		low, high = 1<<10, 10<<10
	}
	return int(low * math.Pow(high/low, l.random.Float64()))
}

func (l *dispatchLoad) newPut(path string, sizeBytes int, version uint64) *wire.FileOperation {
	content := make([]byte, sizeBytes)
	_, _ = l.source.Read(content)
	binary.LittleEndian.PutUint64(content, version)
	return &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: content}
}

func (l *dispatchLoad) addMutation(sessionID, expected uint64, request *wire.Request) {
	l.requestCount++
	if sessionID != 0 {
		request.Id = &wire.RequestId{SessionId: sessionID, Number: l.requestCount, LowestOutstanding: l.requestCount}
	}
	request.SessionSecret = l.secret
	batch := l.entry.Batches[0]
	batch.Commands = append(batch.Commands, &logwire.Command{Token: expected, Caller: l.caller, Request: request})
}

func (l *dispatchLoad) addWrite(operation *wire.FileOperation, conditions ...*wire.Condition) {
	sessionID := l.firstSessionID + uint64(l.random.IntN(l.sessionCount/l.sessionsPerWorker)*l.sessionsPerWorker)
	transaction := &wire.Transaction{Conditions: conditions, Operations: []*wire.FileOperation{operation}}
	l.addMutation(sessionID, 0, &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
}

func (l *dispatchLoad) putFile(path string, sizeBytes int, conditions ...*wire.Condition) {
	l.versionByPath[path] = l.requestCount
	l.addWrite(l.newPut(path, sizeBytes, l.requestCount), conditions...)
}

func (l *dispatchLoad) writeShardState() {
	shard := l.drawShard()
	fence := &wire.Condition{
		Kind: wire.Condition_SEQUENCER, Path: formatShardPath(shard), Value: l.firstSequencer + uint64(shard),
	}
	l.putFile(formatTaskPath("state", shard), l.drawFileSize(), fence)
}

func (l *dispatchLoad) createOrDeleteFile() {
	if len(l.createdPaths) > 0 && l.random.IntN(2) == 0 {
		l.addWrite(&wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: l.createdPaths[0]})
		l.createdPaths = l.createdPaths[1:]
		return
	}
	l.pathCount++
	path := formatTaskPath("orders", l.pathCount)
	l.createdPaths = append(l.createdPaths, path)
	l.putFile(path, l.drawFileSize(), &wire.Condition{Kind: wire.Condition_ABSENT, Path: path})
}

func (l *dispatchLoad) scheduleAction(delay time.Duration, action func()) {
	roundIndex := l.roundIndex + int(delay / *roundInterval)
	l.actionsByRound[roundIndex] = append(l.actionsByRound[roundIndex], action)
}

// startJob acquires a lock. In a contended job, a second session queues for it and holds it next.
func (l *dispatchLoad) startJob(isContended bool) {
	if len(l.freeLockPaths) == 0 {
		l.pathCount++
		l.freeLockPaths = append(l.freeLockPaths, formatTaskPath("jobs", l.pathCount))
	}
	path, holderID := l.freeLockPaths[0], l.firstSessionID+uint64(l.random.IntN(l.sessionCount))
	l.freeLockPaths = l.freeLockPaths[1:]
	l.sequencer++
	sequencer := l.sequencer
	acquire := func(sessionID, expected uint64) {
		l.addMutation(sessionID, expected,
			&wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{
				Path: path, SessionId: sessionID, Wait: true,
			}}})
	}
	release := func() {
		l.addMutation(holderID, 0, &wire.Request{Operation: &wire.Request_Release{Release: &wire.Release{
			Path: path, SessionId: holderID, Sequencer: sequencer,
		}}})
	}
	acquire(holderID, sequencer)
	duration := jobHoldTime
	if isContended {
		duration *= 2
		contenderID := l.firstSessionID + (holderID-l.firstSessionID+uint64(1+l.random.IntN(l.sessionCount-1)))%uint64(
			l.sessionCount)
		l.scheduleAction(jobHoldTime/2, func() { acquire(contenderID, 0) })
		l.scheduleAction(jobHoldTime, func() {
			release()
			l.sequencer++
			holderID, sequencer = contenderID, l.sequencer
		})
	}
	l.scheduleAction(duration, func() {
		release()
		if *reusesLockPaths {
			l.freeLockPaths = append(l.freeLockPaths, path)
		}
	})
}

func (l *dispatchLoad) renewWorker() {
	l.renewedCount++
	renewal := &wire.RenewSessions{Number: uint64(l.renewedCount)}
	for index := range l.sessionsPerWorker {
		renewal.SessionIds = append(renewal.SessionIds,
			l.firstSessionID+uint64((l.renewedCount*l.sessionsPerWorker+index)*7919%l.sessionCount))
	}
	l.addMutation(0, 0, &wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}})
}

func (l *dispatchLoad) addFileRead(path string, expected uint64) {
	request := &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}}
	l.reads.Commands = append(l.reads.Commands, &logwire.Command{Token: expected, Request: request})
}

func (l *dispatchLoad) readFile(path string) { l.addFileRead(path, l.versionByPath[path]) }

func (l *dispatchLoad) checkSequencer(offset, expected uint64) {
	shard := l.drawShard()
	check := &wire.CheckSequencer{Path: formatShardPath(shard), Sequencer: l.firstSequencer + uint64(shard) + offset}
	request := &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}}
	l.reads.Commands = append(l.reads.Commands, &logwire.Command{Token: expected, Request: request})
}

// generateArrivals calls arrive for the current round's part of a Poisson process.
func (l *dispatchLoad) generateArrivals(ratePerSecond float64, arrive func()) {
	for end := l.random.ExpFloat64(); end < ratePerSecond*roundInterval.Seconds(); end += l.random.ExpFloat64() {
		arrive()
	}
}

// generateRound returns the next entry, and the reads that follow it.
func (l *dispatchLoad) generateRound() (*logwire.Entry, *logwire.CommandBatch) {
	rateFactor := l.rateFactor
	l.roundIndex++
	l.entry, l.reads = &logwire.Entry{ClockAdvanceNs: int64(*roundInterval), TimeUnixUs: time.Now().UnixMicro()},
		new(logwire.CommandBatch)
	l.entry.Batches = []*logwire.CommandBatch{{GatewayNonce: testGatewayNonce + uint64(l.roundIndex%l.gatewayCount)}}
	for _, action := range l.actionsByRound[l.roundIndex] {
		action()
	}
	delete(l.actionsByRound, l.roundIndex)
	for time.Duration(
		l.renewedCount*l.sessionsPerWorker)*renewalInterval < time.Duration(
		l.roundIndex*l.sessionCount)**roundInterval {
		l.renewWorker()
	}
	l.generateArrivals(*steadyWriteRate, func() { l.putFile(formatDatasetPath(l.random.IntN(l.fileCount)), 256) })
	l.generateArrivals(rateFactor*750, func() { l.putFile(l.drawDatasetPath(), l.drawFileSize()) })
	l.generateArrivals(rateFactor*450, l.writeShardState)
	l.generateArrivals(rateFactor*300, l.createOrDeleteFile)
	l.generateArrivals(rateFactor*1600, func() { l.startJob(false) })
	l.generateArrivals(rateFactor*200, func() { l.startJob(true) })
	l.generateArrivals(*steadyReadRate, func() { l.readFile(formatDatasetPath(l.random.IntN(l.fileCount))) })
	rateFactor /= float64(l.gatewayCount)
	l.generateArrivals(rateFactor*11250, func() { l.readFile(l.drawDatasetPath()) })
	l.generateArrivals(rateFactor*750, func() { l.readFile(formatTaskPath("state", l.drawShard())) })
	l.generateArrivals(rateFactor*1500,
		func() { l.addFileRead(l.drawDatasetPath()+".absent", getErrorOutcome(wire.Code_NOT_FOUND)) })
	l.generateArrivals(rateFactor*1350, func() { l.checkSequencer(0, 0) })
	l.generateArrivals(rateFactor*150, func() { l.checkSequencer(1, getErrorOutcome(wire.Code_STALE_SEQUENCER)) })
	return l.entry, l.reads
}
