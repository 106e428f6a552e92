package celltest

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// RequireEqualStates stops the replicaCount running replicas and requires that every record is the
// same on all of them at one log index: files, locks, sessions, request results and histories.
func RequireEqualStates(t testing.TB, cell *Cell, replicaCount int) {
	t.Helper()
	cell.WaitUntilHealthy()
	running := slices.DeleteFunc(slices.Clone(cell.Replicas), func(member *localcell.Replica) bool { return !member.IsRunning() })
	require.Len(t, running, replicaCount, "running replicas")
	WaitForCurrentIndex(t, running)
	for _, member := range running {
		require.NoError(t, member.Terminate())
	}

	// The lease clock keeps the log growing, so the replicas stop at different indexes.
	directoryByName := map[string]*datadir.Directory{}
	var newest *datadir.Directory
	var newestIndex uint64
	for _, member := range running {
		directory, err := datadir.OpenExisting(member.DataDirectory, datadir.Options{})
		require.NoError(t, err)
		defer directory.Close()
		directoryByName[member.Name] = directory
		if index := ReadPosition(t, directory).Index; index > newestIndex {
			newest, newestIndex = directory, index
		}
	}
	namesByDigest := map[uint64][]string{}
	for name, directory := range directoryByName {
		require.NoError(t, replica.ReplayLog(directory.Store(), newest, newestIndex))
		require.Equal(t, newestIndex, ReadPosition(t, directory).Index, "replica %s", name)
		// This drops the membership, which ReplayLog does not update.
		require.NoError(t, state.PrepareRestore(directory.Store()))
		digest, err := state.ComputeDigest(directory.Store())
		require.NoError(t, err)
		namesByDigest[digest] = append(namesByDigest[digest], name)
	}
	require.Len(t, namesByDigest, 1, "the states differ at index %d", newestIndex)
}

// ReadPosition returns the position of the state in directory.
func ReadPosition(t testing.TB, directory *datadir.Directory) state.Position {
	t.Helper()
	position, err := state.ReadPosition(directory.Store())
	require.NoError(t, err)
	return position
}

// WaitForCurrentIndex waits until each of replicas has applied all that any of them had at the call.
func WaitForCurrentIndex(t testing.TB, replicas []*localcell.Replica) {
	t.Helper()
	ctx := NewContext(t)
	var expectedIndex uint64
	WaitUntil(t, func() error {
		var indexes []uint64
		for _, member := range replicas {
			status, err := member.GetStatus(ctx)
			if err != nil {
				return err
			}
			indexes = append(indexes, status.AppliedIndex)
		}
		if expectedIndex = cmp.Or(expectedIndex, slices.Max(indexes)); slices.Min(indexes) < expectedIndex {
			return fmt.Errorf("the applied indexes are %v, expected at least %d", indexes, expectedIndex)
		}
		return nil
	})
}
