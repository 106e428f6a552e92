package sim

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// checkRead requires that the response to op shows one state between its invocation and now.
func (m *model) checkRead(op *operation) {
	actual := removeUnmodeledFields(op.response)
	var expected *wire.Response
	for _, candidate := range m.history[op.historyIndex:] {
		if candidate.revision != actual.Revision {
			continue
		}
		expected = candidate.answerRead(op)
		if expected.Revision = candidate.revision; isSameResult(actual, expected) {
			if actual.Error.GetCode() == wire.Code_PERMISSION_DENIED {
				m.simulation.countState(stateReadDenied)
			}
			return
		}
	}
	m.simulation.failf("incorrect read", "%v of caller %v returned %v, expected %v", op.request, op.caller, actual, expected)
}

// removeUnmodeledFields returns a copy of response without times, page tokens and the mark of a revocation.
func removeUnmodeledFields(response *wire.Response) *wire.Response {
	response = proto.CloneOf(response)
	locks := response.GetLocks().GetLocks()
	switch result := response.Result.(type) {
	case *wire.Response_Lock:
		locks = append(locks, result.Lock)
	case *wire.Response_Session:
		result.Session.RemainingMs, result.Session.CreatedAtUnixUs, result.Session.Revoked = 0, 0, false
		slices.Sort(result.Session.HeldLocks)
		slices.Sort(result.Session.AwaitedLocks)
	case *wire.Response_LockHistory:
		result.LockHistory.NextPageToken = ""
		for _, event := range result.LockHistory.Events {
			event.TimeUnixUs = 0
		}
	}
	for _, lock := range locks {
		lock.DelayRemainingMs = 0
		for _, claim := range slices.Concat(lock.Holders, lock.Waiters) {
			claim.SinceUnixUs = 0
		}
	}
	if list := response.GetLocks(); list != nil { // A lock without claims is listed only for its lock-delay.
		list.Locks = slices.DeleteFunc(locks, func(lock *wire.LockInfo) bool { return len(lock.Holders)+len(lock.Waiters) == 0 })
	}
	return response
}

// answerRead returns the expected response without its revision. Listings must fit one page.
func (ms *modelState) answerRead(op *operation) *wire.Response {
	if !ms.rules.permitsRequest(op.caller, op.request) {
		return newRejection(wire.Code_PERMISSION_DENIED)
	}
	switch read := op.request.Operation.(type) {
	case *wire.Request_GetFile:
		if file := ms.files[read.GetFile.Path]; file != nil {
			return &wire.Response{Result: &wire.Response_File{File: file}}
		}
		return newRejection(wire.Code_NOT_FOUND)
	case *wire.Request_CheckSequencer:
		if ms.isCurrentGrant(read.CheckSequencer.Path, read.CheckSequencer.Sequencer) {
			return &wire.Response{}
		}
		return newRejection(wire.Code_STALE_SEQUENCER)
	case *wire.Request_WaitLock:
		return ms.answerLockWait(op, read.WaitLock)
	case *wire.Request_ListDirectory:
		return &wire.Response{Result: &wire.Response_Directory{Directory: ms.listFilesRecursively(read.ListDirectory.Path)}}
	case *wire.Request_GetLock:
		return &wire.Response{Result: &wire.Response_Lock{Lock: ms.describeLock(read.GetLock.Path)}}
	case *wire.Request_ListLocks:
		return &wire.Response{Result: &wire.Response_Locks{Locks: ms.listLocks(read.ListLocks.Path)}}
	case *wire.Request_GetLockHistory:
		return &wire.Response{Result: &wire.Response_LockHistory{LockHistory: ms.getLockHistory(read.GetLockHistory)}}
	case *wire.Request_GetSession:
		return ms.describeSession(read.GetSession.SessionId, op.caller)
	case *wire.Request_GetWorkerShards:
		return ms.getWorkerShards(read.GetWorkerShards.SessionId)
	case *wire.Request_ListAcls:
		isHidden := func(rule *wire.AclRule) bool {
			return !ms.rules.hasPermission(op.caller, rule.Path, wire.PermissionAdmin)
		}
		return &wire.Response{Result: &wire.Response_Acls{Acls: &wire.AclList{Rules: slices.DeleteFunc(slices.Clone(ms.rules), isHidden)}}}
	default:
		return newRejection(wire.Code_INVALID_ARGUMENT)
	}
}

