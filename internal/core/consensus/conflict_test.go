package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/raftlog"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// newBackup returns a node in term 3 whose log is truncated at index 10 of term 2. Its entries 11 and 12
// of term 3 have committed, and entry 13 has not.
func newBackup(t *testing.T) *Node {
	t.Helper()
	log := raftlog.NewMemoryLog()
	require.NoError(t, log.Reset(10, 2))
	require.NoError(t, log.Append(nil, newEntries(11, 3, 3, 3)))
	return &Node{log: log, progress: logProgress{term: 3, appliedIndex: 10, commitIndex: 12}}
}

func newEntries(firstIndex uint64, terms ...uint64) (entries []*raftpb.Entry) {
	for offset, term := range terms {
		entries = append(entries, &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: &term})
	}
	return entries
}

func TestHeartbeatRevealsEntriesThatAColdStartLost(t *testing.T) {
	for coldStart, expected := range map[struct{ Term, Index uint64 }]bool{
		{9, 5}: true, {9, 10}: true, {9, 12}: true, {2, 11}: true,
		{9, 13}: false, {9, 99}: false, {3, 11}: false, {2, 5}: false, {1, 5}: false,
	} {
		n := newBackup(t)
		actual := n.detectHeartbeatConflict(&peerwire.Heartbeat{
			Term:       20,
			ColdStarts: []*peerwire.ColdStart{{Term: coldStart.Term, Index: coldStart.Index}, {Term: 20, Index: 500}},
		})
		require.Equal(t, expected, actual, "%+v", coldStart)
		n.ReportDataLoss("the state checksum differs too")
		require.Equal(t, expected, errors.Is(n.StopReason(), ErrLogConflict), "%+v", coldStart)
	}
}

func TestAppendConflictsOnlyWithCommittedEntries(t *testing.T) {
	for name, c := range map[string]struct {
		primaryTerm uint64
		previous    logposition.Position
		entryTerms  []uint64
		expected    bool
	}{
		"previous entry":    {9, logposition.Position{Term: 9, Index: 12}, nil, true},
		"appended entry":    {9, logposition.Position{Term: 2, Index: 10}, []uint64{3, 9, 9}, true},
		"uncommitted entry": {9, logposition.Position{Term: 2, Index: 10}, []uint64{3, 3, 9}, false},
		"deposed primary":   {2, logposition.Position{Term: 2, Index: 10}, []uint64{2, 2}, false},
	} {
		require.Equal(t, c.expected, newBackup(t).detectAppendConflict(&raftpb.Message{
			Term: &c.primaryTerm, LogTerm: &c.previous.Term, Index: &c.previous.Index,
			Entries: newEntries(c.previous.Index+1, c.entryTerms...),
		}), name)
	}
}

// The first heartbeat can arrive while the replica stores the primary's term, before it has replayed its log.
func TestRestartedReplicaDetectsAConflictDuringAWrite(t *testing.T) {
	for index, expected := range map[uint64]bool{10: true, 11: true, 12: true, 13: false} {
		log := raftlog.NewMemoryLog()
		require.NoError(t, log.Reset(10, 2))
		require.NoError(t, log.Append(&raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(12))}, newEntries(11, 3, 3, 3)))
		n := &Node{log: log}
		require.NoError(t, n.restoreProgress(10))
		n.progress.pendingWriteCount, n.progress.commitIndex = 1, 13 // The write replaces entry 13.

		actual := n.detectHeartbeatConflict(&peerwire.Heartbeat{Term: 9, ColdStarts: []*peerwire.ColdStart{{Term: 9, Index: index}}})
		require.Equal(t, expected, actual, "index %d", index)
	}
}

