package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const generatedLease = time.Second

// generatorConfig describes a valid history. The rates are probabilities per operation.
type generatorConfig struct {
	seed                                               uint64
	operationCount, fileCount, lockCount, sessionCount int
	isPreloaded                                        bool
	// Without notifiesWaiters, a waiter learns of its grant only when it polls.
	notifiesWaiters bool
	// The cell executes one operation per period. Requests and replies each take up to maxDelay.
	period, maxDelay                              time.Duration
	unknownRate, crashRate, sharedRate, hedgeRate float64
}

// generator simulates a correct cell with its clients, and emits what the clients would record.
type generator struct {
	generatorConfig
	random              *rand.Rand
	emit                func(*history.Record)
	now                 time.Duration
	revision, sequencer uint64
	lastSessionID       uint64
	files               []generatedFile
	locks               []generatedLock
	sessions            []*generatedSession
	crashed             []*generatedSession
}

type generatedFile struct {
	path                                            string
	checksum, createRevision, modifyRevision, owner uint64
	isWatched                                       bool
}

type generatedLock struct {
	path             string
	holders, waiters []*generatedSession
	// published is the last sequencer that a client learned of.
	published uint64
}

// generatedSession has at most one claim and one outstanding call.
type generatedSession struct {
	id                  uint64
	deadline, idleSince time.Duration
	ephemeralFiles      []*generatedFile
	lock                *generatedLock
	mode                history.Flags
	// sequencer is the cell's view of the grant, and knownSequencer the client's.
	acquireID, sequencer, knownSequencer uint64
	validSince                           time.Duration
	mustCancel                           bool
}

// generateHistory emits a valid history. Worker 0 runs the watches.
func generateHistory(config generatorConfig, emit func(*history.Record)) {
	g := &generator{generatorConfig: config, random: rand.New(rand.NewPCG(config.seed, 0)), emit: emit, now: runStart + time.Second, revision: 100}
	g.emit(&history.Record{Kind: history.KindWatchStart, Path: "/files/0", Flags: history.FlagRecursive, Revision: g.revision, Completed: g.now})
	g.emit(&history.Record{Kind: history.KindWatchStart, Value: 1, Path: "/locks/1", Flags: history.FlagLockWatch, Revision: g.revision, Completed: g.now})
	for index := range g.lockCount {
		g.locks = append(g.locks, generatedLock{path: fmt.Sprintf("/locks/%d", index)})
	}
	for range g.sessionCount {
		g.sessions = append(g.sessions, g.createSession())
	}
	g.files = make([]generatedFile, g.fileCount)
	for index := range g.files {
		g.files[index] = generatedFile{path: fmt.Sprintf("/files/%d/%d", index%8, index), isWatched: index%8 == 0}
		if g.isPreloaded {
			record := history.Record{Kind: history.KindPut, Worker: uint64(index), Path: g.files[index].path, Sent: g.now, Completed: g.now, Checksum: g.random.Uint64()}
			g.applyWrite(&g.files[index], &record)
			record.Revision = g.revision
			g.emit(&record)
		}
	}
	for range g.operationCount {
		g.runOperation()
	}
	g.runAudit()
}

func (g *generator) drawChance(rate float64) bool { return g.random.Float64() < rate }
func (g *generator) drawDelay() time.Duration {
	return time.Duration(g.random.Int64N(int64(g.maxDelay)))
}

func (g *generator) runOperation() {
	index := g.random.IntN(len(g.sessions))
	s := g.sessions[index]
	g.now = max(g.now+g.period, s.idleSince)
	if len(g.crashed) > 0 && g.crashed[0].deadline <= g.now {
		g.endSession(g.crashed[0])
		g.crashed = g.crashed[1:]
	}
	switch choice := g.random.IntN(100); {
	case g.drawChance(g.crashRate):
		g.stopSession(s)
		g.sessions[index] = g.createSession()
	case choice < 5:
		g.runCall(s, history.Record{Kind: history.KindRenewSession, Session: s.id}, func(*history.Record) { s.deadline = g.now + generatedLease })
	case choice < 30:
		g.runLockOperation(s)
	case choice < 35:
		g.runSequencerCheck(s)
	case choice < 55:
		g.runWrite(s)
	default:
		file := &g.files[g.random.IntN(len(g.files))]
		g.runCall(s, history.Record{Kind: history.KindGet, Class: history.ClassRead, Path: file.path}, file.read)
	}
}

