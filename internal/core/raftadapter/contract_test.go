package raftadapter

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// fixture drives Raft ID 1 of the voters 1, 2 and 3. Its log starts after index 1 of term 1.
type fixture struct {
	*Raft
	t   *testing.T
	log *evictingLog
	// areEntriesRead, ordinaryCount and snapshotIndex decide the results of the functions in Config.
	areEntriesRead               bool
	ordinaryCount, snapshotIndex uint64
}

type evictingLog struct {
	*raftlog.MemoryLog
	isEvicted bool
}

func (l *evictingLog) CachedEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if l.isEvicted {
		return nil, nil
	}
	return l.Entries(low, high, maxBytes)
}

func newFollower(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, log: &evictingLog{MemoryLog: raftlog.NewMemoryLog()}, snapshotIndex: 1}
	require.NoError(t, f.log.Reset(1, 1))
	var err error
	f.Raft, err = New(Config{
		RaftID: 1, Term: 1, CommitIndex: 1, AppliedIndex: 1, Log: f.log,
		Configuration: raftpb.EnsureConfState(&raftpb.ConfState{Voters: []uint64{1, 2, 3}}),
		ReadEvictedEntries: func(low, high, maxBytes uint64) (entries []*raftpb.Entry) {
			if f.areEntriesRead {
				entries, _ = f.log.Entries(low, high, maxBytes)
			}
			return entries
		},
		CountOrdinaryEntries: func(uint64) uint64 { return f.ordinaryCount },
		GetSnapshotIndex:     func() uint64 { return f.snapshotIndex },
	})
	require.NoError(t, err)
	return f
}

// newLeader returns the leader of term 2. Follower 2 has acknowledged its entry 2, and follower 3 nothing.
func newLeader(t *testing.T) *fixture {
	t.Helper()
	f := newFollower(t)
	f.Campaign()
	f.GrantPreVote(2, 2)
	f.drainMessages()
	f.Step(newMessage(raftpb.MsgVoteResp, 2, 2, 0))
	f.drainMessages()
	f.Step(newMessage(raftpb.MsgAppResp, 2, 2, 2))
	f.drainMessages()
	require.Equal(t, Status{Term: 2, CommitIndex: 2, IsLeader: true}, f.status)
	return f
}

func newMessage(kind raftpb.MessageType, from, term, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: &kind, From: &from, To: new(uint64(1)), Term: &term, Index: &index, LogTerm: new(uint64(1))}
}

// receiveEntry steps an append of entry 2 from the leader 2 of term 2.
func (f *fixture) receiveEntry(commitIndex uint64) {
	message := newMessage(raftpb.MsgApp, 2, 2, 1)
	message.Entries, message.Commit = []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}}, &commitIndex
	f.Step(message)
}

// drainMessages completes every log write, but applies nothing. It returns the messages of the given kinds.
func (f *fixture) drainMessages(kinds ...raftpb.MessageType) (all []*raftpb.Message) {
	for messages, _, ok := f.TakeReady(); ok; messages, _, ok = f.TakeReady() {
		all = append(all, messages...)
		for _, write := range selectMessages(messages, raftpb.MsgStorageAppend) {
			if metadata := write.GetSnapshot().GetMetadata(); metadata != nil {
				require.NoError(f.t, f.log.Reset(metadata.GetIndex(), metadata.GetTerm()))
			}
			require.NoError(f.t, f.log.Append(nil, write.Entries))
			for _, response := range write.Responses {
				if response.GetTo() == 1 {
					f.Step(response)
				} else {
					all = append(all, response)
				}
			}
		}
	}
	return selectMessages(all, kinds...)
}

func selectMessages(messages []*raftpb.Message, kinds ...raftpb.MessageType) []*raftpb.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(message *raftpb.Message) bool { return !slices.Contains(kinds, message.GetType()) })
}

func (f *fixture) getLastEntry() *raftpb.Entry {
	entries, err := f.log.Entries(f.log.LastIndex(), f.log.LastIndex()+1, 0)
	require.NoError(f.t, err)
	return entries[0]
}

