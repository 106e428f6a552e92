package consensus

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/raftadapter"
)

// maxReplicationDelay is the age of a follower's log beyond which the cell must not come to depend on it.
const maxReplicationDelay = 2 * time.Second

// leadership is the state of a primary within one term. Dropping it revokes the master lease.
type leadership struct {
	// reason is election.reason, and transferReason the argument of the latest StartTransfer.
	reason, transferReason string
	// administration is the operation whose step is being taken, or nil.
	administration *Administration
	lease          masterLease
	followers      map[uint64]*follower
	rejoins        map[string]rejoinRequest

	subscribers subscribingMembers
	// startSequence is this replica's status sequence at its election.
	startSequence uint64
	// hasCommitted is set once an entry of this term is delivered, and with it all earlier entries.
	hasCommitted bool
	// firstCommit is nil once a trusted quorum has stored the entries of the election.
	firstCommit *firstCommit
	// proposedIndex is the last log index, including proposals that the library has not emitted yet.
	proposedIndex uint64
	// changingConfiguration is set from the proposal of a configuration change until its delivery.
	changingConfiguration bool
	// needsCommitRecord is set from the delivery of a configuration change until the next proposal.
	needsCommitRecord bool
	// transferDeadline is not 0 during a leadership transfer.
	transferDeadline time.Duration
	// isPlacementTransfer says that maybeTransferToBetterVoter has started that transfer.
	isPlacementTransfer bool
	hysteresis          placement.Hysteresis

	// activeAt is the time of the latest RecordActivity.
	activeAt time.Duration

	confirmedAt, commitProgressAt timing.AwakeTime
	lastCommitIndex               uint64
	nextProbe                     time.Duration
	times                         ElectionTimes
}

// follower is the primary's view of one other Raft ID.
type follower struct {
	answeredRound RoundID
	peakGap       time.Duration
	repliedAt     timing.AwakeTime
	caughtUp      bool
	load          electorate.Load
	// match is the library's Progress.Match at the latest round. isStalled says that it had not
	// advanced since the round before although entries were outstanding, or that the library was
	// probing the follower or sending it a snapshot.
	match     uint64
	isStalled bool
	nextRetry time.Duration
	// isCurrent says that match has reached what was committed one probe interval earlier.
	isCurrent   bool
	probeCommit uint64
	// The follower has stored every entry that was committed at currentAt. sampleIndex was the commit index at
	// sampledAt.
	currentAt, sampledAt time.Duration
	sampleIndex          uint64

	snapshotIndex uint64
	pinnedUntil   time.Duration
}

func (l *leadership) getFollower(raftID uint64) *follower {
	known := l.followers[raftID]
	if known == nil {
		known = &follower{}
		l.followers[raftID] = known
	}
	return known
}

func (n *Node) visitFollowers(visit func(raftID uint64, follower *follower, progress raftadapter.Progress)) {
	n.raft.VisitFollowers(func(raftID uint64, progress raftadapter.Progress) {
		visit(raftID, n.leadership.getFollower(raftID), progress)
	})
}

func (n *Node) updateRole(isLeader bool) {
	if isLeader == (n.leadership != nil) {
		return
	}
	if !isLeader {
		n.leadership = nil
		n.election.times.Suspected = n.now
		n.options.Logger.Info("no longer primary", "term", n.progress.term)
		return
	}
	n.election.times.Elected = n.now
	n.leadership = &leadership{
		followers: map[uint64]*follower{}, rejoins: map[string]rejoinRequest{}, startSequence: n.exchange.sequence,
		proposedIndex: n.progress.last.Index, activeAt: n.now, confirmedAt: n.awake, commitProgressAt: n.awake,
		times: n.election.times, subscribers: subscribingMembers{reportByName: map[string]memberReport{}},
		hysteresis: n.election.hysteresis, reason: n.election.reason,
	}
	n.following.primary, n.following.lastPrimary = nil, nil
	n.endElection()
	n.admit(logposition.Position{Term: n.progress.term})
	n.startRound()
	n.options.Logger.Info("became primary", "term", n.progress.term)
}

// IsPrimary reports whether this replica is the primary of its term. A later term may exist already.
func (n *Node) IsPrimary() bool { return n.leadership != nil }

// RecordActivity makes the primary send heartbeats at the full rate, because a request or a peer may depend on them.
func (n *Node) RecordActivity() {
	if l := n.leadership; l != nil {
		l.activeAt, n.nextTick = n.now, min(n.nextTick, l.lease.latestRound.getStartTime()+n.options.Timing.HeartbeatInterval)
	}
}

// Propose appends an entry whose data starts with entrydata.AppendPayloadHeader, and copies data. It returns
// false on a backup, during a transfer, and while too many entries are unapplied.
func (n *Node) Propose(data []byte) bool {
	if n.leadership == nil {
		return false
	}
	isProposed := n.raft.Propose(data)
	if isProposed {
		n.leadership.proposedIndex++
		n.leadership.needsCommitRecord = false
	}
	return isProposed
}

