package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// referenceModel states the rules for files, sessions, locks and deduplication with maps and linear
// searches. It shares no code with Machine. Its errors have no messages.
type referenceModel struct {
	clock                                  time.Duration
	revision, sequencer, sessionID, serial uint64
	isRevisionOpen                         bool
	// expiresOnePerEntry corresponds to a MaxExpiryWorkPerEntry of 1.
	expiresOnePerEntry bool

	files    map[string]*wire.File
	sessions map[uint64]*modelSession
	claims   []*modelClaim
	delays   map[string]*modelDelay
	results  map[string]modelResult
	events   []*wire.Event
}

type modelSession struct {
	lease, deadline                  time.Duration
	renewalNumber, lowestOutstanding uint64
	extension                        time.Duration // since the last renewal
	isRevoked                        bool
}

type modelClaim struct {
	*wire.Acquire
	isNumbered bool
	resultKey  string
	sequencer  uint64
}

type modelDelay struct {
	until  time.Duration
	serial uint64
}

type modelResult struct {
	// operation is empty for a result that a cancellation recorded.
	operation string
	response  *wire.Response
}

func newReferenceModel(floor uint64) *referenceModel {
	return &referenceModel{
		revision: floor, sequencer: floor, sessionID: floor, files: map[string]*wire.File{},
		sessions: map[uint64]*modelSession{}, delays: map[string]*modelDelay{}, results: map[string]modelResult{},
	}
}

func newModelError(code wire.Code) *wire.Response {
	return &wire.Response{Error: &wire.Error{Code: code}}
}

func newGrantResponse(sequencer uint64) *wire.Response {
	return &wire.Response{Result: &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: sequencer}}}
}

func getResultKey(id *wire.RequestId) string {
	return fmt.Sprintln(id.GetSessionId(), id.GetGatewayNonce(), id.GetNumber(), id.GetKey())
}

func (r *referenceModel) isAlive(id uint64) bool {
	return r.sessions[id] != nil && r.clock < r.sessions[id].deadline
}

func (r *referenceModel) applyLogEntry(entry *logwire.Entry) (responses []*wire.Response) {
	for id, s := range r.sessions {
		if entry.ExtendLeases && r.isAlive(id) && !s.isRevoked {
			gain := min(r.clock+s.lease-s.deadline, s.lease-s.extension)
			if entry.OutageMs != 0 {
				gain = min(gain, time.Duration(entry.OutageMs)*time.Millisecond)
			}
			s.deadline += gain
			s.extension += gain
		}
	}
	r.clock += time.Duration(entry.ClockAdvanceNs)
	for _, command := range entry.Batches[0].Commands {
		r.isRevisionOpen = false
		response := r.deduplicateRequest(command.Request)
		if !response.Deduplicated {
			response.Revision = r.revision
		}
		responses = append(responses, response)
	}
	r.expireSessions()
	r.endDelays()
	return responses
}

func (r *referenceModel) deduplicateRequest(request *wire.Request) *wire.Response {
	id, operation := request.Id, formatMessage(&wire.Request{Operation: request.Operation})
	stored, isStored := r.results[getResultKey(id)]
	switch {
	case id == nil:
		return r.executeRequest(request)
	case id.SessionId != 0 && !r.isAlive(id.SessionId):
		return newModelError(wire.Code_SESSION_EXPIRED)
	case id.SessionId != 0 && id.Number < r.sessions[id.SessionId].lowestOutstanding,
		id.GatewayNonce != 0 && r.clock > time.Duration(id.ExpiresAtNs):
		return newModelError(wire.Code_OUTCOME_UNKNOWN)
	case isStored && stored.operation != operation && stored.operation != "":
		return newModelError(wire.Code_REQUEST_ID_REUSED)
	case isStored:
		response := proto.CloneOf(stored.response)
		response.Deduplicated = true
		return response
	}
	response := r.executeRequest(request)
	r.results[getResultKey(id)] = modelResult{operation, response}
	if s := r.sessions[id.SessionId]; s != nil {
		s.lowestOutstanding = max(s.lowestOutstanding, id.LowestOutstanding)
	}
	return response
}

