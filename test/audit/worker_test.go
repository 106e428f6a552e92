package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/client"
)

const (
	defaultLease  = 12 * time.Second
	hotFileCount  = 6
	hotLockCount  = 12
	maxCopyCount  = 4
	hotDirectory  = "/hot"
	lockDirectory = "/locks"
)

// requestTimeouts include short ones, which produce unknown outcomes and cancellations.
var requestTimeouts = []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, time.Second, time.Second, 4 * time.Second}

// workerConfig is passed to a worker process as JSON.
type workerConfig struct {
	Name, Directory                string
	Seed                           uint64
	ClientAddresses, HTTPAddresses []string
	// IsStable means that neither the worker nor its links fail.
	IsStable bool
	// GroupInterface and Lease are set for a worker of the shard group.
	GroupInterface string
	Lease          time.Duration
}

// actor is one sequential user of the cell.
type actor struct {
	*recorder
	driver
	random *rand.Rand
	// otherClient knows no session secret.
	otherClient httpDriver
	// numbering is the HTTP session that numbers all mutations of the actor, or nil.
	numbering *session
}

// session has the arguments with which it was opened.
type session struct {
	request
	recorder   *recorder
	deadline   atomic.Int64
	isLost     atomic.Bool
	goSession  *client.Session
	goLock     *client.Lock
	lastNumber uint64
}

func (s *session) reportDeadline(deadline time.Duration) {
	if int64(deadline-time.Millisecond) > s.deadline.Load() {
		s.deadline.Store(int64(deadline))
		s.recorder.appendRecord(&record{Kind: kindLease, Start: readClock(), request: request{Session: s.Session}, reply: reply{ValidUntil: deadline}})
	}
}

