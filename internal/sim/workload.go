package sim

import (
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/wire"
)

const maxCallTimeout = 4 * time.Second

var (
	filePaths = [...]string{"/files/0", "/files/1", "/files/2"}
	lockPaths = [...]string{"/locks/0", "/locks/1"}
)

// workload makes one client issue random requests on a few contended paths.
type workload struct {
	*client
	// generators are the tasks that start new requests.
	generators        taskGroup
	thinkTime, lease  time.Duration
	isCreatingSession bool
}

func newGetRequest(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}}
}

// newPutRequest returns a write with unique content.
func (s *simulation) newPutRequest(path string) *wire.Request {
	put := &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: strconv.AppendUint(nil, s.random.Uint64(), 36)}
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: []*wire.FileOperation{put}}}}
}

func newAcquireRequest(sessionID uint64, path string, wait bool) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: path, SessionId: sessionID, Wait: wait}}}
}

func (s *simulation) startWorkload(thinkTime time.Duration) *workload {
	w := &workload{client: s.addClient(), thinkTime: thinkTime, lease: drawElement(s.random, time.Second, time.Second, 2*time.Second)}
	w.generators.parent = &w.tasks
	for range 1 + s.random.IntN(2) {
		w.scheduleNext(nil)
	}
	return w
}

func (w *workload) scheduleNext(*operation) {
	w.simulation.schedule(&w.generators, w.simulation.drawDuration(0, 2*w.thinkTime), w.startOperation)
}

func (w *workload) drawTimeout() time.Duration {
	return w.simulation.drawSkewedDuration(maxCallTimeout, 5)
}

func (w *workload) startOperation() {
	s := w.simulation
	if s.drawBool(0.2) {
		w.gatewayIndex = s.random.IntN(len(s.hosts))
	}
	switch percentile := s.random.IntN(100); {
	case w.session == nil && !w.isCreatingSession:
		w.isCreatingSession = true
		w.createSession(w.lease, func() {
			w.isCreatingSession = false
			w.scheduleNext(nil)
		})
	case percentile < 35:
		w.startCall(w.drawRead(), w.drawTimeout(), w.scheduleNext)
	case percentile < 70 || w.session == nil:
		w.startWrite(w.drawWrite())
	case percentile < 98:
		w.startLockOperation(s.random.IntN(len(lockPaths)))
	default:
		w.closeSession()
	}
}

// drawGrant returns a current or a stale grant of some lock. Its sequencer is never 0.
func (w *workload) drawGrant() (path string, sequencer uint64) {
	m := &w.simulation.model
	path = drawElement(w.simulation.random, lockPaths[:]...)
	age := min(m.revision, w.simulation.random.Uint64N(8))
	return path, max(m.findVersion(path, m.revision-age).sequencer, 1)
}

func (w *workload) drawRead() *wire.Request {
	if w.simulation.drawBool(0.8) {
		return newGetRequest(drawElement(w.simulation.random, filePaths[:]...))
	}
	path, sequencer := w.drawGrant()
	return &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: &wire.CheckSequencer{Path: path, Sequencer: sequencer}}}
}

func (w *workload) drawWrite() *wire.Request {
	s := w.simulation
	path := drawElement(s.random, filePaths[:]...)
	request := s.newPutRequest(path)
	switch transaction := request.GetTransaction(); s.random.IntN(6) {
	case 0:
		transaction.Operations[0] = &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path}
	case 1:
		revision := max(s.model.findVersion(path, s.model.revision).revision, 1)
		transaction.Conditions = []*wire.Condition{{Kind: wire.Condition_MODIFY_REVISION, Path: path, Value: revision}}
	case 2:
		lockPath, sequencer := w.drawGrant()
		transaction.Conditions = []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: lockPath, Value: sequencer}}
	}
	return request
}

// startWrite uses one of the three forms of request ID.
func (w *workload) startWrite(request *wire.Request) {
	s := w.simulation
	switch gateway := s.hosts[w.gatewayIndex]; {
	case gateway.process != nil && s.drawBool(0.3):
		s.sendOnce(gateway, request)
		w.scheduleNext(nil)
	case w.session == nil || s.drawBool(0.3):
		request.Id = &wire.RequestId{Key: strconv.FormatUint(s.random.Uint64(), 36)}
		w.startCall(request, w.drawTimeout(), w.scheduleNext)
	default:
		w.startSessionCall(request, w.drawTimeout(), w.scheduleNext)
	}
}

func (w *workload) startLockOperation(lockIndex int) {
	s, session, path := w.simulation, w.session, lockPaths[lockIndex]
	recordGrant := func(op *operation) {
		w.recordGrant(session, lockIndex, op)
		w.scheduleNext(op)
	}
	switch lock := &session.locks[lockIndex]; {
	case lock.isHeld:
		lock.isHeld = false
		release := &wire.Release{Path: path, SessionId: session.id, Sequencer: lock.sequencer}
		w.startSessionCall(&wire.Request{Operation: &wire.Request_Release{Release: release}}, w.drawTimeout(), w.scheduleNext)
	case s.drawBool(0.3):
		wait := &wire.WaitLock{Path: path, SessionId: session.id}
		w.startCall(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: wait}}, w.drawTimeout(), recordGrant)
	default:
		w.startSessionCall(newAcquireRequest(session.id, path, s.drawBool(0.5)), w.drawTimeout(), recordGrant)
	}
}

func (w *workload) closeSession() {
	w.leases.Remove(w.session.id)
	request := &wire.Request{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: w.session.id}}}
	w.startSessionCall(request, w.drawTimeout(), w.scheduleNext)
	w.session = nil
}
