package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func TestErrorForHTTPEndpointNamesTheClientAddress(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	_, err := client.New(celltest.NewContext(t), client.Config{Endpoints: []string{cell.Replicas[0].HTTPAddress}, FailFast: true})
	require.ErrorContains(t, err, "expected the --listen-client address")
}

func TestRejectedCredentialsAreNotRetriedAndAreReloaded(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{TLS: true}), celltest.NewContext(t)
	newConfig := func(files pki.Files) client.Config {
		credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
		require.NoError(t, err)
		return client.Config{Endpoints: cell.Endpoints(), Credentials: credentials}
	}
	foreignAuthority, workerFiles := pkitest.NewAuthority(t), cell.Authority.Issue("worker", pki.RoleClient)
	foreignAuthority.Reissue(workerFiles, "worker", pki.RoleClient)
	workerConfig := newConfig(workerFiles)
	for _, config := range []client.Config{workerConfig, newConfig(foreignAuthority.Issue("worker", pki.RoleClient)), {Endpoints: cell.Endpoints()}} {
		requireClass(t, getError(client.New(ctx, config)), client.ErrRejected, client.ErrUnauthenticated)
	}

	cell.Authority.Reissue(workerFiles, "worker", pki.RoleClient)
	var worker *client.Client
	celltest.WaitUntil(t, func() (err error) {
		worker, err = client.New(ctx, workerConfig)
		return err
	})
	defer worker.Abort()
	celltest.WaitUntil(t, func() error {
		_, err := worker.Put(ctx, "/app/a", nil)
		if errors.Is(err, client.ErrOutcomeUnknown) { // The denial of a copy that was resent after an election says nothing about the first.
			return err
		}
		requireClass(t, err, client.ErrRejected, client.ErrPermissionDenied)
		return nil
	})
	operator := celltest.NewClient(t, newConfig(cell.Authority.Issue("operator", pki.RoleOperator)))
	require.NoError(t, operator.SetACL(ctx, client.ACLRule{Path: "/app", Principal: "worker", Permissions: client.PermissionWrite}))
	require.NoError(t, getError(worker.Put(ctx, "/app/a", nil)))
}

func TestAdministrationFromInitializationToRestore(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{SkipInitialization: true, InjectsFaults: true}), celltest.NewContext(t)
	operator := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	celltest.WaitUntil(t, func() error {
		// A replica reports "recovering" until it has opened its data directory.
		status, err := operator.GetStatus(ctx)
		if err == nil && status.Role != "uninitialized" {
			return errors.New("the role is " + status.Role)
		}
		return err
	})
	require.NoError(t, getError(operator.InitializeCell(ctx, 0)))
	cell.WaitUntilHealthy()
	requireClass(t, getError(operator.InitializeCell(ctx, 0)), client.ErrRejected, client.ErrFailedPrecondition)

	successor := cell.WaitForBackups()[0].Name
	require.Len(t, celltest.TransferPrimary(t, operator, successor).Members, len(cell.Replicas))
	celltest.WaitUntil(t, func() error { return operator.CheckStop(ctx, successor) })

	require.NoError(t, getError(operator.Put(ctx, "/a", []byte("saved"))))
	var saved bytes.Buffer
	require.NoError(t, operator.SaveBackup(ctx, &saved, nil))
	require.NoError(t, getError(operator.Put(ctx, "/a", []byte("lost"))))
	session, err := operator.NewSession(ctx)
	require.NoError(t, err)
	watcher, err := operator.Watch(ctx, "/a", client.WatchOptions{})
	require.NoError(t, err)
	defer watcher.Close()

	restoreCell(t, cell, saved.Bytes())
	require.ErrorIs(t, getError(watcher.Next(ctx)), client.ErrHistoryCompacted)
	<-session.Done()
	require.ErrorIs(t, session.Err(), client.ErrSessionExpired)
	file, err := operator.Get(ctx, "/a")
	require.NoError(t, err)
	require.Equal(t, "saved", string(file.Content))
	require.NoError(t, getError(operator.Put(ctx, "/a", nil)))
}

func TestReplaceMemberChangesThePeerAddress(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	operator := celltest.ConnectClient(t, cell.Endpoints()...)
	// The primary dials each peer address, so no other test may bind its port.
	reserveAddress := func() string {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return listener.Addr().String()
	}
	oldAddress, newAddress := reserveAddress(), reserveAddress()
	celltest.CompleteChange(t, func(ctx context.Context, _ bool) error {
		return getError(operator.AddGatewayOnlyMember(ctx, "gateway", oldAddress))
	})
	celltest.CompleteChange(t, func(ctx context.Context, _ bool) error {
		return getError(operator.ReplaceMember(ctx, "gateway", newAddress))
	})

	status, err := operator.ListMembers(celltest.NewContext(t))
	require.NoError(t, err)
	addresses := map[string]string{}
	for _, member := range status.Members {
		addresses[member.Name] = member.PeerAddress
	}
	voter := cell.Replicas[0]
	require.Equal(t, map[string]string{voter.Name: voter.PeerAddress, "gateway": newAddress}, addresses)
}

func restoreCell(t *testing.T, cell *celltest.Cell, saved []byte) {
	t.Helper()
	for _, replica := range cell.Replicas {
		require.NoError(t, replica.Kill())
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
	}
	for _, replica := range cell.Replicas {
		require.NoError(t, getError(backup.Restore(bytes.NewReader(saved), replica.DataDirectory, backup.RestoreOptions{GrantDelay: backup.SafeGrantDelay})))
		require.NoError(t, replica.Start())
	}
	require.NoError(t, cell.Initialize(celltest.NewContext(t)))
}
