package state

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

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

// describeSession requires m.mutex.
func (m *Machine) describeSession(s *session) *wire.SessionInfo {
	return &wire.SessionInfo{
		Id: s.id, LeaseMs: uint32(s.leaseMs), RemainingMs: (s.deadline - m.header.LeaseClock).Milliseconds(),
		Name: string(m.sessions.text.get(s.name)), Principal: string(m.sessions.text.get(s.principal)),
		Revoked: s.isRevoked, CreatedAtUnixUs: s.createdAtUnixUs, HeldLockCount: s.heldCount,
	}
}

// getSession reads the ephemeral files from the store, so they may be of an earlier revision. The removal of a
// session that is alive in memory has thus not begun in the view.
func (m *Machine) getSession(id uint64, caller *logwire.Caller) (response *wire.Response, err error) {
	err = m.ReadStore(func(view kv.Reader) (err error) {
		response = m.describeSessionWithLocks(id, m.getSessionViewer(caller))
		if info := response.GetSession(); info != nil {
			info.EphemeralFiles, err = readVerifiedEphemeralPaths(view, id)
		}
		return err
	})
	return response, err
}

// readVerifiedEphemeralPaths returns one page of paths. It compares each with the owner of its file, and the number of
// all with the session's record.
func readVerifiedEphemeralPaths(view kv.Reader, sessionID uint64) (paths []string, err error) {
	var owner session
	if _, err := view.Get(buildNumberKey(nil, kindSessionLease, sessionID), owner.decodeLease); err != nil {
		return nil, err
	}
	prefix, keyCount, hasOtherFile := buildEphemeralFileKey(nil, sessionID, ""), 0, false
	err = scanPrefix(view, prefix, func(key, _ []byte) error {
		if keyCount++; keyCount > wire.MaxPageSize {
			return nil
		}
		paths = append(paths, string(key[len(prefix):]))
		value, err := readValue(view, buildPathKey(nil, kindFileInfo, key[len(prefix):]))
		info, _, _ := decodeFileInfo(value) // An absent or truncated record has no owner.
		hasOtherFile = hasOtherFile || info.ephemeralSessionID != sessionID
		return err
	})
	if err == nil && (hasOtherFile || keyCount != int(owner.ephemeralFileCount)) {
		err = fmt.Errorf("%w: the records of the ephemeral files of session %d differ", kv.ErrInconsistent, sessionID)
	}
	return paths, err
}

func (m *Machine) describeSessionWithLocks(id uint64, viewer *logwire.Caller) *wire.Response {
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
func (m *Machine) listSessions(request *wire.ListSessions, caller *logwire.Caller) (*wire.Response, error) {
	firstID, err := strconv.ParseUint(cmp.Or(request.PageToken, "0"), 10, 64)
	if isValid := err == nil; !isValid {
		return newInvalidTokenResponse(request.PageToken), nil
	}
	page := new(wire.SessionList)
	var ids []uint64
	pageSize := getPageSize(request.PageSize)
	err = m.ReadStore(func(view kv.Reader) (err error) {
		ids, err = readSessionIDs(view, firstID, pageSize+1)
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
		if _, s := m.sessions.find(id); s != nil && m.isAlive(s) && m.sessions.isOwner(s, viewer) {
			page.Sessions = append(page.Sessions, m.describeSession(s))
		}
	}
	return &wire.Response{Revision: m.header.Revision, Result: &wire.Response_Sessions{Sessions: page}}, nil
}

// readSessionIDs returns up to maxCount IDs from firstID on. A session has two records, so a lost one shows.
func readSessionIDs(view kv.Reader, firstID uint64, maxCount int) ([]uint64, error) {
	var idsByKind [2][]uint64
	for index, kind := range [...]byte{kindSession, kindSessionLease} {
		err := scanRange(view, buildNumberKey(nil, kind, firstID), []byte{kind + 1}, func(key, _ []byte) (bool, error) {
			idsByKind[index] = append(idsByKind[index], parseKeyNumber(key, 0))
			return len(idsByKind[index]) < maxCount, nil
		})
		if err != nil {
			return nil, err
		}
	}
	if !slices.Equal(idsByKind[0], idsByKind[1]) {
		return nil, fmt.Errorf("%w: the sessions and the leases from ID %d on differ", kv.ErrCorrupt, firstID)
	}
	return idsByKind[0], nil
}