// Two disks have forgotten a cold start. The wall clock is behind their terms, so the next cold start has the same
// term.
func TestVoterOfAForgottenColdStartWithTheSameTermDetectsTheConflict(t *testing.T) {
	forgotten, current := newLockstepCell(t, peerwire.DiskTrust_DISK_CONFIRMED, 100), newLockstepCell(t, peerwire.DiskTrust_DISK_CONFIRMED, 200)
	forgotten.advanceTime(4 * time.Second)
	for range 10 {
		require.True(t, forgotten.primary.Propose(entrydata.AppendPayloadHeader(nil)))
	}
	forgotten.advanceTime(time.Second)
	index := slices.IndexFunc(forgotten.replicas, func(r *lockstepReplica) bool { return r != forgotten.primary })
	returning := forgotten.replicas[index]
	current.replicas[index].isPaused = true
	current.advanceTime(5 * time.Second)
	primary := current.primary
	require.Equal(t, returning.Term(), primary.Term())

	current.replicas[index], returning.cell, returning.inbox = returning, current, nil
	returning.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), To: &primary.identity.RaftId, Term: new(primary.Term()), Index: new(returning.CommitIndex()),
	}) // The answer to an append that precedes the first heartbeat.
	current.advanceTime(time.Second)
	commitIndex := primary.CommitIndex()
	current.pauseAllExcept(primary)
	returning.isPaused = false
	require.True(t, primary.Propose(entrydata.AppendPayloadHeader(nil)))
	current.advanceTime(100 * time.Millisecond)
	require.Equal(t, commitIndex, primary.CommitIndex(), "only the primary has the entry")
	require.ErrorIs(t, returning.StopReason(), ErrLogConflict)
}

// The voter's acknowledgement is within the primary's log, so its first heartbeat already has a match.
func TestVoterOfAForgottenColdStartDetectsTheConflictAfterAnAcknowledgement(t *testing.T) {
	forgotten, current := newLockstepCell(t, peerwire.DiskTrust_DISK_CONFIRMED, 100), newLockstepCell(t, peerwire.DiskTrust_DISK_CONFIRMED, 200)
	forgotten.advanceTime(5 * time.Second)
	index := slices.IndexFunc(forgotten.replicas, func(r *lockstepReplica) bool { return r != forgotten.primary })
	returning := forgotten.replicas[index]
	current.replicas[index].isPaused = true
	current.advanceTime(5 * time.Second)
	primary := current.primary
	require.True(t, primary.Propose(entrydata.AppendPayloadHeader(nil))) // The forgotten log has one more incarnation.
	current.advanceTime(time.Second)
	require.Equal(t, returning.Term(), primary.Term())
	require.LessOrEqual(t, returning.CommitIndex(), primary.CommitIndex())

	current.replicas[index], returning.cell, returning.inbox = returning, current, nil
	returning.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), To: &primary.identity.RaftId, Term: new(primary.Term()), Index: new(returning.CommitIndex()),
	})
	current.advanceTime(time.Second)
	require.ErrorIs(t, returning.StopReason(), ErrLogConflict)
}

// The wall clock is behind, and the forgotten history has had a later election, so its term is the higher one.
func TestForgottenHistoryWithALaterElectionReplacesNoNewerHistory(t *testing.T) {
	forgotten, current := newLockstepCell(t, peerwire.DiskTrust_DISK_CONFIRMED, 100), newLockstepCell(t, peerwire.DiskTrust_DISK_CONFIRMED, 200)
	forgotten.advanceTime(4 * time.Second)
	forgotten.primary.isPaused = true
	forgotten.advanceTime(4 * time.Second)
	returning := forgotten.primary
	index := slices.Index(forgotten.replicas, returning)
	current.replicas[index].isPaused = true
	current.advanceTime(8 * time.Second)
	primary := current.primary
	require.Greater(t, returning.Term(), primary.Term())

	current.replicas[index], returning.cell, returning.inbox = returning, current, nil
	current.advanceTime(5 * time.Second)
	knownissue.ExpectFailure(t, "known-17 (slow wall clock)", primary.StopReason() == nil)
}