func newChange(kind raftpb.ConfChangeType, raftID uint64) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &kind, NodeId: &raftID}}}
}

func TestRaiseTermDeposesALeaderOnlyForANewerTerm(t *testing.T) {
	f := newLeader(t)
	f.RaiseTerm(2)
	f.drainMessages()
	require.True(t, f.status.IsLeader)
	f.RaiseTerm(7)
	writes := f.drainMessages(raftpb.MsgStorageAppend)
	require.Equal(t, Status{Term: 7, CommitIndex: 2}, f.status)
	require.Equal(t, []uint64{7, 0}, []uint64{writes[0].GetTerm(), writes[0].GetVote()})
}

func TestStepDownKeepsTheTermAndStartsNoCampaign(t *testing.T) {
	f := newLeader(t)
	f.StepDown()
	require.Empty(t, f.drainMessages(raftpb.MsgPreVote, raftpb.MsgHeartbeat))
	require.Equal(t, Status{Term: 2, CommitIndex: 2}, f.status)
}

func TestFollowLeaderCommitsWithOrWithoutALeader(t *testing.T) {
	for _, leaderID := range []uint64{0, 3} {
		f := newFollower(t)
		f.receiveEntry(1)
		f.FollowLeader(leaderID, 3, 2)
		require.Len(t, f.drainMessages(raftpb.MsgStorageApply, raftpb.MsgHeartbeatResp), 1)
		require.Equal(t, Status{Term: 3, CommitIndex: 2}, f.status)
	}
}

func TestEntryIsNeitherAcknowledgedNorOfferedBeforeItsWriteCompletes(t *testing.T) {
	f := newFollower(t)
	f.receiveEntry(2)
	messages, status, _ := f.TakeReady()
	require.EqualValues(t, 2, status.CommitIndex)
	require.Len(t, messages, 1)
	require.Len(t, selectMessages(messages[0].Responses, raftpb.MsgAppResp), 1)
}

func TestVoteNeedsStepVoteRequestAndAWrite(t *testing.T) {
	f := newFollower(t)
	f.FollowLeader(2, 1, 1)
	f.Step(newMessage(raftpb.MsgVote, 3, 2, 1))
	require.Empty(t, f.drainMessages(raftpb.MsgVoteResp))
	f.StepVoteRequest(newMessage(raftpb.MsgVote, 3, 2, 1))
	messages, _, _ := f.TakeReady()
	require.Len(t, messages, 1)
	require.EqualValues(t, 3, messages[0].GetVote())
	require.False(t, selectMessages(messages[0].Responses, raftpb.MsgVoteResp)[0].GetReject())
}

func TestOnlyTheVoteRequestsOfATransferAreMarked(t *testing.T) {
	f := newFollower(t)
	f.AcceptTransfer(newMessage(raftpb.MsgTimeoutNow, 2, 1, 0))
	require.True(t, IsTransferRequest(DecodeMessage(EncodeMessage(f.drainMessages(raftpb.MsgVote)[0]))))
	f.Campaign()
	require.Empty(t, f.drainMessages(raftpb.MsgVote))
	f.GrantPreVote(2, 3)
	require.False(t, IsTransferRequest(f.drainMessages(raftpb.MsgVote)[0]))
}

func TestTransferRefusesProposalsUntilItIsAborted(t *testing.T) {
	f := newLeader(t)
	f.StartTransfer(2)
	require.Len(t, f.drainMessages(raftpb.MsgTimeoutNow), 1)
	require.False(t, f.Propose(nil))
	f.AbortTransfer()
	require.True(t, f.Propose(nil))
	require.False(t, newFollower(t).Propose(nil))
}

func TestProposeCopiesItsData(t *testing.T) {
	f, data := newLeader(t), []byte("original")
	require.True(t, f.Propose(data))
	clear(data)
	f.drainMessages()
	require.Equal(t, "original", string(f.getLastEntry().Data))
}

