package recovery_test

import (
	"testing"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// With the third replica stopped, no majority can outvote the diverged one.
func TestDivergedReplicaDoesNotAnswerWithoutAMajorityAgainstIt(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, user, "/file", "correct")
	diverged, stopped := stopBackupWithinTerm(t, cell, user)
	applyDifferentEntry(t, diverged, "/file", "wrong")
	celltest.KillReplicas(t, stopped)
	celltest.StartReplicas(t, diverged)
	celltest.RequireUnavailable(t, diverged)
	cell.WaitForLogMessage(diverged, "a peer has another state checksum")

	celltest.StartReplicas(t, stopped)
	celltest.RequireContent(t, celltest.ConnectClient(t, diverged.ClientAddress), "/file", "correct")
	cell.WaitForLogMessage(diverged, "the state checksum at index")
	servertest.RequireEqualStates(t, cell, len(cell.Replicas))
}