// GetProposedIndex returns the index of the primary's last entry.
func (n *Node) GetProposedIndex() uint64 { return n.leadership.proposedIndex }

// CountUncommitted returns the number of the primary's entries that have not committed.
func (n *Node) CountUncommitted() uint64 {
	if n.leadership.proposedIndex == n.progress.commitIndex {
		return 0
	}
	return n.leadership.proposedIndex - n.raft.CommitIndex()
}

func (n *Node) tickPrimary() {
	l := n.leadership
	if n.progress.commitIndex != l.lastCommitIndex || n.progress.commitIndex == n.progress.last.Index {
		l.lastCommitIndex, l.commitProgressAt = n.progress.commitIndex, n.awake
	}
	quorumTimeout := max(minQuorumTimeout, 4*n.SilenceTimeout(), 4*n.directory.GetStatusInterval())
	switch {
	case n.awake.Sub(l.confirmedAt) > quorumTimeout+n.getBacklogDelay():
		n.stepDown("no majority answers")
	case n.isDiskStalled():
		n.Resign("the disk is stalled")
	case n.awake.Sub(l.commitProgressAt) > commitStallTimeout+diskStallTimeout+4*n.getQuorumWriteLatency():
		n.recordAwaitedPeers()
		n.Resign("entries do not commit")
	}
	if n.leadership == nil {
		return
	}
	n.startRound()
	n.continueTransfer()
	n.probeSubscribers()
	if n.now >= l.nextProbe {
		l.nextProbe = n.now + n.directory.GetStatusInterval()
		n.probeMembers()
		n.updateCommonGap()
		n.updateReplicatedIndex()
		n.repairMembership()
	}
}

// probeMembers records which followers keep up, and sends a status to members that do not answer
// heartbeats: they may not know this primary's address.
func (n *Node) probeMembers() {
	n.visitFollowers(func(_ uint64, follower *follower, progress raftadapter.Progress) {
		follower.isCurrent = progress.Match >= follower.probeCommit && progress.IsReplicating
		follower.probeCommit = n.progress.commitIndex
	})
	for _, member := range n.configuration.Membership.Members {
		receiver := n.directory.GetPeer(member.Name)
		if receiver != nil && !member.IsSubscriber && !n.isReachable(member.VoterId) && !n.isReachable(member.LearnerId) {
			n.sendStatus(receiver, false)
		}
	}
}

// isReachable reports whether raftID is the primary or has answered a recent round.
func (n *Node) isReachable(raftID uint64) bool {
	known := n.leadership.followers[raftID]
	return raftID == n.identity.RaftId ||
		known != nil && known.answeredRound != 0 && n.awake.Sub(known.repliedAt) < 2*n.SilenceTimeout()
}

// isHealthy reports whether raftID is the primary, or a reachable, caught-up replica that has a working
// disk and is not retiring. It can be a learner.
func (n *Node) isHealthy(raftID uint64) bool {
	return raftID == n.identity.RaftId || n.isReachable(raftID) && n.leadership.followers[raftID].caughtUp
}

func (n *Node) measureReplicationDelay(f *follower) {
	if f.match >= f.sampleIndex {
		f.currentAt, f.sampledAt, f.sampleIndex = f.sampledAt, n.now, n.progress.commitIndex
	}
}

// isDependable reports whether commits could wait for raftID: it is healthy, and has no backlog, as it can after a
// partition.
func (n *Node) isDependable(raftID uint64) bool {
	return n.isHealthy(raftID) && n.hasEntriesCommittedAt(raftID, n.now-maxReplicationDelay)
}

func (n *Node) hasEntriesCommittedAt(raftID uint64, instant time.Duration) bool {
	known := n.leadership.followers[raftID]
	return raftID == n.identity.RaftId || known != nil && known.currentAt > max(instant, 0)
}

// IsCatchingUp reports, on the primary, whether raftID answers but is not a healthy backup.
func (n *Node) IsCatchingUp(raftID uint64) bool { return n.isReachable(raftID) && !n.isHealthy(raftID) }

// ReportDelay returns how long the primary can take to learn that a healthy backup has applied a committed entry.
func (n *Node) ReportDelay() time.Duration { return timing.StatusInterval + n.detector.RoundTrip() }

// Resign makes a primary with a local fault step down and leave the election to the others.
func (n *Node) Resign(cause string) {
	if n.leadership != nil {
		settings := n.options.Timing
		n.election.resignedUntil = n.now + max(settings.SilenceTimeout, settings.MaxSilenceTimeout) + resignationPeriod
		n.stepDown(cause)
	}
}

func (n *Node) stepDown(cause string) {
	if !n.IsSoleVoter() {
		n.options.Logger.Warn("stepping down", "cause", cause)
		n.raft.StepDown()
		n.drainRaft()
	}
}