func TestCommitIsAnnouncedByTheNextAppendOrByAnEmptyOne(t *testing.T) {
	for entryCount := range 2 {
		f := newLeader(t)
		f.Propose(nil)
		f.drainMessages()
		f.Step(newMessage(raftpb.MsgAppResp, 2, 2, 3))
		require.EqualValues(t, 3, f.CommitIndex())
		for range entryCount {
			f.Propose(nil)
		}
		appends := f.drainMessages(raftpb.MsgApp)
		require.Len(t, appends, 1)
		require.Len(t, appends[0].Entries, entryCount)
		require.EqualValues(t, 3, appends[0].GetCommit())
	}
}

func TestAnswerToAnAppendOfAnOlderTermCausesNoSnapshot(t *testing.T) {
	follower, leader := newFollower(t), newLeader(t)
	follower.RaiseTerm(2)
	follower.Step(newMessage(raftpb.MsgApp, 2, 1, 1))
	answer := follower.drainMessages(raftpb.MsgAppResp)[0]
	answer.From = new(uint64(3))
	leader.Step(answer)
	require.Empty(t, leader.drainMessages(raftpb.MsgSnap))
	require.NoError(t, leader.node.Step(answer))
	require.NotEmpty(t, leader.drainMessages(raftpb.MsgSnap), "the library no longer needs the filter in Step")
}

func TestRejectionOfAnAcknowledgedEntryCausesNoAppend(t *testing.T) {
	f := newLeader(t)
	f.Propose(nil)
	f.drainMessages()
	rejection := newMessage(raftpb.MsgAppResp, 2, 2, 3)
	rejection.Reject, rejection.RejectHint = new(true), new(uint64(1))
	f.Step(rejection)
	require.Len(t, f.drainMessages(raftpb.MsgApp), 1)
	rejection.Index = new(uint64(2))
	f.Step(rejection)
	require.Empty(t, f.drainMessages(raftpb.MsgApp))
	f.RetryAppend(2)
	require.Len(t, f.drainMessages(raftpb.MsgApp), 1)
	require.NoError(t, f.node.Step(rejection))
	require.NotEmpty(t, f.drainMessages(raftpb.MsgApp), "the library no longer needs the filter in Step")
}

func TestRepeatedProbeHasNoEntries(t *testing.T) {
	f := newLeader(t)
	f.RetryAppend(3)
	require.Empty(t, f.drainMessages(raftpb.MsgApp)[0].Entries)
	require.True(t, f.Propose([]byte("payload")))
	require.Len(t, f.drainMessages(raftpb.MsgApp), 1, "the probe of follower 3 stays paused")

	require.NoError(t, f.node.Step(newMessage(raftpb.MsgHeartbeatResp, 3, 2, 0)))
	require.NotEmpty(t, f.drainMessages(raftpb.MsgApp)[0].Entries, "the library no longer needs omitProbeEntries")

	// The answer to an earlier probe can arrive before the messages are taken.
	f.RetryAppend(3)
	f.Step(newMessage(raftpb.MsgAppResp, 3, 2, 1))
	appends := f.drainMessages(raftpb.MsgApp)
	require.Len(t, appends[len(appends)-1].Entries, 2)
}

func TestSnapshotWaitsForAnIndexAndIsRepeatedOnlyAfterAFailure(t *testing.T) {
	f := newLeader(t)
	f.snapshotIndex = 0
	rejection := newMessage(raftpb.MsgAppResp, 3, 2, 1)
	rejection.Reject, rejection.LogTerm = new(true), nil
	f.Step(rejection)
	require.Empty(t, f.drainMessages(raftpb.MsgSnap))
	f.snapshotIndex = 1
	f.RetryAppend(3)
	f.RetryAppend(3)
	require.Len(t, f.drainMessages(raftpb.MsgSnap), 1)
	f.ReportSnapshot(3, false)
	f.RetryAppend(3)
	require.Len(t, f.drainMessages(raftpb.MsgSnap), 1)
	f.ReportSnapshot(3, true)
	f.RetryAppend(3)
	require.Len(t, f.drainMessages(raftpb.MsgApp), 1)
}

