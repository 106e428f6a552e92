package servertest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// RequireEqualStates stops the replicaCount running replicas and requires that every record is the
// same on all of them at one log index: files, locks, sessions, request results and histories.
// It is not in celltest, because the other modules that import that package must not depend on the storage engine.
func RequireEqualStates(t testing.TB, cell *celltest.Cell, replicaCount int) {
	t.Helper()
	cell.WaitUntilHealthy()
	running := slices.DeleteFunc(slices.Clone(cell.Replicas), func(member *localcell.Replica) bool {
		return !member.IsRunning()
	})
	require.Len(t, running, replicaCount, "running replicas")
	celltest.WaitForCurrentIndex(t, running)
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
