package client_test

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestAnotherClientCannotActAsASession(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock, other := f.acquireLock("/lock"), f.connectAnother()
		holder := other.readLock("/lock").Holders[0]
		id := uint64(holder.SessionID)
		for _, request := range []*wire.Request{
			{Operation: &wire.Request_Release{Release: &wire.Release{Path: "/lock", SessionId: id, Sequencer: uint64(holder.Sequencer)}}},
			{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: id}}},
		} {
			requireClass(t, getError(rawclient.Execute(f.getContext(), other.Client, request)), client.ErrRejected, client.ErrPermissionDenied)
		}
		require.NoError(t, lock.Release(f.getContext()))
	})
}

func TestTransactionTakesSessionsOfSeveralClients(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		transaction := new(client.Transaction).PutEphemeral("/a", nil, f.createSession()).PutEphemeral("/b", nil, f.connectAnother().createSession())
		require.NoError(t, getError(f.Commit(f.getContext(), transaction)))
		require.NoError(t, getError(f.Commit(f.getContext(), transaction, client.WithRequestID("key"))))
	})
}

func TestDataDirectoryHoldsNoSecret(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{ReplicaCount: 1}), celltest.NewContext(t)
	worker := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	session, err := worker.NewSession(ctx)
	require.NoError(t, err)
	content := []byte(client.NewRequestID())
	require.NoError(t, getError(worker.Put(ctx, "/a", content, client.Ephemeral(session))))
	require.NoError(t, worker.Close(ctx))
	require.NoError(t, cell.Replicas[0].Kill())

	hasContent, directory := false, os.DirFS(cell.Replicas[0].DataDirectory)
	require.NoError(t, fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(directory, path)
		hasContent = hasContent || bytes.Contains(data, content)
		require.False(t, bytes.Contains(data, []byte(session.Secret())), "%s holds the secret", path)
		return err
	}))
	require.True(t, hasContent, "no file holds the request in plain text")
}
