package state

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// nonceDigest identifies a CreateSession request of one principal. It is zero without a nonce.
type nonceDigest [16]byte

// session fills two cache lines, of which a renewal uses only the first.
type session struct {
	// The record of kindSessionLease, and the latest renewal.
	deadline      time.Duration
	renewalNumber uint64
	// extensionEpoch is header.ExtensionCount at the last renewal. Earlier extensions do not apply to the session.
	extensionEpoch uint32
	// latestRenewal is in Machine.renewals, or none.
	latestRenewal      reference
	ephemeralFileCount uint16
	isRevoked          bool

	// endCause is the wire.Event_Cause of a close, a restore or a record of kindEndedSession, and otherwise 0.
	endCause uint8

	// extendedMs is the part of deadline that is derived from the extensions of format 4.
	extendedMs uint16

	// The record of kindSession. id is 0 in a released slab record.
	leaseMs uint16
	id      uint64
	secret  secretDigest
	// nonce is a nonceDigest, or empty if that is zero.
	principal, name, nonce span
	createdAtUnixUs        int64

	// Derived from the records of kindLock.
	claims                list
	claimCount, heldCount uint32

	// Derived from the records of kindSessionResult.
	lowestOutstanding uint64
	results           list
	resultCursor      reference
	resultCount       uint32
}

// The longest lease must fit session.leaseMs.
const _ = uint16(wire.MaxSessionLease / time.Millisecond)

func (s *session) getLease() time.Duration { return time.Duration(s.leaseMs) * time.Millisecond }

type sessionTable struct {
	slab[session]
	text    arena
	byID    referenceIndex
	byNonce referenceIndex
	// principals has one copy of each principal, which therefore stays in the CPU's cache.
	principals map[string]*sharedPrincipal
	// groupTimers has the valid timer, if any, of each group of sessionsPerTimer records. timers holds
	// those and the ones that they replaced.
	groupTimers []timer
	timers      timerHeap
}

type sharedPrincipal struct {
	text         span
	sessionCount int
}

func (t *sessionTable) retainPrincipal(principal []byte) span {
	shared := t.principals[string(principal)]
	if shared == nil {
		shared = &sharedPrincipal{text: storeInArena(&t.text, principal)}
		t.principals[string(principal)] = shared
	}
	shared.sessionCount++
	return shared.text
}

func (t *sessionTable) releasePrincipal(principal span) {
	shared := t.principals[string(t.text.get(principal))]
	if shared.sessionCount--; shared.sessionCount == 0 {
		delete(t.principals, string(t.text.get(principal)))
		t.text.release(principal)
	}
}

// find also returns a session that is past its deadline but not yet removed.
func (t *sessionTable) find(id uint64) (reference, *session) {
	if found := t.byID.find(hashIndexKey(id), func(r reference) bool { return t.get(r).id == id }); found != none {
		return found, t.get(found)
	}
	return none, nil
}

func (t *sessionTable) storeNonce(nonce nonceDigest) span {
	if nonce == (nonceDigest{}) {
		return span{}
	}
	return storeInArena(&t.text, nonce[:])
}

func (t *sessionTable) getNonce(s *session) (nonce nonceDigest) {
	copy(nonce[:], t.text.get(s.nonce))
	return nonce
}

// findByNonce returns none for the zero nonce.
func (t *sessionTable) findByNonce(nonce nonceDigest) reference {
	return t.byNonce.find(hashIndexKey(nonce), func(r reference) bool { return t.getNonce(t.get(r)) == nonce })
}

// listInOrder returns all sessions, in order of ID.
func (t *sessionTable) listInOrder() []reference {
	sessions := make([]reference, 0, len(t.byID))
	for r := reference(1); r <= t.newest; r++ {
		if t.get(r).id != 0 {
			sessions = append(sessions, r)
		}
	}
	slices.SortFunc(sessions, func(a, b reference) int { return cmp.Compare(t.get(a).id, t.get(b).id) })
	return sessions
}

func (t *sessionTable) insert(s session) (reference, *session) {
	inserted, record := t.allocate()
	*record = s
	t.indexSession(inserted)
	return inserted, record
}

func (t *sessionTable) indexSession(r reference) {
	s := t.get(r)
	t.byID.insert(hashIndexKey(s.id), r)
	if s.nonce != (span{}) {
		t.byNonce.insert(hashIndexKey(t.getNonce(s)), r)
	}
}

func (t *sessionTable) remove(r reference) {
	s := t.get(r)
	t.byID.remove(hashIndexKey(s.id), r)
	if s.nonce != (span{}) {
		t.byNonce.remove(hashIndexKey(t.getNonce(s)), r)
	}
	t.text.release(s.name)
	t.text.release(s.nonce)
	t.releasePrincipal(s.principal)
	t.release(r)
}

func (m *Machine) computeNonceDigest(nonce []byte, caller *logwire.Caller) nonceDigest {
	if len(nonce) == 0 {
		return nonceDigest{}
	}
	m.value = append(appendBytes(m.value[:0], nonce), caller.GetPrincipal()...)
	digest := sha256.Sum256(m.value)
	return nonceDigest(digest[:])
}

