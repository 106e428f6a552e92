package state

import (
	"cmp"
	"errors"

	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Usage returns the quotas and their use as of Position.
func (m *Machine) Usage() *wire.Usage { return m.committed.Load().header.GetUsage() }

// Read answers a validated request of wire.ClassRead from the local state. The response shows the
// state at exactly its Revision, which is at least that of any earlier Position.
//
// Read also answers WaitLock, at once: with sequencer 0 while the session is queued.
func (m *Machine) Read(r *wire.Request, caller *logwire.Caller) *wire.Response {
	return m.read(r, caller, false)
}

// ReadFunc has the contract of Machine.Read.
type ReadFunc func(*wire.Request, *logwire.Caller) *wire.Response

// ReadBetweenEntries calls run while Apply is between two entries. Its argument accepts only requests of
// wire.CostLookup, each of which would wait for an entry in Read. Without mayWait it never blocks, and
// returns false if an entry is being applied.
func (m *Machine) ReadBetweenEntries(mayWait bool, run func(ReadFunc)) bool {
	if mayWait {
		m.mutex.RLock()
	} else if !m.mutex.TryRLock() {
		return false
	}
	defer m.mutex.RUnlock()
	run(func(r *wire.Request, caller *logwire.Caller) *wire.Response { return m.read(r, caller, true) })
	return true
}

func (m *Machine) read(r *wire.Request, caller *logwire.Caller, holdsMutex bool) *wire.Response {
	for {
		acl := m.acl.GetCurrent()
		if denial := acl.Authorize(r, caller); denial != nil {
			return &wire.Response{Error: denial, Revision: m.Position().Revision}
		}
		response, err := m.dispatchRead(r, caller, holdsMutex)
		m.RecordDamage(err)
		err = cmp.Or(err, m.getFailure())
		if err != nil {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "the replica cannot read its state: %v", err)
		}
		if m.isSealed() {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%s", sealedText)
		}
		// The response may hold data that was written after the permission was removed.
		if caller == nil || m.acl.GetCurrent() == acl {
			return response
		}
	}
}

// readsLoadedRecords reports whether r shows locks, sessions, groups or rules, or needs the index of the file history.
// Their records have no checksum of their own.
func readsLoadedRecords(r *wire.Request) bool {
	switch r.GetOperation().(type) {
	case *wire.Request_CheckSequencer, *wire.Request_GetLock, *wire.Request_WaitLock, *wire.Request_ListLocks,
		*wire.Request_GetSession, *wire.Request_ListSessions, *wire.Request_ListAcls, *wire.Request_ListQuotas,
		*wire.Request_ListGroups, *wire.Request_GetGroup, *wire.Request_ListShards, *wire.Request_GetWorkerShards:
		return true
	default:
		return r.IsHistoryRead()
	}
}

func (m *Machine) dispatchRead(r *wire.Request, caller *logwire.Caller, holdsMutex bool) (*wire.Response, error) {
	if err := m.tx.Corruption.GetLoaded(); err != nil && readsLoadedRecords(r) {
		return nil, err
	}
	if r.IsHistoryRead() {
		return m.readFileHistory(r, caller)
	}
	switch operation := r.GetOperation().(type) {
	case *wire.Request_GetFile:
		return m.getFile(operation.GetFile)
	case *wire.Request_GetFiles:
		return answerFromView(m, operation.GetFiles, files.ReadFiles)
	case *wire.Request_ReadTree:
		return m.trees.ReadTree(operation.ReadTree, caller)
	case *wire.Request_ListDirectory:
		return answerFromView(m, operation.ListDirectory, files.ListDirectory)
	case *wire.Request_ListLocks:
		return answerFromView(m, operation.ListLocks, m.listLocks)
	case *wire.Request_GetLockHistory:
		return answerFromView(m, operation.GetLockHistory, m.readLockHistory)
	case *wire.Request_ListSessions:
		return m.listSessions(operation.ListSessions, caller)
	case *wire.Request_GetSession:
		return m.getSession(operation.GetSession.SessionId, caller)
	case *wire.Request_ListShards:
		return m.listShards(operation.ListShards), nil
	case *wire.Request_ListAcls:
		return &wire.Response{
			Revision: m.Position().Revision, Result: &wire.Response_Acls{Acls: m.acl.GetCurrent().ListRules(caller)},
		}, nil
	case *wire.Request_ListQuotas:
		return m.listQuotas(caller), nil
	case *wire.Request_GetUsage:
		h := &m.committed.Load().header
		return &wire.Response{Revision: h.Revision, Result: &wire.Response_Usage{Usage: h.GetUsage()}}, nil
	default:
		if !holdsMutex {
			m.mutex.RLock()
			defer m.mutex.RUnlock()
		}
		return m.answerFromMemory(r, caller), nil
	}
}

// answerFromMemory requires m.mutex.
func (m *Machine) answerFromMemory(r *wire.Request, caller *logwire.Caller) *wire.Response {
	response := &wire.Response{Revision: m.tx.Header.Revision}
	switch operation := r.GetOperation().(type) {
	case *wire.Request_CheckSequencer:
		response.Error = m.locks.CheckSequencer(operation.CheckSequencer.Path, operation.CheckSequencer.Sequencer)
	case *wire.Request_GetLock:
		response.Result = &wire.Response_Lock{Lock: m.locks.DescribeLock(operation.GetLock.Path)}
	case *wire.Request_WaitLock:
		var sequencer uint64
		sequencer, response.Error = m.locks.GetClaimSequencer(operation.WaitLock, caller)
		if response.Error == nil {
			response.Result = &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: sequencer}}
		}
	default:
		response.Error = m.groups.AnswerRead(r, caller, response)
	}
	return response
}

// readView calls read with an immutable state and its header. It does not block Apply.
func (m *Machine) readView(read func(view kv.Reader, h *txn.Header) error) error {
	view := m.store.NewView()
	h, _, err := txn.ReadHeader(view)
	if err == nil {
		err = read(view, &h)
	}
	return errors.Join(err, view.Close())
}

func answerFromView[Request any](
	m *Machine, request Request, answer func(kv.Reader, *txn.Header, Request) (*wire.Response, error),
) (response *wire.Response, err error) {
	err = m.readView(func(view kv.Reader, h *txn.Header) (err error) {
		response, err = answer(view, h, request)
		if err == nil {
			response.Revision = h.Revision
		}
		return err
	})
	return response, err
}

// HasManyClaims reports whether the lock at path has over claimCount holders and waiters.
func (m *Machine) HasManyClaims(path string, claimCount int) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.locks.HasManyClaims(path, claimCount)
}

func (m *Machine) readLockHistory(view kv.Reader, h *txn.Header, request *wire.GetLockHistory) (*wire.Response, error) {
	return m.history.Read(view, h, request, m.mutex.RLocker())
}

func (m *Machine) listLocks(view kv.Reader, h *txn.Header, request *wire.ListLocks) (*wire.Response, error) {
	return m.locks.ListLocks(view, h, request, m.mutex.RLocker())
}
