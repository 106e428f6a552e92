package history

import (
	"encoding/binary"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// WriteCall appends the records that describe request and response. base supplies what the messages
// lack: Worker, Sent, Completed and optionally Replica, Flags, Value, Class, Outcome and Intended.
// A nil response means OUTCOME_UNKNOWN. Requests that the checker has no model for are only timed.
func (w *Writer) WriteCall(base Record, request *wire.Request, response *wire.Response) {
	call := callWriter{writer: w, base: base}
	call.base.RequestID = hashRequestID(request.GetId())
	call.base.Code, call.base.Revision = response.GetError().GetCode(), response.GetRevision()
	if response == nil {
		call.base.Code = wire.Code_OUTCOME_UNKNOWN
	}
	if response.GetDeduplicated() {
		call.base.Flags |= FlagDeduplicated
	}
	if response.GetRemovalDeferred() {
		call.base.Flags |= FlagRemovalDeferred
	}
	call.writeFileCall(request, response)
	call.writeLockCall(request, response)
	call.writeSessionCall(request, response)
	if call.base.Class != ClassNone {
		call.write(KindMeasurement, call.base)
	}
}

func hashRequestID(id *wire.RequestId) uint64 {
	if id == nil {
		return 0
	}
	if id.GetKey() != "" {
		return xxhash.Sum64String(id.GetKey())
	}
	var encoded [16]byte
	binary.BigEndian.PutUint64(encoded[:], id.GetSessionId())
	binary.BigEndian.PutUint64(encoded[8:], id.GetNumber())
	return xxhash.Sum64(encoded[:])
}

// callWriter writes the records of one reply. Only the first is timed.
type callWriter struct {
	writer *Writer
	base   Record
}

func (c *callWriter) write(kind Kind, record Record) {
	record.Kind = kind
	c.writer.Write(&record)
	c.base.Class = ClassNone
	c.base.Flags |= FlagContinuation
}

func (c *callWriter) writeFileCall(request *wire.Request, response *wire.Response) {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		for _, fileOperation := range operation.Transaction.GetOperations() {
			c.writeFileOperation(operation.Transaction, fileOperation)
		}
	case *wire.Request_GetFile:
		file := response.GetFile()
		record := c.describeFile(operation.GetFile.GetPath(), file.GetInfo())
		if file != nil && !operation.GetFile.GetMetadataOnly() && !file.GetNotModified() {
			record.Checksum, record.Size = xxhash.Sum64(file.GetContent()), uint64(len(file.GetContent()))
		}
		if file.GetNotModified() {
			record.ModifyRevision = operation.GetFile.GetCachedRevision()
		}
		c.write(KindGet, record)
	case *wire.Request_ListDirectory:
		for _, entry := range response.GetDirectory().GetEntries() {
			if !entry.GetIsDirectory() {
				c.write(KindGet, c.describeFile(path.Join(operation.ListDirectory.GetPath(), entry.GetName()), entry.GetInfo()))
			}
		}
	}
}

func (c *callWriter) describeFile(filePath string, info *wire.FileInfo) Record {
	record := c.base
	record.Path, record.Checksum, record.Size = filePath, info.GetChecksum(), info.GetSize()
	record.CreateRevision, record.ModifyRevision = info.GetCreateRevision(), info.GetModifyRevision()
	return record
}

func (c *callWriter) writeFileOperation(transaction *wire.Transaction, operation *wire.FileOperation) {
	record := c.base
	record.Path = operation.GetPath()
	isAmbiguous := len(transaction.GetOperations()) > 1
	for _, condition := range transaction.GetConditions() {
		isFence := condition.GetKind() == wire.Condition_SEQUENCER
		switch {
		case isFence && record.LockPath == "":
			record.LockPath, record.Sequencer = condition.GetPath(), condition.GetValue()
		case !isFence && condition.GetPath() == record.Path && record.Condition == 0:
			record.Condition, record.ConditionRevision = condition.GetKind(), condition.GetValue()
		default:
			isAmbiguous = true
		}
	}
	if isAmbiguous && record.Code != 0 {
		record.Flags |= FlagAmbiguous
	}
	if operation.GetKind() == wire.FileOperation_DELETE {
		c.write(KindDelete, record)
		return
	}
	record.Checksum, record.Size = xxhash.Sum64(operation.GetContent()), uint64(len(operation.GetContent()))
	record.Session = operation.GetEphemeralSessionId()
	c.write(KindPut, record)
}

