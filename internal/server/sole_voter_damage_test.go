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
	return populateSoleVoter(t, servertest.Start(t, servertest.Options{ReplicaCount: 1, OnVirtualTime: true}))
}

func populateSoleVoter(t *testing.T, cell *servertest.Cell) soleVoter {
	t.Helper()
	replica, _ := cell.WaitUntilHealthy()
	user := cell.NewClient(replica.ClientAddress)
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
		celltest.PutFile(t, v.user, "/other", "before the restart")
		v.Stop()
		v.Start()
		celltest.PutFile(t, v.user, "/booking", "second")
		celltest.RequireContent(t, v.user, "/booking", "second")
	})
}

func TestGatewayOnlyMemberDoesNotConfirmADamagedSoleVoter(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.New(t, servertest.Options{ReplicaCount: 2, OnVirtualTime: true})
		voter, gateway := cell.Replicas[0], cell.Replicas[1]
		voter.Peers = map[string]string{voter.Name: gateway.Peers[voter.Name]}
		voter.Start()
		cell.Initialize()
		v := populateSoleVoter(t, cell)
		gateway.Start()
		_, err := v.user.AddGatewayOnlyMember(celltest.NewContext(t), gateway.Name, gateway.Peers[gateway.Name])
		require.NoError(t, err)
		cell.WaitUntilHealthy()

		v.restartDamaged("l/shard", flipFirstBit)
		time.Sleep(5 * time.Second)
		gateway.Stop()
		gateway.Start()
		time.Sleep(5 * time.Second)
		gateway.Stop() // It may answer from its intact state.
		_, err = v.user.List(v.newShortContext(), "/", client.ListOptions{})
		require.Error(t, err)
	})
}

func TestSoleVoterDecidesAMutationFromTheRemainingRecordOfAFile(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("f/booking", deleteRecord)
		require.ErrorIs(t, v.createBooking(), client.ErrRevisionMismatch)
		celltest.RequireContent(t, v.user, "/booking", "first")
		celltest.PutFile(t, v.user, "/booking", "third")
	})
}

func (v soleVoter) restartWithoutBooking() {
	v.restartDamaged("f/booking", func(batch kv.Batch, key, _ []byte) {
		batch.Delete(key)
		batch.Delete([]byte("c/booking"))
	})
}

func TestSoleVoterDecidesNoMutationFromUndetectedDamage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartWithoutBooking()
		knownissue.ExpectFailure(t, "known-15", v.createBooking() != nil)
	})
}

func TestSoleVoterRemembersDamageAcrossARestart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.ScrubDelay = time.Second
		v.restartWithoutBooking()
		waitForLog(t, v.Replica, "the scrub failed")
		v.Stop()
		v.ScrubDelay = time.Hour
		v.Start()
		require.Error(t, v.createBooking())
	})
}

func TestSoleVoterRemembersDamageAcrossAPowerLoss(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("f/booking", deleteRecord)
		require.Error(t, v.readBooking())
		directory, err := datadir.Open(v.DataDirectory, datadir.Options{FS: v.Disk.CloneAfterPowerLoss(0, 0)})
		require.NoError(t, err)
		defer directory.Close()
		require.ErrorIs(t, directory.Damage(), kv.ErrInconsistent)
	})
}

func TestStoredDamageEndsWithTheScrubAtAStart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		v.restartDamaged("f/booking", flipFirstBit)
		require.Error(t, v.readBooking())
		v.restartDamaged("f/booking", flipFirstBit)
		celltest.PutFile(t, v.user, "/booking", "second")
	})
}

func TestSoleVoterKeepsItsFilesAfterTheRepeatOfARequestWithADamagedResult(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		putKeyedFile := func() error {
			_, err := v.user.Put(v.newShortContext(), "/keyed", []byte("content"), client.WithRequestID("key"))
			return err
		}
		require.NoError(t, putKeyedFile())
		v.restartDamaged("k", func(batch kv.Batch, key, value []byte) { batch.Set(key, value[:len(value)-1]) })
		require.Error(t, putKeyedFile())
		waitForLog(t, v.Replica, "stored result")
		v.restartConfirmed()
		celltest.RequireContent(t, v.user, "/booking", "first")
		require.ErrorIs(t, putKeyedFile(), client.ErrOutcomeUnknown)
	})
}

// Expected to fail: the expiry cannot be applied, so the replica sets its data aside.
func TestSoleVoterKeepsItsFilesAfterTheExpiryOfADamagedQueueElement(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		v := startSoleVoter(t)
		const retention = 10 * time.Minute
		require.NoError(t, v.user.SetLimits(v.newShortContext(), client.Limits{ResultRetention: retention}))
		_, err := v.user.Put(v.newShortContext(), "/keyed", nil, client.WithRequestID("key"))
		require.NoError(t, err)
		v.Confirmations.DisputedState = true
		v.restartDamaged("q", func(batch kv.Batch, key, value []byte) { batch.Set(key, value[:1]) })
		time.Sleep(retention)
		waitForLog(t, v.Replica, "result queue element")
		v.restartConfirmed()
		knownissue.ExpectFailure(t, "fences-5", v.readBooking() == nil)
	})
}