func (r *referenceModel) executeRequest(request *wire.Request) *wire.Response {
	id := cmp.Or(request.GetAcquire().GetSessionId(), request.GetRelease().GetSessionId(),
		request.GetCancelAcquire().GetSessionId(),
		request.GetCloseSession().GetSessionId(), request.GetRevokeSession().GetSessionId())
	if id != 0 && !r.isAlive(id) {
		return newModelError(wire.Code_SESSION_EXPIRED)
	}
	switch operation := request.Operation.(type) {
	case *wire.Request_Transaction:
		return r.executeTransaction(operation.Transaction)
	case *wire.Request_Acquire:
		return r.acquireLock(operation.Acquire, request.Id)
	case *wire.Request_CancelAcquire:
		return r.cancelAcquire(operation.CancelAcquire)
	case *wire.Request_RenewSessions:
		return r.renewSessions(operation.RenewSessions)
	case *wire.Request_Release:
		c := r.findClaim(operation.Release.Path, id)
		if c == nil || c.sequencer != operation.Release.Sequencer {
			return newModelError(wire.Code_STALE_SEQUENCER)
		}
		r.removeClaim(c, wire.Event_REQUESTED)
	case *wire.Request_CreateSession:
		r.sessionID++
		lease := time.Duration(operation.CreateSession.LeaseMs) * time.Millisecond
		r.sessions[r.sessionID] = &modelSession{lease: lease, deadline: r.clock + lease}
		return &wire.Response{Result: &wire.Response_Session{Session: &wire.SessionInfo{
			Id: r.sessionID, LeaseMs: operation.CreateSession.LeaseMs,
		}}}
	case *wire.Request_CloseSession:
		r.endSession(id, wire.Event_SESSION_CLOSED)
	case *wire.Request_RevokeSession:
		r.sessions[id].isRevoked = true
	}
	return &wire.Response{}
}

func (r *referenceModel) emitEvent(event *wire.Event) {
	if !r.isRevisionOpen {
		r.revision, r.isRevisionOpen = r.revision+1, true
	}
	event.Revision = r.revision
	r.events = append(r.events, event)
}

func (r *referenceModel) emitLockEvent(eventType wire.Event_Type, c *modelClaim, cause wire.Event_Cause) {
	r.emitEvent(&wire.Event{
		Type: eventType, Path: c.Path, Cause: cause, Sequencer: c.sequencer, SessionId: c.SessionId, Mode: c.Mode,
	})
}

func (r *referenceModel) isCurrentGrant(path string, sequencer uint64) bool {
	return slices.ContainsFunc(r.getClaims(path),
		func(c *modelClaim) bool { return c.sequencer == sequencer && r.isAlive(c.SessionId) })
}

func (r *referenceModel) checkTransaction(transaction *wire.Transaction) (code wire.Code) {
	for _, c := range transaction.Conditions {
		switch file := r.files[c.Path]; {
		case c.Kind == wire.Condition_SEQUENCER && !r.isCurrentGrant(c.Path, c.Value):
			return wire.Code_STALE_SEQUENCER
		case c.Kind == wire.Condition_ABSENT && file != nil, c.Kind == wire.Condition_EXISTS && file == nil,
			c.Kind == wire.Condition_MODIFY_REVISION && file.GetInfo().GetModifyRevision() != c.Value:
			code = wire.Code_REVISION_MISMATCH
		}
	}
	for _, o := range transaction.Operations {
		if o.Kind == wire.FileOperation_DELETE && r.files[o.Path] == nil {
			code = cmp.Or(code, wire.Code_NOT_FOUND)
		} else if o.EphemeralSessionId != 0 && !r.isAlive(o.EphemeralSessionId) {
			code = cmp.Or(code, wire.Code_SESSION_EXPIRED)
		}
	}
	return code
}

func (r *referenceModel) executeTransaction(transaction *wire.Transaction) *wire.Response {
	if code := r.checkTransaction(transaction); code != 0 {
		return newModelError(code)
	}
	result := new(wire.TransactionResult)
	for _, o := range transaction.Operations {
		old, eventType := r.files[o.Path], wire.Event_FILE_MODIFIED
		if o.Kind == wire.FileOperation_DELETE {
			r.deleteFile(o.Path, wire.Event_REQUESTED)
			result.Files = append(result.Files, &wire.FileInfo{})
			continue
		}
		if old == nil {
			eventType = wire.Event_FILE_CREATED
		}
		r.emitEvent(&wire.Event{Type: eventType, Path: o.Path})
		r.files[o.Path] = &wire.File{Content: o.Content, Info: &wire.FileInfo{
			Size: uint64(len(o.Content)), Checksum: xxhash.Sum64(o.Content), EphemeralSessionId: o.EphemeralSessionId,
			CreateRevision: cmp.Or(old.GetInfo().GetCreateRevision(), r.revision), ModifyRevision: r.revision,
		}}
		result.Files = append(result.Files, r.files[o.Path].Info)
	}
	return &wire.Response{Result: &wire.Response_Transaction{Transaction: result}}
}

