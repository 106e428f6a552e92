package sim

import (
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxCallTimeout = 4 * time.Second
	fileDirectory  = "/files"
	lockDirectory  = "/locks"
)

var (
	filePaths = [...]string{fileDirectory + "/0", fileDirectory + "/1", fileDirectory + "/2"}
	lockPaths = [...]string{lockDirectory + "/0", lockDirectory + "/1"}
	// ephemeralPaths are written less often than filePaths, so that their files last until their session ends.
	ephemeralPaths = [...]string{fileDirectory + "/ephemeral/0", fileDirectory + "/ephemeral/1", fileDirectory + "/ephemeral/2", filePaths[2]}
)

// workload makes one client issue random requests on a few contended paths.
type workload struct {
	*client
	// generators are the tasks that start new requests.
	generators        taskGroup
	thinkTime, lease  time.Duration
	lockDelayMs       uint32
	watchCursor       uint64
	isCreatingSession bool
	// gatewayIndex selects the host for the requests that bypass the pool.
	gatewayIndex int
}

// newPutOperation returns a write with unique content.
func (s *simulation) newPutOperation(path string) *wire.FileOperation {
	return &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: strconv.AppendUint(nil, s.random.Uint64(), 36)}
}

func newTransactionRequest(operations ...*wire.FileOperation) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: operations}}}
}

func (s *simulation) newPutRequest(path string) *wire.Request {
	return newTransactionRequest(s.newPutOperation(path))
}

func newCloseRequest(sessionID uint64) *wire.Request {
	return &wire.Request{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: sessionID}}}
}

func (s *simulation) startWorkload(thinkTime time.Duration) *workload {
	w := &workload{
		client: s.addClient(), thinkTime: thinkTime, lease: drawElement(s.random, time.Second, time.Second, 2*time.Second),
		lockDelayMs: drawElement[uint32](s.random, 0, 200, 1000),
	}
	if s.hasAccessRules {
		w.caller = &logwire.Caller{Principal: drawElement(s.random, principals[:]...)}
	}
	if s.drawBool(0.7) {
		w.secret = []byte("session secret of " + w.name)
	}
	if s.drawBool(0.3) { // Other pools avoid a primary and a lagging gateway.
		w.endpoints = []*host{drawElement(s.random, s.listAllHosts()...)}
	}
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
		w.gatewayIndex = s.random.IntN(len(s.listAllHosts()))
	}
	w.startBackgroundOperations()
	switch percentile := s.random.IntN(100); {
	case w.session == nil && !w.isCreatingSession:
		w.isCreatingSession = true
		w.createSession(w.lease, func() {
			w.isCreatingSession = false
			w.scheduleNext(nil)
		})
	case percentile < 32:
		w.startCall(w.drawRead(), w.drawTimeout(), w.scheduleNext)
	case percentile < 58 || w.session == nil:
		w.startWrite(w.drawWrite())
	case percentile < 66:
		w.startWrite(w.drawEphemeralWrite())
	case percentile < 96:
		w.startLockOperation(s.random.IntN(len(lockPaths)))
	default:
		w.endSession()
	}
}

// startBackgroundOperations starts the operations for which the client does not wait.
func (w *workload) startBackgroundOperations() {
	s := w.simulation
	if s.drawBool(0.2) {
		w.resumeWatch()
	}
	if s.drawBool(0.1) {
		w.startWatch()
	}
	if s.hasAccessRules {
		w.maybeChangeRules()
	}
	if s.drawBool(0.05) {
		w.maybeUseForeignSession()
	}
	if s.drawBool(0.005) {
		revoke := &wire.RevokeSession{SessionId: w.drawSessionID()}
		w.startMutation(&wire.Request{Operation: &wire.Request_RevokeSession{RevokeSession: revoke}}, func(*operation) {})
	}
}

func (w *workload) drawWrite() *wire.Request {
	s := w.simulation
	path := drawElement(s.random, filePaths[:]...)
	request := s.newPutRequest(path)
	switch transaction := request.GetTransaction(); s.random.IntN(7) {
	case 0:
		transaction.Operations[0] = &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path}
	case 1:
		revision := max(s.model.files[path].GetInfo().GetModifyRevision(), 1)
		transaction.Conditions = []*wire.Condition{{Kind: wire.Condition_MODIFY_REVISION, Path: path, Value: revision}}
	case 2:
		lockPath, sequencer := w.drawGrant()
		transaction.Conditions = []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: lockPath, Value: sequencer}}
	case 3:
		kind := drawElement(s.random, wire.Condition_EXISTS, wire.Condition_ABSENT)
		transaction.Conditions = []*wire.Condition{{Kind: kind, Path: drawElement(s.random, ephemeralPaths[:]...)}}
	}
	return request
}

func (w *workload) drawEphemeralWrite() *wire.Request {
	s := w.simulation
	var puts []*wire.FileOperation
	for _, index := range s.random.Perm(len(ephemeralPaths))[:1+s.random.IntN(len(ephemeralPaths))] {
		put := s.newPutOperation(ephemeralPaths[index])
		put.EphemeralSessionId = w.session.id
		puts = append(puts, put)
	}
	return newTransactionRequest(puts...)
}

// startWrite uses one of the three forms of request ID.
func (w *workload) startWrite(request *wire.Request) {
	s := w.simulation
	if gateway := s.listAllHosts()[w.gatewayIndex]; gateway.process != nil && s.drawBool(0.3) {
		request.SessionSecret = w.secret
		s.sendOnce(gateway, request).caller = w.caller
		w.scheduleNext(nil)
	} else {
		w.startMutation(request, w.scheduleNext)
	}
}

// startMutation gives request a key or an ID of the current session.
func (w *workload) startMutation(request *wire.Request, done func(*operation)) {
	if s := w.simulation; w.session == nil || s.drawBool(0.3) {
		request.Id = &wire.RequestId{Key: strconv.FormatUint(s.random.Uint64(), 36)}
		w.startCall(request, w.drawTimeout(), done)
	} else {
		w.startSessionCall(request, w.drawTimeout(), done)
	}
}

// endSession closes the session, or lets it expire.
func (w *workload) endSession() {
	w.leases.Remove(w.session.id)
	if w.simulation.drawBool(0.6) {
		w.startMutation(newCloseRequest(w.session.id), w.scheduleNext)
	} else {
		w.scheduleNext(nil)
	}
	w.session = nil
}
