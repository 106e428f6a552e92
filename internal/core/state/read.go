package state

import (
	"cmp"
	"errors"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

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
		acl := m.acl.Load()
		if denial := acl.authorize(r, caller); denial != nil {
			return &wire.Response{Error: denial, Revision: m.Position().Revision}
		}
		response, err := m.dispatchRead(r, caller, holdsMutex)
		m.RecordDamage(err)
		if err = cmp.Or(err, m.getFailure()); err != nil {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "the replica cannot read its state: %v", err)
		}
		// The response may hold data that was written after the permission was removed.
		if caller == nil || m.acl.Load() == acl {
			return response
		}
	}
}

// readsLoadedRecords reports whether r shows locks, sessions, groups or rules, whose records have no checksum of their own.
func readsLoadedRecords(r *wire.Request) bool {
	switch r.GetOperation().(type) {
	case *wire.Request_CheckSequencer, *wire.Request_GetLock, *wire.Request_WaitLock, *wire.Request_ListLocks,
		*wire.Request_GetSession, *wire.Request_ListSessions, *wire.Request_ListAcls, *wire.Request_ListQuotas,
		*wire.Request_ListGroups, *wire.Request_GetGroup, *wire.Request_ListShards, *wire.Request_GetWorkerShards:
		return true
	default:
		return false
	}
}

func (m *Machine) dispatchRead(r *wire.Request, caller *logwire.Caller, holdsMutex bool) (*wire.Response, error) {
	if damage := m.loadedDamage.Load(); damage != nil && readsLoadedRecords(r) {
		return nil, *damage
	}
	switch operation := r.GetOperation().(type) {
	case *wire.Request_GetFile:
		return m.getFile(operation.GetFile)
	case *wire.Request_GetFiles:
		return answerFromView(m, operation.GetFiles, readFiles)
	case *wire.Request_ReadTree:
		return m.readTree(operation.ReadTree, caller)
	case *wire.Request_ListDirectory:
		return answerFromView(m, operation.ListDirectory, listDirectory)
	case *wire.Request_ListLocks:
		return answerFromView(m, operation.ListLocks, m.listLocks)
	case *wire.Request_GetLockHistory:
		return answerFromView(m, operation.GetLockHistory, m.readLockHistory)
	case *wire.Request_ListSessions:
		return m.listSessions(operation.ListSessions, caller)
	case *wire.Request_GetSession:
		return m.getSession(operation.GetSession.SessionId, caller)
	case *wire.Request_ListAcls:
		return &wire.Response{Revision: m.Position().Revision, Result: &wire.Response_Acls{Acls: m.acl.Load().listRules(caller)}}, nil
	case *wire.Request_ListQuotas:
		return m.listQuotas(caller), nil
	case *wire.Request_GetUsage:
		h := &m.committed.Load().header
		return &wire.Response{Revision: h.Revision, Result: &wire.Response_Usage{Usage: h.getUsage()}}, nil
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
	response := &wire.Response{Revision: m.header.Revision}
	switch operation := r.GetOperation().(type) {
	case *wire.Request_CheckSequencer:
		_, response.Error = m.findGrant(operation.CheckSequencer.Path, operation.CheckSequencer.Sequencer)
	case *wire.Request_GetLock:
		response.Result = &wire.Response_Lock{Lock: m.describeLock(operation.GetLock.Path)}
	case *wire.Request_WaitLock:
		var sequencer uint64
		if sequencer, response.Error = m.getClaimSequencer(operation.WaitLock, caller); response.Error == nil {
			response.Result = &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: sequencer}}
		}
	default:
		response.Error = m.answerGroupRead(r, caller, response)
	}
	return response
}

// readView calls read with an immutable state and its header. It does not block Apply.
func (m *Machine) readView(read func(view kv.Reader, h *header) error) error {
	view := m.store.NewView()
	h, _, err := readHeader(view)
	if err == nil {
		err = read(view, &h)
	}
	return errors.Join(err, view.Close())
}

func answerFromView[Request any](
	m *Machine, request Request, answer func(kv.Reader, *header, Request) (*wire.Response, error),
) (response *wire.Response, err error) {
	err = m.readView(func(view kv.Reader, h *header) (err error) {
		if response, err = answer(view, h, request); err == nil {
			response.Revision = h.Revision
		}
		return err
	})
	return response, err
}

func getPageSize(requested uint32) int { return cmp.Or(int(requested), wire.DefaultPageSize) }

func newInvalidTokenResponse(token string) *wire.Response {
	return wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "page_token %q was not returned by this listing", token)
}
