package sessions

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// acceptsSecret need not take constant time: a client that learns the digest still lacks the secret.
func (s *Session) acceptsSecret(secret txn.SecretDigest) bool {
	return s.secret == secret || s.secret == txn.SecretDigest{} ||
		defect.IsEnabled(defect.AcceptMissingSecret) && secret == txn.SecretDigest{}
}

// IsOwner is false for an operator too: closing another client's session would free its locks
// while it still relies on them.
func (t *Table) IsOwner(s *Session, caller *logwire.Caller) bool {
	return caller == nil || caller.Principal == string(t.GetPrincipal(s))
}

// FindOwned returns the session with id if it is alive and caller may use it.
func (t *Table) FindOwned(id uint64, caller *logwire.Caller) (slab.Reference, *Session, *wire.Error) {
	found, s := t.Find(id)
	if s == nil || !t.IsAlive(s) {
		return slab.None, nil, wire.NewError(wire.Code_SESSION_EXPIRED, "session %d has ended or never existed", id)
	}
	if !t.IsOwner(s, caller) {
		return slab.None, nil, newNotOwnerError(id, caller)
	}
	return found, s, nil
}

func newNotOwnerError(id uint64, caller *logwire.Caller) *wire.Error {
	return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q does not own session %d", caller.Principal, id)
}

// Authenticate returns the session with id if it is alive and caller may act as it with secret.
func (t *Table) Authenticate(
	id uint64, caller *logwire.Caller, secret txn.SecretDigest,
) (slab.Reference, *Session, *wire.Error) {
	found, s, err := t.FindOwned(id, caller)
	if err == nil && !s.acceptsSecret(secret) {
		return slab.None, nil,
			wire.NewError(wire.Code_PERMISSION_DENIED, "the request does not have the secret of session %d", id)
	}
	return found, s, err
}

// HasPrincipalOf reports whether s and other have one owner.
func (s *Session) HasPrincipalOf(other *Session) bool { return s.principal == other.principal }