func (s *session) reportLoss() {
	s.isLost.Store(true)
	s.recorder.appendRecord(&record{Kind: kindSessionLost, Start: readClock(), request: s.request})
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// runWorker generates load until the process is killed.
func runWorker(config workerConfig) {
	output := newRecorder(config.Directory, config.Name)
	cell, err := client.New(context.Background(), client.Config{Endpoints: config.ClientAddresses, Name: config.Name})
	panicOnError(err)
	seeds := rand.New(rand.NewPCG(config.Seed, 0))
	for _, protocol := range []driver{goDriver{cell}, httpDriver{config.HTTPAddresses}} {
		startActors := func(count int, step func(*actor)) {
			for range count {
				a := &actor{recorder: output, driver: protocol, random: rand.New(rand.NewPCG(seeds.Uint64(), 0)), otherClient: httpDriver{config.HTTPAddresses}}
				go func() {
					for ; ; time.Sleep(drawDuration(a.random, 60*time.Millisecond)) {
						step(a)
					}
				}()
			}
		}
		startActors(5, (*actor).writeRandomFiles)
		startActors(3, (*actor).readRandomState)
		startActors(3, (*actor).contendForLocks)
		startActors(1, (*actor).followWatch)
		startActors(1, (*actor).runLargeSession)
		startActors(1, (*actor).startConcurrentRequests)
		startActors(1, func(a *actor) { a.holdPrivateLock(config.IsStable) })
		startActors(1, func(a *actor) { a.followMirror(cell) })
	}
	select {}
}

func (a *actor) sendOnce(kind string, arguments request, owner *session) *record {
	return a.sendWithTimeout(kind, arguments, owner, pickElement(a.random, requestTimeouts...))
}

func (a *actor) sendWithTimeout(kind string, arguments request, owner *session, timeout time.Duration) *record {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return a.recordCall(kind, arguments, func(r *record) { a.execute(ctx, r, owner) })
}

// sendMutation numbers a mutation if a.numbering is set, and gives half of the others a key if the protocol
// allows it. It repeats those after a failure, and sometimes after a result.
func (a *actor) sendMutation(kind string, arguments request, owner *session) *record {
	if owner != nil {
		arguments.Secret = owner.Secret
	}
	if a.numbering != nil {
		a.numbering.lastNumber++
		arguments.NumberingSession, arguments.Number, arguments.Secret = a.numbering.Session, a.numbering.lastNumber, a.numbering.Secret
	} else if _, isGo := a.driver.(goDriver); isGo && owner != nil || a.random.IntN(2) == 0 {
		return a.sendOnce(kind, arguments, owner)
	}
	arguments.Key = a.newID()
	result := a.sendOnce(kind, arguments, owner)
	for count := 1; count < maxCopyCount && (!result.isDefinite() || a.random.IntN(4) == 0); count++ {
		if next := a.sendOnce(kind, arguments, owner); next.isDefinite() {
			result = next
		}
	}
	return result
}

func (a *actor) pickHotFile() string {
	return fmt.Sprintf("%s/%d", hotDirectory, a.random.IntN(hotFileCount))
}

func (a *actor) pickHotLock() string {
	return fmt.Sprintf("%s/%d", lockDirectory, a.random.IntN(1+a.random.IntN(hotLockCount)))
}

// newPut has a unique content, which is occasionally large.
func (a *actor) newPut(path string) change {
	put := change{Path: path, Text: a.newID(), RepeatCount: 1 + a.random.IntN(50)}
	if a.random.IntN(100) == 0 {
		put.RepeatCount = 1 + a.random.IntN(client.MaxFileSizeBytes/len(put.Text))
	}
	return put
}

// newMarker creates a file that no other request writes, so each execution of its request is
// identifiable in the event log.
func (a *actor) newMarker() change { return a.newPut("/markers/" + a.newID()) }

func (a *actor) newRandomChange() change {
	if a.random.IntN(5) == 0 {
		return change{Path: a.pickHotFile()}
	}
	return a.newPut(a.pickHotFile())
}

func (a *actor) writeRandomFiles() {
	write := request{Changes: []change{a.newRandomChange()}}
	conditionPath := write.Changes[0].Path
	switch second := a.newRandomChange(); a.random.IntN(3) {
	case 0:
		a.sendMutation(kindWrite, request{Changes: []change{a.newMarker()}}, nil)
		return
	case 1:
		if second.Path != conditionPath {
			write.Changes = append(write.Changes, second)
		}
		write.Changes, conditionPath = append(write.Changes, a.newMarker()), a.pickHotFile()
	}
	switch conditionType := pickElement(a.random, "", "", "revision", "revision", "absent", "exists"); conditionType {
	case "":
	case "revision":
		if read := a.sendOnce(kindGet, request{Path: conditionPath}, nil); len(read.Files) == 1 {
			write.Conditions = []condition{{Type: conditionType, Path: conditionPath, Revision: read.Files[0].ModifyRevision}}
		}
	default:
		write.Conditions = []condition{{Type: conditionType, Path: conditionPath}}
	}
	a.sendMutation(kindWrite, write, nil)
}

// startConcurrentRequests does not wait for replies. Sequential actors block early in a fault, but a
// deposed primary must also get reads that begin after its successor has acknowledged writes.
func (a *actor) startConcurrentRequests() {
	for kind, arguments := range map[string]request{kindGet: {Path: a.pickHotFile()}, kindWrite: {Changes: []change{a.newMarker()}}} {
		go a.sendWithTimeout(kind, arguments, nil, slices.Max(requestTimeouts))
	}
}

func (a *actor) readRandomState() {
	switch a.random.IntN(4) {
	case 0:
		a.sendOnce(kindList, request{Path: hotDirectory, PageSize: pickElement(a.random, 3, 100)}, nil)
	case 1:
		if read := a.sendOnce(kindGetLock, request{Path: a.pickHotLock()}, nil); len(read.Holders) > 0 {
			a.useSequencer(read.Path, read.Holders[0].Sequencer)
		}
	default:
		if read := a.sendOnce(kindGet, request{Path: a.pickHotFile()}, nil); len(read.Files) == 1 {
			a.sendOnce(kindGet, request{Path: read.Path, CachedRevision: read.Files[0].ModifyRevision}, nil)
		}
	}
}

// useSequencer checks a sequencer or fences a write with it, whether or not it is still current.
func (a *actor) useSequencer(lockPath string, sequencer uint64) {
	if a.random.IntN(2) == 0 {
		a.sendOnce(kindCheckSequencer, request{Path: lockPath, Sequencer: sequencer}, nil)
		return
	}
	fence := condition{Type: "sequencer", Path: lockPath, Sequencer: sequencer}
	a.sendMutation(kindWrite, request{Conditions: []condition{fence}, Changes: []change{a.newMarker()}}, nil)
}

// runInSession opens a session, calls work and closes the session. An ephemeral marker puts the end of
// the session into the event log. Most HTTP sessions have a secret, and half number their mutations.
func (a *actor) runInSession(arguments request, work func(*session)) {
	owner := &session{recorder: a.recorder}
	_, isHTTP := a.driver.(httpDriver)
	if isHTTP && a.random.IntN(4) != 0 {
		owner.Secret = fmt.Sprintf("%016x", a.random.Uint64())
	}
	opened := a.sendMutation(kindOpenSession, arguments, owner)
	if opened.Outcome != outcomeOK {
		return
	}
	owner.request = opened.request
	ctx, cancel := context.WithCancel(context.Background())
	go a.maintainSession(ctx, owner)
	if isHTTP && a.random.IntN(2) == 0 {
		a.numbering = owner
	}
	a.writeEphemeralFile(owner, a.newMarker())
	work(owner)
	a.numbering = nil
	cancel()
	a.sendMutation(kindCloseSession, request{Session: owner.Session}, owner)
}

func (a *actor) writeEphemeralFile(owner *session, put change) {
	put.IsEphemeral = true
	a.sendMutation(kindWrite, request{Session: owner.Session, Changes: []change{put, a.newMarker()}}, owner)
}

// acquireLock returns 0 without a grant.
func (a *actor) acquireLock(owner *session, path string, wait time.Duration) (sequencer uint64) {
	arguments := request{Path: path, Session: owner.Session, IsShared: owner.IsShared, LockDelay: owner.LockDelay, Wait: wait}
	result := a.sendMutation(kindAcquire, arguments, owner)
	undo := request{Path: path, Session: owner.Session, Secret: owner.Secret, Number: result.Number}
	for last := result; undo.Number != 0 && !last.isDefinite(); time.Sleep(20 * time.Millisecond) {
		last = a.sendOnce(kindUndoAcquire, undo, owner)
	}
	return result.Sequencer
}

// sendWithoutSecret uses what a read of the lock shows, with no secret or an incorrect one.
func (a *actor) sendWithoutSecret(owner *session, path string, sequencer uint64) {
	if owner.goSession == nil && owner.Secret == "" {
		return
	}
	arguments := request{
		Operation: pickElement(a.random, kindRelease, kindRelease, kindCloseSession, kindRenew, kindAcquire, kindLeaveQueue, kindUndoAcquire, kindWrite),
		Secret:    pickElement(a.random, "", "an-incorrect-session-secret"),
		Path:      path, Session: owner.Session, Sequencer: sequencer, Number: 1 + owner.lastNumber,
		Changes: []change{{Path: "/without-secret", Text: "x", RepeatCount: 1, IsEphemeral: true}},
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	a.recordCall(kindWithoutSecret, arguments, func(r *record) { a.otherClient.execute(ctx, r, nil) })
}

// runLargeSession ends a session whose removal takes several steps, and uses its sequencer meanwhile.
func (a *actor) runLargeSession() {
	const filesPerTransaction, probeCount = 128, 15
	timeout := slices.Max(requestTimeouts)
	a.runInSession(request{Lease: 2 * time.Second}, func(owner *session) {
		for range 2 + maxRemovalsPerStep/filesPerTransaction + a.random.IntN(5) {
			write, prefix := request{Session: owner.Session, Secret: owner.Secret}, a.newID()
			for index := range filesPerTransaction {
				write.Changes = append(write.Changes, change{fmt.Sprintf("/large/%s/%d", prefix, index), "x", 1, true})
			}
			a.sendWithTimeout(kindWrite, write, owner, timeout)
		}
		path := a.pickHotLock()
		sequencer := a.acquireLock(owner, path, time.Second)
		if sequencer == 0 {
			return
		}
		for index := range probeCount {
			fenced := request{Conditions: []condition{{Type: "sequencer", Path: path, Sequencer: sequencer}}, Changes: []change{a.newMarker()}}
			time.AfterFunc(time.Duration(index)*2*time.Millisecond, func() {
				go a.sendWithTimeout(kindCheckSequencer, request{Path: path, Sequencer: sequencer}, nil, timeout)
				a.sendWithTimeout(kindWrite, fenced, nil, timeout)
			})
		}
	})
	time.Sleep(drawDuration(a.random, 30*time.Second))
}

func (a *actor) recordValidity(owner *session, path string, sequencer uint64) {
	if now := readClock(); a.isLockValid(owner) {
		a.appendRecord(&record{Kind: kindHold, Start: now, request: request{Path: path, Session: owner.Session, Sequencer: sequencer}})
	}
}

func (a *actor) contendForLocks() {
	a.runInSession(request{
		Lease:     pickElement(a.random, time.Second, 2*time.Second),
		LockDelay: pickElement(a.random, 0, 0, 400*time.Millisecond),
		IsShared:  a.random.IntN(3) == 0,
	}, func(owner *session) {
		for count := a.random.IntN(30); count > 0 && !owner.isLost.Load(); count-- {
			path := a.pickHotLock()
			if sequencer := a.acquireLock(owner, path, pickElement(a.random, 0, 50*time.Millisecond, 2*time.Second)); sequencer != 0 {
				a.recordValidity(owner, path, sequencer)
				time.Sleep(drawDuration(a.random, 20*time.Millisecond))
				a.useSequencer(path, sequencer)
				a.recordValidity(owner, path, sequencer)
				if !a.sendMutation(kindRelease, request{Path: path, Session: owner.Session, Sequencer: sequencer}, owner).isDefinite() {
					return
				}
				a.useSequencer(path, sequencer)
			} else if a.random.IntN(4) == 0 {
				a.writeEphemeralFile(owner, a.newPut(a.pickHotFile()))
			}
			a.sendOnce(kindGetLock, request{Path: path, Session: owner.Session}, nil)
			time.Sleep(drawDuration(a.random, 40*time.Millisecond))
		}
	})
}

// holdPrivateLock holds a lock with the default lease for as long as possible.
func (a *actor) holdPrivateLock(mustSurvive bool) {
	a.runInSession(request{Lease: defaultLease, MustSurvive: mustSurvive}, func(owner *session) {
		path := "/private/" + a.newID()
		for sequencer := uint64(0); !owner.isLost.Load(); time.Sleep(200 * time.Millisecond) {
			if sequencer == 0 {
				sequencer = a.acquireLock(owner, path, 0)
			} else {
				a.recordValidity(owner, path, sequencer)
				a.useSequencer(path, sequencer)
				a.sendWithoutSecret(owner, path, sequencer)
			}
		}
	})
}

// followWatch starts a watch without a cursor and resumes it several times.
func (a *actor) followWatch() {
	arguments := pickElement(a.random, request{Path: hotDirectory}, request{Path: a.pickHotFile()}, request{Path: lockDirectory, WatchesLocks: true})
	for range 4 {
		ctx, cancel := context.WithTimeout(context.Background(), drawDuration(a.random, 5*time.Second))
		start := readClock()
		err := a.watch(ctx, arguments, func(events []event, cursor uint64) {
			batch := &record{Kind: kindWatchBatch, Start: start, End: readClock(), request: arguments}
			if arguments.AfterRevision == 0 {
				batch.Kind = kindStartWatch
			}
			batch.reply = reply{Outcome: outcomeOK, Revision: cursor, Events: events}
			a.appendRecord(batch)
			arguments.AfterRevision = cursor
		})
		// The Go client resumes a watch by itself, and no run is long enough to compact the history.
		if _, isGo := a.driver.(goDriver); isGo && ctx.Err() == nil || strings.Contains(err.Error(), "compacted") {
			a.appendRecord(&record{Kind: kindStartWatch, Start: start, request: arguments, reply: reply{Outcome: outcomeMalformed, Message: err.Error()}})
		}
		cancel()
		time.Sleep(drawDuration(a.random, 300*time.Millisecond))
	}
}