func (m *Machine) createSession(request *wire.CreateSession, caller *logwire.Caller) *wire.Error {
	if length := len(caller.GetPrincipal()); length > wire.MaxNameBytes {
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the principal has %d bytes; the limit is %d", length, wire.MaxNameBytes)
	}
	lease := cmp.Or(time.Duration(request.LeaseMs)*time.Millisecond, wire.DefaultSessionLease)
	nonce := m.computeNonceDigest(request.Nonce, caller)
	if existing := m.sessions.findByNonce(nonce); existing != none {
		return m.replayCreateSession(m.sessions.get(existing).id, request.Name, lease)
	}
	h := &m.header
	if err := checkQuota("max_sessions", h.SessionCount+1, h.Limits.MaxSessions); err != nil {
		return err
	}
	if err := cmp.Or(m.checkPrincipalSessionQuota(caller.GetPrincipal()), m.checkSessionGrowth()); err != nil {
		return err
	}
	h.SessionID++
	h.SessionCount++
	h.LongestLease = max(h.LongestLease, lease)
	created, s := m.sessions.insert(session{
		id: h.SessionID, leaseMs: uint16(lease.Milliseconds()), createdAtUnixUs: m.timeUnixUs, secret: m.secret,
		nonce:     m.sessions.storeNonce(nonce),
		name:      storeInArena(&m.sessions.text, request.Name),
		principal: m.sessions.retainPrincipal([]byte(caller.GetPrincipal())),
	})
	key, value := m.encodeSession(s)
	m.writes.replace(key, value, absentRecord)
	m.startLease(s)
	key, value = m.encodeSessionLease(s)
	m.writes.replace(key, value, absentRecord)
	m.sessions.scheduleExpiry(created)
	m.reply.setSession(s.id, lease)
	return nil
}

func (m *Machine) replayCreateSession(id uint64, name string, lease time.Duration) *wire.Error {
	_, s, err := m.findOwnedSession(id, nil)
	if err != nil {
		return err
	}
	if s.getLease() != lease || s.secret != m.secret || string(m.sessions.text.get(s.name)) != name {
		return wire.NewError(wire.Code_REQUEST_ID_REUSED, "the nonce was already used with a different name, lease_ms or secret")
	}
	m.reply.setSession(id, lease)
	m.reply.isDeduplicated = true
	return nil
}

func (m *Machine) revokeSession(id uint64) *wire.Error {
	_, s, err := m.findOwnedSession(id, nil)
	if err == nil {
		s.isRevoked = true
		m.writeSessionLease(s)
	}
	return err
}

// deleteSession deletes a session that owns nothing.
func (m *Machine) deleteSession(r reference) {
	s := m.sessions.get(r)
	m.deleteSessionWorkers(s)
	key, value := m.encodeSession(s)
	m.writes.remove(key, hashRecord(key, value))
	m.key = buildNumberKey(m.key, kindSessionLease, s.id)
	m.writes.delete(m.key)
	m.releaseRenewalRecord(s.latestRenewal)
	m.sessions.remove(r)
	m.header.SessionCount--
}

// appendClaimsInOrder sorts by serial, because the order of s.claims changes when the machine is reopened.
func (m *Machine) appendClaimsInOrder(claims []reference, s *session) []reference {
	for owned := s.claims.first; owned != none; owned = m.locks.getSessionLinks(owned).next {
		claims = append(claims, owned)
	}
	slices.SortFunc(claims, func(a, b reference) int {
		return cmp.Compare(m.locks.claims.get(a).serial, m.locks.claims.get(b).serial)
	})
	return claims
}

// sessionRecord is a decoded record of kindSession. Its slices point into the stored value.
type sessionRecord struct {
	lease           time.Duration
	createdAtUnixUs int64
	nonce           nonceDigest
	secret          secretDigest
	name, principal []byte
}

// encodeSession returns m.key and m.value.
func (m *Machine) encodeSession(s *session) (key, value []byte) {
	m.key = buildNumberKey(m.key, kindSession, s.id)
	nonce := m.sessions.getNonce(s)
	m.value = appendBytes(appendNumbers(m.value[:0], uint64(s.getLease()), uint64(s.createdAtUnixUs)), nonce[:])
	m.value = appendBytes(appendBytes(m.value, m.sessions.text.get(s.name)), m.sessions.text.get(s.principal))
	if s.secret != (secretDigest{}) {
		m.value = append(m.value, s.secret[:]...)
	}
	return m.key, m.value
}

func decodeSession(value []byte) (sessionRecord, error) {
	record := decoder{data: value}
	s := sessionRecord{lease: time.Duration(record.readNumber()), createdAtUnixUs: int64(record.readNumber())}
	copy(s.nonce[:], record.readBytes())
	s.name, s.principal = record.readBytes(), record.readBytes()
	s.secret = newSecretDigest(record.data)
	return s, record.getError("session")
}