func (r *referenceModel) deleteFile(path string, cause wire.Event_Cause) {
	delete(r.files, path)
	r.emitEvent(&wire.Event{Type: wire.Event_FILE_DELETED, Path: path, Cause: cause})
}

func (r *referenceModel) renewSessions(request *wire.RenewSessions) *wire.Response {
	result := new(wire.RenewResult)
	for _, id := range request.SessionIds {
		s := r.sessions[id]
		if !r.isAlive(id) || s.isRevoked {
			result.EndedSessionIds = append(result.EndedSessionIds, id)
			continue
		}
		result.LeaseMs = min(cmp.Or(result.LeaseMs, 1<<30), uint32(s.lease.Milliseconds()))
		if request.Number == 0 || request.Number > s.renewalNumber {
			s.deadline, s.extension, s.renewalNumber = r.clock+s.lease, 0, max(s.renewalNumber, request.Number)
		}
	}
	return &wire.Response{Result: &wire.Response_Renew{Renew: result}}
}

func (r *referenceModel) getClaims(path string) []*modelClaim {
	return slices.DeleteFunc(slices.Clone(r.claims), func(c *modelClaim) bool { return c.Path != path })
}

func (r *referenceModel) findClaim(path string, sessionID uint64) *modelClaim {
	for _, c := range r.getClaims(path) {
		if c.SessionId == sessionID {
			return c
		}
	}
	return nil
}

// isBlocked reports whether a lock-delay or an earlier claim keeps c from holding its lock.
func (r *referenceModel) isBlocked(c *modelClaim) bool {
	for _, earlier := range r.getClaims(c.Path) {
		if earlier == c {
			break
		}
		if earlier.sequencer == 0 || earlier.Mode == wire.LockMode_EXCLUSIVE || c.Mode == wire.LockMode_EXCLUSIVE {
			return true
		}
	}
	return r.delays[c.Path] != nil && r.delays[c.Path].until > r.clock
}

func (r *referenceModel) grantClaim(c *modelClaim, cause wire.Event_Cause) {
	r.sequencer++
	c.sequencer = r.sequencer
	r.emitLockEvent(wire.Event_LOCK_ACQUIRED, c, cause)
}

func (r *referenceModel) acquireLock(request *wire.Acquire, id *wire.RequestId) *wire.Response {
	c := &modelClaim{Acquire: request, resultKey: getResultKey(id), isNumbered: id.GetSessionId() != 0}
	switch existing := r.findClaim(request.Path, request.SessionId); {
	case existing != nil && existing.sequencer != 0:
		return &wire.Response{Error: &wire.Error{Code: wire.Code_ALREADY_HELD, Sequencer: existing.sequencer}}
	case existing != nil && !existing.isNumbered && !request.Wait && id.GetGatewayNonce() != 0:
		return newModelError(wire.Code_FAILED_PRECONDITION)
	case r.isBlocked(c) && !request.Wait:
		return newModelError(wire.Code_LOCK_HELD)
	case existing != nil && (id.GetSessionId() != 0 || !proto.Equal(existing.Acquire, request)):
		return newModelError(wire.Code_FAILED_PRECONDITION)
	case existing != nil && existing.isNumbered:
	case existing != nil:
		existing.resultKey = c.resultKey
	case r.isBlocked(c):
		r.claims = append(r.claims, c)
		r.emitLockEvent(wire.Event_WAITER_ADDED, c, wire.Event_REQUESTED)
	default:
		r.claims = append(r.claims, c)
		r.grantClaim(c, wire.Event_REQUESTED)
	}
	return newGrantResponse(c.sequencer)
}