// runCall executes a call at g.now and returns the record that its caller wrote.
func (g *generator) runCall(s *generatedSession, request history.Record, execute func(*history.Record)) history.Record {
	request.Worker, request.Sent, request.Completed = s.id, max(g.now-g.drawDelay(), s.idleSince), g.now+g.drawDelay()
	if request.Kind.IsMutation() {
		request.RequestID = g.random.Uint64()
	}
	s.idleSince = request.Completed
	isUnknown := g.drawChance(g.unknownRate) && request.Kind != history.KindCreateSession
	reply := request
	if !isUnknown || g.drawChance(0.5) {
		execute(&reply)
		reply.Revision = g.revision
		if g.drawChance(g.hedgeRate) {
			discarded := reply
			discarded.Flags, discarded.Class, discarded.Completed = reply.Flags|history.FlagDiscarded, history.ClassNone, reply.Completed+g.drawDelay()
			g.emit(&discarded)
		}
	}
	if isUnknown {
		reply, reply.Code, reply.Completed = request, wire.Code_OUTCOME_UNKNOWN, request.Sent
	}
	g.emit(&reply)
	return reply
}

func (g *generator) emitEvent(event history.Record) {
	event.Kind, event.Revision, event.Completed = history.KindWatchEvent, g.revision, g.now+g.maxDelay
	g.emit(&event)
}

func (g *generator) createSession() *generatedSession {
	g.lastSessionID++
	s := &generatedSession{id: g.lastSessionID, deadline: g.now + generatedLease}
	g.runCall(s, history.Record{Kind: history.KindCreateSession, Session: s.id, Value: uint64(generatedLease.Milliseconds())}, func(*history.Record) {})
	return s
}

// stopSession crashes the worker of s, in half of the cases after an attempt to close s.
func (g *generator) stopSession(s *generatedSession) {
	g.endValidity(s)
	if g.drawChance(0.5) {
		g.runCall(s, history.Record{Kind: history.KindCloseSession, Session: s.id}, func(*history.Record) { g.endSession(s) })
	}
	g.emit(&history.Record{Kind: history.KindWorkerCrash, Worker: s.id, Completed: max(g.now, s.idleSince)})
	g.crashed = append(g.crashed, s)
}

func (g *generator) endSession(s *generatedSession) {
	g.revision++
	for _, file := range s.ephemeralFiles {
		if file.owner == s.id {
			g.changeFile(file, &history.Record{Kind: history.KindDelete})
		}
	}
	if s.lock != nil {
		g.removeClaim(s)
	}
}

func (f *generatedFile) read(reply *history.Record) {
	reply.Checksum, reply.CreateRevision, reply.ModifyRevision = f.checksum, f.createRevision, f.modifyRevision
	if f.modifyRevision == 0 {
		reply.Code = wire.Code_NOT_FOUND
	}
}