func TestSnapshotIsWrittenOnlyIfTheLogLacksItsLastEntry(t *testing.T) {
	for index, expected := range map[uint64]bool{1: false, 2: false, 3: true} {
		f := newFollower(t)
		f.receiveEntry(1)
		f.drainMessages()
		f.OfferSnapshot(2, &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(2)), ConfState: f.storage.Configuration}})
		require.Equal(t, expected, f.drainMessages(raftpb.MsgStorageAppend)[0].Snapshot != nil, "index %d", index)
	}
}

func TestEvictedEntriesAreReplicatedAfterRetryAppend(t *testing.T) {
	f := newLeader(t)
	f.log.isEvicted = true
	f.RetryAppend(3)
	require.Empty(t, f.drainMessages(raftpb.MsgApp)[0].Entries)
	f.areEntriesRead = true
	f.RetryAppend(3)
	require.Len(t, f.drainMessages(raftpb.MsgApp)[0].Entries, 1)
}

func TestEvictedEntriesAreOfferedOnceTheyAreRead(t *testing.T) {
	f := newFollower(t)
	f.log.isEvicted = true
	f.receiveEntry(2)
	require.Empty(t, f.drainMessages(raftpb.MsgStorageApply))
	f.areEntriesRead = true
	require.Len(t, f.drainMessages(raftpb.MsgStorageApply), 1)
}

func TestCampaignNeedsOnlyTheKindsOfEvictedEntries(t *testing.T) {
	f := newFollower(t)
	f.log.isEvicted = true
	f.receiveEntry(2)
	f.drainMessages()
	f.Campaign()
	require.Empty(t, f.drainMessages(raftpb.MsgPreVote))
	f.ordinaryCount = 1
	f.Campaign()
	require.Len(t, f.drainMessages(raftpb.MsgPreVote), 2)
}

func TestSecondPendingChangeBecomesAnEmptyEntry(t *testing.T) {
	f := newLeader(t)
	for _, expected := range []raftpb.EntryType{raftpb.EntryConfChangeV2, raftpb.EntryNormal} {
		require.True(t, f.ProposeChange(newChange(raftpb.ConfChangeAddLearnerNode, 4)))
		f.drainMessages()
		require.Equal(t, expected, f.getLastEntry().GetType())
	}
}

func TestChangeIgnoresRaftIDZeroAndDeposesARemovedLeader(t *testing.T) {
	f := newLeader(t)
	require.Equal(t, []uint64{1, 2, 3}, f.ApplyChange(newChange(raftpb.ConfChangeRemoveNode, 0)).Voters)
	require.Equal(t, []uint64{2, 3}, f.ApplyChange(newChange(raftpb.ConfChangeRemoveNode, 1)).Voters)
	f.drainMessages()
	require.False(t, f.status.IsLeader)
}

func TestFollowersAreVisitedInOrder(t *testing.T) {
	f := newLeader(t)
	f.ApplyChange(newChange(raftpb.ConfChangeAddLearnerNode, 4))
	var actual []Progress
	f.VisitFollowers(func(_ uint64, progress Progress) { actual = append(actual, progress) })
	require.Equal(t, []Progress{{Match: 2, Next: 3, IsReplicating: true}, {Next: 2}, {Next: 2, IsLearner: true}}, actual)
}

func TestExtendLogCommitsNothingAndKeepsTheVote(t *testing.T) {
	f := newFollower(t)
	f.StepVoteRequest(newMessage(raftpb.MsgVote, 2, 3, 1))
	f.drainMessages()
	f.ExtendLog(1, 1, []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}})
	require.EqualValues(t, uint64(unusedRaftID), f.drainMessages(raftpb.MsgAppResp)[0].GetTo())
	require.Equal(t, Status{Term: 3, CommitIndex: 1}, f.status)
	require.EqualValues(t, 2, f.log.LastIndex())
	require.EqualValues(t, 2, f.node.BasicStatus().GetVote())
}
