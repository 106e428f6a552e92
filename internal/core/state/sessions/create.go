package sessions

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxExtraSessionCount sessions may exist beyond Header.BaseSessionCount while growth is refused.
const MaxExtraSessionCount = 256

// checkSessionGrowth always admits the replacement of a session that has ended. A client that is refused deletes files
// without one, as at max_sessions.
func (t *Table) checkSessionGrowth() *wire.Error {
	if t.tx.IsRefusingGrowth() && t.tx.Header.SessionCount >= t.tx.Header.BaseSessionCount+MaxExtraSessionCount {
		return txn.NewDiskPressureError()
	}
	return nil
}

// GetPrincipalSessionCount returns the number of sessions that principal owns.
func (t *Table) GetPrincipalSessionCount(principal string) uint64 {
	if shared := t.principals[principal]; shared != nil {
		return uint64(shared.sessionCount)
	}
	return 0
}

func (t *Table) checkPrincipalSessionQuota(principal string) *wire.Error {
	if q := t.quotas.FindByPrincipal(principal); q != nil {
		return q.CheckLimit("max_sessions", t.GetPrincipalSessionCount(principal)+1, q.MaxSessions)
	}
	return nil
}

// nonceDigest identifies a CreateSession request of one principal. It is zero without a nonce.
type nonceDigest [16]byte

func (t *Table) computeNonceDigest(nonce []byte, caller *logwire.Caller) nonceDigest {
	if len(nonce) == 0 {
		return nonceDigest{}
	}
	t.value = append(codec.AppendBytes(t.value[:0], nonce), caller.GetPrincipal()...)
	digest := sha256.Sum256(t.value)
	return nonceDigest(digest[:])
}

// Create executes CreateSession. A repeat with the same nonce returns the existing session.
func (t *Table) Create(request *wire.CreateSession, caller *logwire.Caller) *wire.Error {
	if length := len(caller.GetPrincipal()); length > wire.MaxNameBytes {
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the principal has %d bytes; the limit is %d", length,
			wire.MaxNameBytes)
	}
	lease := cmp.Or(time.Duration(request.LeaseMs)*time.Millisecond, wire.DefaultSessionLease)
	nonce := t.computeNonceDigest(request.Nonce, caller)
	if existing := t.findByNonce(nonce); existing != slab.None {
		return t.replayCreateSession(t.Get(existing).ID, request.Name, lease)
	}
	h := &t.tx.Header
	if err := txn.CheckQuota("max_sessions", h.SessionCount+1, h.Limits.MaxSessions); err != nil {
		return err
	}
	if err := cmp.Or(t.checkPrincipalSessionQuota(caller.GetPrincipal()), t.checkSessionGrowth()); err != nil {
		return err
	}
	h.SessionID++
	h.SessionCount++
	h.LongestLease = max(h.LongestLease, lease)
	created, s := t.insert(Session{
		ID: h.SessionID, leaseMs: uint16(lease.Milliseconds()), createdAtUnixUs: t.tx.TimeUnixUs, secret: t.tx.Secret,
		nonce:     t.storeNonce(nonce),
		name:      slab.StoreInArena(&t.text, request.Name),
		principal: t.retainPrincipal([]byte(caller.GetPrincipal())),
	})
	key, value := t.encodeSession(s)
	t.tx.Writes.Replace(key, value, codec.AbsentRecord)
	t.startLease(s)
	t.writeSessionLease(s)
	t.scheduleExpiry(created)
	t.tx.Reply.SetSession(s.ID, lease)
	return nil
}

func (t *Table) replayCreateSession(id uint64, name string, lease time.Duration) *wire.Error {
	_, s, err := t.FindOwned(id, nil)
	if err != nil {
		return err
	}
	if s.GetLease() != lease || s.secret != t.tx.Secret || string(t.GetName(s)) != name {
		return wire.NewError(wire.Code_REQUEST_ID_REUSED,
			"the nonce was already used with a different name, lease_ms or secret")
	}
	t.tx.Reply.SetSession(id, lease)
	t.tx.Reply.SetDeduplicated()
	return nil
}