func (g *generator) runWrite(s *generatedSession) {
	file, lock := &g.files[g.random.IntN(len(g.files))], &g.locks[g.random.IntN(len(g.locks))]
	request := history.Record{Kind: history.KindPut, Class: history.ClassWrite, Path: file.path, Checksum: g.random.Uint64()}
	switch choice := g.random.IntN(10); {
	case choice < 2:
		request.Kind, request.Checksum = history.KindDelete, 0
	case choice < 3:
		request.Session, s.ephemeralFiles = s.id, append(s.ephemeralFiles, file)
	case choice < 4:
		request.Checksum = 1 // a content that is not unique
	}
	if request.Condition = wire.Condition_Kind(max(0, g.random.IntN(8)-4)); request.Condition == wire.Condition_MODIFY_REVISION {
		request.ConditionRevision = max(file.modifyRevision, 2) - g.random.Uint64N(2)
	}
	if lock.published != 0 && g.drawChance(0.3) {
		request.LockPath, request.Sequencer = lock.path, lock.published
	}
	g.runCall(s, request, func(reply *history.Record) {
		exists := file.modifyRevision != 0
		switch {
		case reply.LockPath != "" && !lock.isCurrent(reply.Sequencer):
			reply.Code = wire.Code_STALE_SEQUENCER
		case ![...]bool{true, file.modifyRevision == reply.ConditionRevision, !exists, exists}[reply.Condition]:
			reply.Code = wire.Code_REVISION_MISMATCH
		case reply.Kind == history.KindDelete && !exists:
			reply.Code = wire.Code_NOT_FOUND
		default:
			g.applyWrite(file, reply)
		}
	})
}

func (g *generator) applyWrite(file *generatedFile, write *history.Record) {
	g.revision++
	g.changeFile(file, write)
}

func (g *generator) changeFile(file *generatedFile, write *history.Record) {
	eventType := wire.Event_FILE_MODIFIED
	if file.modifyRevision == 0 {
		eventType, file.createRevision = wire.Event_FILE_CREATED, g.revision
	}
	file.checksum, file.modifyRevision, file.owner = write.Checksum, g.revision, write.Session
	if write.Kind == history.KindDelete {
		eventType, file.createRevision, file.modifyRevision = wire.Event_FILE_DELETED, 0, 0
	}
	if file.isWatched {
		g.emitEvent(history.Record{Path: file.path, EventType: eventType})
	}
}

func (l *generatedLock) isCurrent(sequencer uint64) bool {
	return slices.ContainsFunc(l.holders, func(holder *generatedSession) bool { return holder.sequencer == sequencer })
}

func (l *generatedLock) isCompatible(s *generatedSession) bool {
	return len(l.holders) == 0 || s.mode&l.holders[0].mode == history.FlagShared
}

func (g *generator) runSequencerCheck(s *generatedSession) {
	lock := &g.locks[g.random.IntN(len(g.locks))]
	g.runCall(s, history.Record{Kind: history.KindCheckSequencer, Class: history.ClassRead, Path: lock.path, Sequencer: lock.published}, func(reply *history.Record) {
		if !lock.isCurrent(reply.Sequencer) {
			reply.Code = wire.Code_STALE_SEQUENCER
		}
	})
}

func (g *generator) runLockOperation(s *generatedSession) {
	if s.lock == nil {
		g.runAcquire(s)
		return
	}
	request := history.Record{Kind: history.KindWaitLock, Class: history.ClassLock, Path: s.lock.path, Session: s.id}
	switch {
	case s.knownSequencer != 0:
		g.endValidity(s)
		request.Kind, request.Sequencer = history.KindRelease, s.knownSequencer
	case s.mustCancel || g.drawChance(0.1):
		request.Kind, request.Value, s.mustCancel = history.KindCancelAcquire, s.acquireID, true
	default:
		g.recordGrant(s, g.runCall(s, request, func(reply *history.Record) { reply.Sequencer = s.sequencer }))
		return
	}
	reply := g.runCall(s, request, func(reply *history.Record) {
		if s.sequencer != 0 || slices.Contains(s.lock.waiters, s) {
			g.revision++
			g.removeClaim(s)
		} else if reply.Kind == history.KindRelease {
			reply.Code = wire.Code_STALE_SEQUENCER
		}
	})
	if reply.Code != wire.Code_OUTCOME_UNKNOWN {
		s.lock, s.knownSequencer, s.mustCancel = nil, 0, false
	}
}

