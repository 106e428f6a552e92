package server_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// soleVoter is a cell of one replica with the file /booking and a holder of the lock /shard.
type soleVoter struct {
	*servertest.Replica
	t    *testing.T
	user *client.Client
}

func startSoleVoter(t *testing.T) soleVoter {
	t.Helper()
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 1, OnVirtualTime: true})
	replica, _ := cell.WaitUntilHealthy()
	user := cell.NewClient(cell.Endpoints()...)
	celltest.PutFile(t, user, "/booking", "first")
	session, err := user.NewSession(celltest.NewContext(t))
	require.NoError(t, err)
	_, err = session.Acquire(celltest.NewContext(t), "/shard")
	require.NoError(t, err)
	return soleVoter{replica, t, user}
}

// restartDamaged passes the first record with keyPrefix to change, while the replica is stopped.
func (v soleVoter) restartDamaged(keyPrefix string, change func(batch kv.Batch, key, value []byte)) {
	v.Stop()
	directory, err := datadir.Open(v.DataDirectory, v.Storage)
	require.NoError(v.t, err)
	batch := directory.Store().NewBatch()
	err = kv.ScanRange(directory.Store(), []byte(keyPrefix), nil, func(key, value []byte) (bool, error) {
		require.True(v.t, bytes.HasPrefix(key, []byte(keyPrefix)))
		change(batch, key, bytes.Clone(value))
		return false, nil
	})
	require.NoError(v.t, errors.Join(err, batch.Commit(servertest.ReadPosition(v.t, directory).Index), directory.Close()))
	v.Start()
}

func deleteRecord(batch kv.Batch, key, _ []byte) { batch.Delete(key) }

func flipFirstBit(batch kv.Batch, key, value []byte) {
	value[0] ^= 1
	batch.Set(key, value)
}

// newShortContext ends after 10 s of virtual time.
func (v soleVoter) newShortContext() context.Context {
	ctx, cancel := context.WithTimeout(v.t.Context(), 10*time.Second)
	v.t.Cleanup(cancel)
	return ctx
}

func (v soleVoter) createBooking() error {
	_, err := v.user.Put(v.newShortContext(), "/booking", []byte("second"), client.IfAbsent())
	return err
}

func (v soleVoter) readBooking() error {
	_, err := v.user.Get(v.newShortContext(), "/booking")
	return err
}

func (v soleVoter) restartConfirmed() {
	v.Stop()
	v.Confirmations.DisputedState = true
	v.Start()
}

func TestSoleVoterDecidesNoMutationAfterItHasFoundALostRecord(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		celltest.PutFile(t, v.user, "/other", "intact")
		v.restartDamaged("f/booking", deleteRecord)
		require.Error(t, v.readBooking())
		require.Error(t, v.createBooking(), "the file exists")
		celltest.RequireContent(t, v.user, "/other", "intact")

		v.restartConfirmed()
		require.Error(t, v.readBooking())
		celltest.PutFile(t, v.user, "/booking", "third")
		celltest.RequireContent(t, v.user, "/booking", "third")
	})
}

func TestSoleVoterAnswersNothingAfterItHasLoadedADamagedLock(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("l/shard", flipFirstBit) // That is in the sequencer.
		_, err := v.user.Put(v.newShortContext(), "/booking", []byte("second"))
		require.Error(t, err)
		require.Error(t, v.readBooking())

		v.restartConfirmed()
		celltest.RequireContent(t, v.user, "/booking", "first")
	})
}

func TestSoleVoterOverwritesDamagedContent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("c/booking", flipFirstBit)
		_, err := v.user.List(v.newShortContext(), "/", client.ListOptions{})
		require.Error(t, err)
		require.Error(t, v.readBooking())
		celltest.PutFile(t, v.user, "/booking", "second")
		celltest.RequireContent(t, v.user, "/booking", "second")
	})
}

func TestSoleVoterDecidesNoMutationFromUndetectedDamage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("f/booking", deleteRecord)
		knownissue.ExpectFailure(t, "known-15", v.createBooking() != nil)
	})
}

func TestSoleVoterRemembersDamageAcrossARestart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("f/booking", deleteRecord)
		require.Error(t, v.readBooking())
		v.Stop()
		v.Start()
		knownissue.ExpectFailure(t, "damage-2", v.createBooking() != nil)
	})
}
