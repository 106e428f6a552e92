package state

import (
	"cmp"
	"strconv"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// getSessionViewer returns nil, which owns every session, for an administrator, and otherwise caller.
func (m *Machine) getSessionViewer(caller *wire.Caller) *wire.Caller {
	if m.IsPermitted(caller, rootPath, wire.PermissionAdmin) {
		return nil
	}
	return caller
}

// describeSession requires m.mutex.
func (m *Machine) describeSession(s *session) *wire.SessionInfo {
	return &wire.SessionInfo{
		Id: s.id, LeaseMs: uint32(s.leaseMs), RemainingMs: (s.deadline - m.header.LeaseClock).Milliseconds(),
		Name: string(m.sessions.text.get(s.name)), Principal: string(m.sessions.text.get(s.principal)),
		Revoked: s.isRevoked, CreatedAtUnixUs: s.createdAtUnixUs, HeldLockCount: s.heldCount,
	}
}

// getSession reads the ephemeral files from the store, so they may be of a neighboring revision.
func (m *Machine) getSession(id uint64, caller *wire.Caller) (*wire.Response, error) {
	response := m.describeSessionWithLocks(id, m.getSessionViewer(caller))
	var err error
	if info := response.GetSession(); info != nil {
		info.EphemeralFiles, err = readEphemeralPaths(m.store, id, wire.MaxPageSize)
	}
	return response, err
}

func (m *Machine) describeSessionWithLocks(id uint64, viewer *wire.Caller) *wire.Response {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	_, s, err := m.findOwnedSession(id, viewer)
	if err != nil {
		return &wire.Response{Revision: m.header.Revision, Error: err}
	}
	info := m.describeSession(s)
	info.AwaitedLockCount, info.EphemeralFileCount = s.claimCount-s.heldCount, uint32(s.ephemeralFileCount)
	for _, owned := range m.appendClaimsInOrder(nil, s) {
		c, paths := m.locks.claims.get(owned), &info.HeldLocks
		if c.sequencer == 0 {
			paths = &info.AwaitedLocks
		}
		if len(*paths) < wire.MaxPageSize {
			*paths = append(*paths, string(m.locks.getPath(c.lock)))
		}
	}
	return &wire.Response{Revision: m.header.Revision, Result: &wire.Response_Session{Session: info}}
}

// listSessions takes one page of IDs from the store, which has them in order, and describes those
// that are alive and visible to caller. A page that is not the last can therefore be short or empty.
// The page token is the next ID.
func (m *Machine) listSessions(request *wire.ListSessions, caller *wire.Caller) (*wire.Response, error) {
	firstID, err := strconv.ParseUint(cmp.Or(request.PageToken, "0"), 10, 64)
	if isValid := err == nil; !isValid {
		return newInvalidTokenResponse(request.PageToken), nil
	}
	page := new(wire.SessionList)
	var ids []uint64
	err = scanRange(m.store, buildNumberKey(nil, kindSession, firstID), []byte{kindSession + 1}, func(key, _ []byte) (bool, error) {
		if len(ids) == getPageSize(request.PageSize) {
			page.NextPageToken = strconv.FormatUint(parseKeyNumber(key, 0), 10)
			return false, nil
		}
		ids = append(ids, parseKeyNumber(key, 0))
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	viewer := m.getSessionViewer(caller)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, id := range ids {
		if _, s := m.sessions.find(id); s != nil && m.isAlive(s) && m.sessions.isOwner(s, viewer) {
			page.Sessions = append(page.Sessions, m.describeSession(s))
		}
	}
	return &wire.Response{Revision: m.header.Revision, Result: &wire.Response_Sessions{Sessions: page}}, nil
}