func (r *referenceModel) cancelAcquire(request *wire.CancelAcquire) *wire.Response {
	c, key := r.findClaim(request.Path, request.SessionId), getResultKey(request.AcquireId)
	_, isStored := r.results[key]
	if id := request.AcquireId; id != nil && !isStored && (id.SessionId == 0 || r.isAlive(id.SessionId)) {
		r.results[key] = modelResult{response: &wire.Response{
			Error: &wire.Error{Code: wire.Code_CANCELLED}, Revision: r.revision,
		}}
	}
	if c != nil && (request.AcquireId == nil || c.resultKey == key) {
		if request.KeepGrant && c.sequencer != 0 {
			return newGrantResponse(c.sequencer)
		}
		r.removeClaim(c, wire.Event_ACQUIRE_CANCELLED)
	}
	return &wire.Response{}
}

func (r *referenceModel) removeClaim(removed *modelClaim, cause wire.Event_Cause) {
	r.claims = slices.DeleteFunc(r.claims, func(c *modelClaim) bool { return c == removed })
	if removed.sequencer == 0 {
		r.emitLockEvent(wire.Event_WAITER_REMOVED, removed, cause)
	} else {
		r.emitLockEvent(wire.Event_LOCK_RELEASED, removed, cause)
	}
	r.grantWaiters(removed.Path)
}

func (r *referenceModel) grantWaiters(path string) {
	for _, c := range r.getClaims(path) {
		switch {
		case c.sequencer != 0:
		case !r.isAlive(c.SessionId):
			r.removeClaim(c, r.getExpiryCause(c.SessionId))
			return
		case r.isBlocked(c):
			return
		default:
			r.grantClaim(c, wire.Event_QUEUE_ADVANCED)
		}
	}
}

func (r *referenceModel) getExpiryCause(id uint64) wire.Event_Cause {
	if r.sessions[id].isRevoked {
		return wire.Event_SESSION_REVOKED
	}
	return wire.Event_SESSION_EXPIRED
}

func (r *referenceModel) endSession(id uint64, cause wire.Event_Cause) {
	r.isRevisionOpen = false
	for _, path := range slices.Sorted(maps.Keys(r.files)) {
		if r.files[path].Info.EphemeralSessionId == id {
			r.deleteFile(path, cause)
		}
	}
	for _, c := range slices.Clone(r.claims) {
		if c.SessionId != id {
			continue
		}
		if c.sequencer != 0 && c.LockDelayMs != 0 && cause != wire.Event_SESSION_CLOSED {
			r.serial++
			delay := cmp.Or(r.delays[c.Path], &modelDelay{serial: r.serial})
			delay.until = max(delay.until, r.clock+time.Duration(c.LockDelayMs)*time.Millisecond)
			r.delays[c.Path] = delay
		}
		r.removeClaim(c, cause)
	}
	delete(r.sessions, id)
}

func (r *referenceModel) expireSessions() {
	for index, id := range slices.SortedFunc(maps.Keys(r.sessions), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(r.sessions[a].deadline, r.sessions[b].deadline), cmp.Compare(a, b))
	}) {
		if !r.isAlive(id) && (index == 0 || !r.expiresOnePerEntry) {
			r.endSession(id, r.getExpiryCause(id))
		}
	}
}

func (r *referenceModel) endDelays() {
	for index, path := range slices.SortedFunc(maps.Keys(r.delays), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.delays[a].until, r.delays[b].until),
			cmp.Compare(r.delays[a].serial, r.delays[b].serial))
	}) {
		if r.delays[path].until <= r.clock && (index == 0 || !r.expiresOnePerEntry) {
			delete(r.delays, path)
			r.isRevisionOpen = false
			r.grantWaiters(path)
		}
	}
}

func (r *referenceModel) describeLock(path string) *wire.LockInfo {
	info := &wire.LockInfo{Path: path}
	if delay := r.delays[path]; delay != nil {
		info.DelayRemainingMs = max(delay.until-r.clock, 0).Milliseconds()
	}
	for _, c := range r.getClaims(path) {
		described := &wire.LockClaim{SessionId: c.SessionId, Mode: c.Mode, Sequencer: c.sequencer, Value: c.Value}
		if c.sequencer != 0 {
			info.Holders = append(info.Holders, described)
		} else {
			info.Waiters, info.WaiterCount = append(info.Waiters, described), info.WaiterCount+1
		}
	}
	return info
}
