package state

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// secretDigest is a session secret after wire.Request.HashSecrets. It is zero without a secret.
type secretDigest [wire.SecretDigestBytes]byte

func newSecretDigest(hashed []byte) (digest secretDigest) {
	copy(digest[:], hashed)
	return digest
}

// acceptsSecret need not take constant time: a client that learns the digest still lacks the secret.
func (s *session) acceptsSecret(secret secretDigest) bool {
	return s.secret == secret || s.secret == secretDigest{} || defect.IsEnabled(defect.AcceptMissingSecret) && secret == secretDigest{}
}

// isOwner is false for an operator too: closing another client's session would free its locks
// while it still relies on them.
func (t *sessionTable) isOwner(s *session, caller *logwire.Caller) bool {
	return caller == nil || caller.Principal == string(t.text.get(s.principal))
}

// findOwnedSession returns the session with id if it is alive and caller may use it.
func (m *Machine) findOwnedSession(id uint64, caller *logwire.Caller) (reference, *session, *wire.Error) {
	found, s := m.sessions.find(id)
	if s == nil || !m.isAlive(s) {
		return none, nil, wire.NewError(wire.Code_SESSION_EXPIRED, "session %d has ended or never existed", id)
	}
	if !m.sessions.isOwner(s, caller) {
		return none, nil, newNotOwnerError(id, caller)
	}
	return found, s, nil
}

func newNotOwnerError(id uint64, caller *logwire.Caller) *wire.Error {
	return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q does not own session %d", caller.Principal, id)
}

// authenticateSession returns the session with id if it is alive and caller may act as it with secret.
func (m *Machine) authenticateSession(id uint64, caller *logwire.Caller, secret secretDigest) (reference, *session, *wire.Error) {
	found, s, err := m.findOwnedSession(id, caller)
	if err == nil && !s.acceptsSecret(secret) {
		return none, nil, wire.NewError(wire.Code_PERMISSION_DENIED, "the request does not have the secret of session %d", id)
	}
	return found, s, err
}