func (ms *modelState) answerLockWait(op *operation, request *wire.WaitLock) *wire.Response {
	if rejection := ms.checkSessionUse(request.SessionId, op); rejection != nil {
		return rejection
	}
	if index, claim := ms.locks[request.Path].findClaim(request.SessionId); index >= 0 {
		return newAcquireResponse(claim.sequencer)
	}
	if !ms.rules.hasPermission(op.caller, request.Path, wire.PermissionLock) {
		return newRejection(wire.Code_PERMISSION_DENIED)
	}
	return newRejection(wire.Code_CANCELLED)
}

func (ms *modelState) listFilesRecursively(directoryPath string) *wire.Directory {
	directory := &wire.Directory{}
	for _, path := range listSortedKeys(ms.files) {
		if name, isBelow := strings.CutPrefix(path, directoryPath+"/"); isBelow {
			directory.Entries = append(directory.Entries, &wire.DirectoryEntry{Name: name, Info: ms.files[path].Info})
		}
	}
	return directory
}

func (ms *modelState) describeLock(path string) *wire.LockInfo {
	info := &wire.LockInfo{Path: path}
	for _, claim := range ms.locks[path].claims {
		described := &wire.LockClaim{SessionId: claim.SessionId, Mode: claim.Mode, Sequencer: claim.sequencer, Value: claim.Value}
		if claim.sequencer != 0 {
			info.Holders = append(info.Holders, described)
		} else {
			info.Waiters, info.WaiterCount = append(info.Waiters, described), info.WaiterCount+1
		}
	}
	return info
}

func (ms *modelState) listLocks(ancestor string) *wire.LockList {
	list := &wire.LockList{}
	for _, path := range listSortedKeys(ms.locks) {
		if isAtOrBelow(path, ancestor) && len(ms.locks[path].claims) > 0 {
			list.Locks = append(list.Locks, ms.describeLock(path))
		}
	}
	return list
}

func (ms *modelState) getLockHistory(request *wire.GetLockHistory) *wire.LockHistory {
	page := &wire.LockHistory{}
	for _, event := range slices.Backward(ms.events) {
		if event.Path == request.Path && event.Sequencer != 0 && len(page.Events) < int(request.PageSize) {
			page.Events = append(page.Events, event)
		}
	}
	return page
}

func (ms *modelState) describeSession(id uint64, caller *logwire.Caller) *wire.Response {
	session := ms.findSession(id)
	if session == nil {
		return newRejection(wire.Code_SESSION_EXPIRED)
	}
	if !session.isOwnedBy(caller) && !ms.rules.hasPermission(caller, "/", wire.PermissionAdmin) {
		return newRejection(wire.Code_PERMISSION_DENIED)
	}
	info := &wire.SessionInfo{
		Id: id, LeaseMs: uint32(session.lease.Milliseconds()), Principal: session.creation.caller.GetPrincipal(), EphemeralFiles: ms.listEphemeralFiles(id),
	}
	for _, path := range listSortedKeys(ms.locks) {
		if index, claim := ms.locks[path].findClaim(id); claim.sequencer != 0 {
			info.HeldLocks, info.HeldLockCount = append(info.HeldLocks, path), info.HeldLockCount+1
		} else if index >= 0 {
			info.AwaitedLocks = append(info.AwaitedLocks, path)
		}
	}
	info.AwaitedLockCount, info.EphemeralFileCount = uint32(len(info.AwaitedLocks)), uint32(len(info.EphemeralFiles))
	return &wire.Response{Result: &wire.Response_Session{Session: info}}
}
