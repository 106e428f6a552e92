package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

// laggingBackend relays every request to primary, and its own state never catches up.
type laggingBackend struct {
	*testGateway
	primary *testGateway
}

func (b laggingBackend) Submit(request *wire.Request, caller *wire.Caller, done func(*wire.Response)) {
	b.primary.Submit(request, caller, func(response *wire.Response) {
		response.GetUsage().ReadIndex = b.primary.Position().Index
		done(response)
	})
}

func (b laggingBackend) WaitForIndex(_ context.Context, index uint64) error {
	if b.Position().Index < index {
		return errors.New("the state lags")
	}
	return nil
}

func TestLaggingReplicaDoesNotMissAChangeWithoutARevision(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	backend := laggingBackend{startGateway(t, Config{}, nil), startGateway(t, Config{}, nil)}
	service, address := startService(t, backend, Config{}, authority.Load("r1", pki.RoleReplica))
	service.ResetEvents(backend.Position().Revision)
	backend.primary.mutate(newSetACL("/", "alice", wire.PermissionRead|wire.PermissionAdmin))

	alice := connect(t, address, authority.Load("alice", pki.RoleClient))
	requireCode(t, wire.Code_UNAVAILABLE, alice.call(&wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}}))
	requireCode(t, wire.Code_UNAVAILABLE, alice.call(newWatch("/", 0)))
}