func (g *generator) runAcquire(s *generatedSession) {
	s.lock, s.mode = &g.locks[g.random.IntN(len(g.locks))], 0
	if g.drawChance(g.sharedRate) {
		s.mode = history.FlagShared
	}
	request := history.Record{Kind: history.KindAcquire, Class: history.ClassLock, Path: s.lock.path, Session: s.id, Flags: s.mode}
	reply := g.runCall(s, request, func(reply *history.Record) {
		switch {
		case len(s.lock.waiters) == 0 && s.lock.isCompatible(s):
			g.revision++
			g.grantLock(s)
			reply.Sequencer = s.sequencer
		case g.drawChance(0.5):
			g.revision++
			s.lock.waiters = append(s.lock.waiters, s)
		default:
			reply.Code = wire.Code_LOCK_HELD
		}
	})
	s.acquireID, s.mustCancel = reply.RequestID, reply.Code == wire.Code_OUTCOME_UNKNOWN
	g.recordGrant(s, reply)
	if reply.Code == wire.Code_LOCK_HELD {
		s.lock = nil
	}
}

func (g *generator) recordGrant(s *generatedSession, reply history.Record) {
	if reply.Sequencer != 0 {
		s.knownSequencer, s.lock.published, s.validSince = reply.Sequencer, reply.Sequencer, reply.Completed
	}
}

func (g *generator) endValidity(s *generatedSession) {
	if s.validSince != 0 {
		g.emit(&history.Record{
			Kind: history.KindLockValid, Worker: s.id, Path: s.lock.path, Session: s.id, Sequencer: s.knownSequencer,
			Flags: s.mode, Sent: s.validSince, Completed: s.idleSince,
		})
		s.validSince = 0
	}
}

func (g *generator) emitLockEvent(s *generatedSession, eventType wire.Event_Type) {
	if s.lock.path == "/locks/1" {
		g.emitEvent(history.Record{Value: 1, Path: s.lock.path, EventType: eventType, Session: s.id, Sequencer: s.sequencer, Flags: s.mode})
	}
}

func (g *generator) grantLock(s *generatedSession) {
	g.sequencer++
	s.sequencer, s.lock.holders = g.sequencer, append(s.lock.holders, s)
	g.emitLockEvent(s, wire.Event_LOCK_ACQUIRED)
}

func (g *generator) removeClaim(s *generatedSession) {
	if s.sequencer != 0 {
		g.emitLockEvent(s, wire.Event_LOCK_RELEASED)
	}
	lock, isSelf := s.lock, func(other *generatedSession) bool { return other == s }
	lock.holders, lock.waiters, s.sequencer = slices.DeleteFunc(lock.holders, isSelf), slices.DeleteFunc(lock.waiters, isSelf), 0
	for len(lock.waiters) > 0 && lock.isCompatible(lock.waiters[0]) {
		waiter := lock.waiters[0]
		g.grantLock(waiter)
		if g.notifiesWaiters {
			g.emit(&history.Record{
				Kind: history.KindWaitLock, Worker: waiter.id, Flags: history.FlagDiscarded, Path: lock.path,
				Session: waiter.id, Sequencer: waiter.sequencer, Revision: g.revision, Sent: g.now, Completed: g.now,
			})
		}
		lock.waiters = lock.waiters[1:]
	}
}

func (g *generator) runAudit() {
	g.now += 4 * g.maxDelay
	for index := range g.files {
		record := history.Record{
			Kind: history.KindGet, Worker: uint64(index / 1000), Flags: history.FlagAudit, Path: g.files[index].path,
			Revision: g.revision, Sent: g.now, Completed: g.now,
		}
		if g.files[index].read(&record); record.Code == 0 {
			g.emit(&record)
		}
	}
	g.emit(&history.Record{Kind: history.KindAudit, Revision: g.revision, Sent: g.now, Completed: g.now})
	for watchID := range uint64(2) {
		g.emit(&history.Record{Kind: history.KindWatchEnd, Value: watchID, Revision: g.revision, Completed: g.now})
	}
}
