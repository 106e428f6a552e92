package consensus

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A backup that catches up just before the upgrade to format 5 gets the admission of its start only afterwards.
func TestLateAdmissionOfThisStartSupersedesNothing(t *testing.T) {
	const raftID, nonce = 1, 7
	n := &Node{options: Options{Logger: slog.New(slog.DiscardHandler)}, identity: &peerwire.Identity{RaftId: raftID}, nonce: nonce}
	n.incarnations = recovery.NewIncarnations(&n.configuration, nil)
	n.rejoin.Finish()
	position := &peerwire.LogPosition{Term: 3, Index: 9}
	require.False(t, n.detectSupersession(&peerwire.Admission{RaftId: raftID, Nonce: nonce, Position: position}))
	require.True(t, n.detectSupersession(&peerwire.Admission{RaftId: raftID, Nonce: nonce + 1, Position: position}))
}

// The backup's state still has format 4. If it became verified first, a restart would forget the nonce of the
// admission.
func TestBackupBeforeTheUpgradeIsNotVerifiedWithoutItsRecordedIncarnation(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		c := startLockstepCell(t)
		backup := c.replicas[(slices.Index(c.replicas, c.primary)+1)%len(c.replicas)]
		delivered := backup.rejoin.Delivered()
		backup.rejoin = recovery.NewRejoin(true, peerwire.DiskTrust_DISK_UNVERIFIED)
		backup.rejoin.RecordDelivery(delivered)
		backup.rejoin.Admit(logposition.Position{Index: backup.progress.last.Index + 1})
		c.advanceTime(time.Second)

		c.primary.SetStateFormat(wire.StateFormat5)
		backup.sendStatus(backup.directory.GetPeer(c.primary.options.Name), true)
		backup.isPaused = !isAnswered
		for range 200 {
			c.advanceTime(time.Millisecond)
			if c.primary.incarnations.FindLatest(backup.identity.RaftId) != nil &&
				len(backup.configuration.Incarnations) == 0 {
				require.False(t, backup.isOwnIncarnationDelivered(), "the next entry would verify the disk")
			}
		}
		require.Equal(t, isAnswered, backup.IsCaughtUp())
	}
}
