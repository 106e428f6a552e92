package state

import (
	"bytes"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/kv"
	"github.com/rookline/lockcell/internal/wire"
)

// maxLockPageBytes ends a page of locks early. One more lock adds at most 2.7 MiB, so the page fits a frame.
const maxLockPageBytes = 1 << 20

func newLockClaim(fields claimFields, sessionID uint64, sessionName, value []byte) *wire.LockClaim {
	return &wire.LockClaim{
		SessionId: sessionID, SessionName: string(sessionName), Mode: fields.mode, Sequencer: fields.sequencer,
		Value: bytes.Clone(value), SinceUnixUs: fields.sinceUnixUs,
	}
}

func (h *header) getRemainingDelayMs(delayedUntil time.Duration) int64 {
	return max(max(delayedUntil, h.GrantsResumeAt)-h.LeaseClock, 0).Milliseconds()
}

// describeLock requires m.mutex.
func (m *Machine) describeLock(path string) *wire.LockInfo {
	var l lock
	if found := m.locks.find(path); found != none {
		l = *m.locks.get(found)
	}
	return &wire.LockInfo{
		Path:    path,
		Holders: m.describeClaims(l.claims.first, l.firstWaiter), Waiters: m.describeClaims(l.firstWaiter, none),
		WaiterCount: l.waiterCount, DelayRemainingMs: m.header.getRemainingDelayMs(l.delayedUntil),
	}
}

// describeClaims returns one page of a lock's claims, from first to the one before end.
func (m *Machine) describeClaims(first, end reference) (claims []*wire.LockClaim) {
	for current := first; current != end && len(claims) < wire.MaxPageSize; current = m.locks.getLockLinks(current).next {
		c := m.locks.claims.get(current)
		owner := m.sessions.get(c.session)
		claims = append(claims, newLockClaim(c.claimFields, owner.id, m.sessions.text.get(owner.name), m.locks.text.get(c.value)))
	}
	return claims
}

// getClaimSequencer requires m.mutex.
func (m *Machine) getClaimSequencer(request *wire.WaitLock, caller *wire.Caller) (uint64, *wire.Error) {
	sessionReference, _, err := m.findOwnedSession(request.SessionId, caller)
	if err != nil {
		return 0, err
	}
	_, c := m.locks.findClaim(m.locks.find(request.Path), sessionReference)
	if c == nil {
		return 0, wire.NewError(wire.Code_CANCELLED, "session %d neither holds nor waits for lock %q", request.SessionId, request.Path)
	}
	return c.sequencer, nil
}

// lockPageBuilder turns records of kindLock, in key order, into a page.
type lockPageBuilder struct {
	view      kv.Reader
	header    *header
	pageSize  int
	pageBytes int
	page      *wire.LockList
	current   *wire.LockInfo
}

// listLocks reads the store, which has the locks in path order. The page token is the next lock's path.
func listLocks(view kv.Reader, h *header, request *wire.ListLocks) (*wire.Response, error) {
	builder := lockPageBuilder{view: view, header: h, pageSize: getPageSize(request.PageSize), page: new(wire.LockList)}
	start := buildPathKey(nil, kindLock, request.PageToken)
	for _, separator := range [...]byte{0, '/'} { // The lock at the path, then those below it.
		lower := append(buildPathKey(nil, kindLock, strings.TrimSuffix(request.Path, "/")), separator)
		upper := getPrefixEnd(lower)
		if bytes.Compare(start, lower) > 0 {
			lower = start
		}
		if builder.page.NextPageToken == "" && bytes.Compare(lower, upper) < 0 {
			if err := scanRange(view, lower, upper, builder.addRecord); err != nil {
				return nil, err
			}
		}
	}
	return &wire.Response{Result: &wire.Response_Locks{Locks: builder.page}}, nil
}

func (b *lockPageBuilder) addRecord(key, value []byte) (proceed bool, err error) {
	path, position, err := parseLockKey(key)
	if err != nil {
		return false, err
	}
	if b.current == nil || b.current.Path != string(path) {
		if b.pageBytes += b.current.SizeVT(); len(b.page.Locks) == b.pageSize || b.pageBytes >= maxLockPageBytes {
			b.page.NextPageToken = string(path)
			return false, nil
		}
		b.current = &wire.LockInfo{Path: string(path)}
		b.page.Locks = append(b.page.Locks, b.current)
	}
	if position != lockDelayPosition {
		return true, b.addClaim(value)
	}
	_, until, err := decodeLockDelay(value)
	b.current.DelayRemainingMs = b.header.getRemainingDelayMs(until)
	return true, err
}

func (b *lockPageBuilder) addClaim(value []byte) error {
	record, err := decodeClaim(value)
	claims := &b.current.Holders
	if record.sequencer == 0 {
		claims = &b.current.Waiters
		b.current.WaiterCount++
	}
	if err != nil || len(*claims) == wire.MaxPageSize {
		return err
	}
	_, err = b.view.Get(buildNumberKey(nil, kindSession, record.sessionID), func(value []byte) error {
		owner, err := decodeSession(value)
		*claims = append(*claims, newLockClaim(record.claimFields, record.sessionID, owner.name, record.value))
		return err
	})
	return err
}
