package state

import (
	"cmp"
	"strconv"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// getSessionViewer returns nil, which owns every session, for an administrator, and otherwise caller.
func (m *Machine) getSessionViewer(caller *logwire.Caller) *logwire.Caller {
	if m.IsPermitted(caller, rootPath, wire.PermissionAdmin) {
		return nil
	}
	return caller
}

// getSession reads the ephemeral files from the store, so they may be of an earlier revision. The removal of a
// session that is alive in memory has thus not begun in the view.
func (m *Machine) getSession(id uint64, caller *logwire.Caller) (response *wire.Response, err error) {
	err = m.ReadStore(func(view kv.Reader) (err error) {
		response = m.describeSessionWithLocks(id, m.getSessionViewer(caller))
		if info := response.GetSession(); info != nil {
			info.EphemeralFiles, err = files.ReadVerifiedEphemeralPaths(view, id)
		}
		return err
	})
	return response, err
}

func (m *Machine) describeSessionWithLocks(id uint64, viewer *logwire.Caller) *wire.Response {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	_, s, err := m.sessions.FindOwned(id, viewer)
	if err != nil {
		return &wire.Response{Revision: m.tx.Header.Revision, Error: err}
	}
	info := m.sessions.Describe(s)
	info.EphemeralFileCount = uint32(s.EphemeralFileCount)
	m.locks.DescribeSessionClaims(s, info)
	return &wire.Response{Revision: m.tx.Header.Revision, Result: &wire.Response_Session{Session: info}}
}

// listSessions takes one page of IDs from the store, which has them in order, and describes those
// that are alive and visible to caller. A page that is not the last can therefore be short or empty.
// The page token is the next ID.
func (m *Machine) listSessions(request *wire.ListSessions, caller *logwire.Caller) (*wire.Response, error) {
	firstID, err := strconv.ParseUint(cmp.Or(request.PageToken, "0"), 10, 64)
	if isValid := err == nil; !isValid {
		return codec.NewInvalidTokenResponse(request.PageToken), nil
	}
	page := new(wire.SessionList)
	var ids []uint64
	pageSize := codec.GetPageSize(request.PageSize)
	err = m.ReadStore(func(view kv.Reader) (err error) {
		ids, err = sessions.ReadIDs(view, firstID, pageSize+1)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(ids) > pageSize {
		page.NextPageToken, ids = strconv.FormatUint(ids[pageSize], 10), ids[:pageSize]
	}
	viewer := m.getSessionViewer(caller)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, id := range ids {
		if _, s := m.sessions.Find(id); s != nil && m.sessions.IsAlive(s) && m.sessions.IsOwner(s, viewer) {
			page.Sessions = append(page.Sessions, m.sessions.Describe(s))
		}
	}
	return &wire.Response{Revision: m.tx.Header.Revision, Result: &wire.Response_Sessions{Sessions: page}}, nil
}