func (c *callWriter) writeLockCall(request *wire.Request, response *wire.Response) {
	granted := response.GetAcquire().GetSequencer()
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Acquire:
		acquire := operation.Acquire
		record := c.describeLock(acquire.GetPath(), acquire.GetSessionId(), max(granted, response.GetError().GetSequencer()))
		record.Flags |= GetModeFlag(acquire.GetMode())
		if acquire.GetLockDelayMs() != 0 {
			record.Flags |= FlagLockDelay
		}
		c.write(KindAcquire, record)
	case *wire.Request_WaitLock:
		c.write(KindWaitLock, c.describeLock(operation.WaitLock.GetPath(), operation.WaitLock.GetSessionId(), granted))
	case *wire.Request_Release:
		release := operation.Release
		c.write(KindRelease, c.describeLock(release.GetPath(), release.GetSessionId(), release.GetSequencer()))
	case *wire.Request_ReleaseShards:
		release := operation.ReleaseShards
		for _, grant := range release.GetGrants() {
			record := c.describeLock(wire.GetShardPath(release.GetPath(), grant.GetIndex()), release.GetSessionId(), grant.GetSequencer())
			if record.Code == 0 { // The response does not say which grants were skipped.
				record.Code, record.Revision = wire.Code_OUTCOME_UNKNOWN, 0
			}
			c.write(KindRelease, record)
		}
	case *wire.Request_CancelAcquire:
		record := c.describeLock(operation.CancelAcquire.GetPath(), operation.CancelAcquire.GetSessionId(), granted)
		record.Value = hashRequestID(operation.CancelAcquire.GetAcquireId())
		c.write(KindCancelAcquire, record)
	case *wire.Request_CheckSequencer:
		c.write(KindCheckSequencer, c.describeLock(operation.CheckSequencer.GetPath(), 0, operation.CheckSequencer.GetSequencer()))
	case *wire.Request_GetLock:
		c.writeHolders(operation.GetLock.GetPath(), response.GetLock().GetHolders())
	case *wire.Request_ListLocks:
		for _, lock := range response.GetLocks().GetLocks() {
			c.writeHolders(lock.GetPath(), lock.GetHolders())
		}
	}
}

// GetModeFlag returns FlagShared for a shared lock, and no flag for an exclusive one.
func GetModeFlag(mode wire.LockMode) Flags {
	if mode == wire.LockMode_SHARED {
		return FlagShared
	}
	return 0
}

func (c *callWriter) describeLock(lockPath string, session, sequencer uint64) Record {
	record := c.base
	record.Path, record.Session, record.Sequencer = lockPath, session, sequencer
	return record
}

func (c *callWriter) writeHolders(lockPath string, holders []*wire.LockClaim) {
	if len(holders) == 0 {
		c.write(KindGetLock, c.describeLock(lockPath, 0, 0))
	}
	for _, holder := range holders {
		record := c.describeLock(lockPath, holder.GetSessionId(), holder.GetSequencer())
		record.Flags |= GetModeFlag(holder.GetMode())
		c.write(KindGetLock, record)
	}
}

func (c *callWriter) writeSessionCall(request *wire.Request, response *wire.Response) {
	record := c.base
	switch operation := request.GetOperation().(type) {
	case *wire.Request_CreateSession:
		record.Session, record.Value = response.GetSession().GetId(), uint64(response.GetSession().GetLeaseMs())
		c.write(KindCreateSession, record)
	case *wire.Request_CloseSession:
		record.Session = operation.CloseSession.GetSessionId()
		c.write(KindCloseSession, record)
	case *wire.Request_RenewSessions:
		for _, session := range operation.RenewSessions.GetSessionIds() {
			record = c.base
			record.Session = session
			if slices.Contains(response.GetRenew().GetEndedSessionIds(), session) {
				record.Code = wire.Code_SESSION_EXPIRED
			}
			c.write(KindRenewSession, record)
		}
	}
}
