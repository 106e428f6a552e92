package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// RoundID identifies one heartbeat of a primary to all members. It increases strictly within a term.
type RoundID int64

// getStartTime returns the primary's clock reading before it sent the round, or up to a few nanoseconds more.
func (r RoundID) getStartTime() time.Duration { return time.Duration(r) }

// masterLease tracks the primary's quorum rounds. When a majority has answered one, no other primary existed at its
// start, and none can be elected for one lease after it, because each of them holds its votes that long.
type masterLease struct {
	latestRound, confirmedRound RoundID
	// Rounds up to voidRound grant no lease: they began under another configuration or incarnation.
	voidRound RoundID
	// forfeited is set by a leadership transfer, whose votes are not held. It lasts for the term,
	// because the message that starts the transfer can be delayed without bound.
	forfeited bool
}

// LatestRound returns the latest round of the primary.
func (n *Node) LatestRound() RoundID { return n.leadership.lease.latestRound }

func (n *Node) holdsLease() bool {
	l := n.leadership
	// The start time of a round can be ahead of a stopped clock, so even a lease of 0 could appear to last.
	return n.options.Timing.MasterLease > 0 && !l.lease.forfeited && !l.changingConfiguration &&
		!n.configuration.IsJoint() && l.lease.confirmedRound > l.lease.voidRound &&
		n.now < l.lease.confirmedRound.getStartTime()+clock.SubtractDriftMargin(n.options.Timing.MasterLease)
}

func (n *Node) startRound() {
	lease := &n.leadership.lease
	lease.latestRound = max(RoundID(n.now), lease.latestRound+1)
	idleDelay := n.options.Timing.GetIdleDelay(n.now - n.leadership.activeAt)
	n.nextTick = n.now + n.options.Timing.HeartbeatInterval + idleDelay
	n.location.recordHeartbeat(idleDelay, n.now)
	n.visitFollowers(func(raftID uint64, follower *follower, progress raftadapter.Progress) {
		follower.isStalled = !progress.IsReplicating ||
			progress.Match == follower.match && progress.Match < n.progress.last.Index
		follower.match = progress.Match
		n.measureReplicationDelay(follower)
		receiver := n.directory.FindPeer(raftID)
		if receiver == nil {
			return
		}
		// The term stays 0 for an entry that is truncated, or not yet written, here.
		matchTerm, _ := n.log.Term(progress.Match)
		heartbeat := &peerwire.Heartbeat{
			To: raftID, Term: n.progress.term, Round: int64(lease.latestRound), IdleDelayNs: int64(idleDelay),
			LeaseNs: int64(n.options.Timing.MasterLease), Commit: n.progress.commitIndex,
			MatchIndex: progress.Match, MatchTerm: matchTerm, ReplicatedIndex: n.progress.replicatedIndex,
			ColdStarts: n.getColdStartsToAnnounce(follower, matchTerm),
			Truncated:  n.getTruncatedEntryToAnnounce(matchTerm), SendsSnapshot: progress.AwaitsSnapshot,
			BacklogDelayNs: int64(n.getBacklogDelay()),
		}
		n.detector.AddMeasurements(heartbeat)
		n.send(receiver, &peerwire.PeerMessage{Heartbeat: heartbeat})
	})
	n.updateConfirmedRound()
}

func (n *Node) updateConfirmedRound() {
	l := n.leadership
	confirmed := RoundID(n.configuration.Voters.GetMajorityValue(func(raftID uint64) uint64 {
		if raftID == n.identity.RaftId {
			return uint64(l.lease.latestRound)
		}
		return uint64(l.getFollower(raftID).answeredRound)
	}))
	if confirmed > l.lease.confirmedRound {
		n.detector.RecordQuorum(n.awake.Sub(l.confirmedAt), n.now-confirmed.getStartTime())
		l.lease.confirmedRound, l.confirmedAt = confirmed, n.awake
	}
}

func (n *Node) receiveHeartbeat(sender *peer, heartbeat *peerwire.Heartbeat) {
	if heartbeat.To != n.identity.RaftId || n.now < sender.State.downUntil {
		return
	}
	n.maybeAdmitInColdStart(heartbeat.Term)
	if !n.rejoin.IsAdmitted() {
		return
	}
	if heartbeat.Term < n.progress.term {
		n.send(sender, &peerwire.PeerMessage{HeartbeatReply: &peerwire.HeartbeatReply{Term: n.progress.term}})
		return
	}
	hasConflict := n.detectHeartbeatConflict(heartbeat)
	if hasConflict {
		return
	}
	commitIndex, isIntact := n.verifyMatch(heartbeat)
	if !isIntact {
		n.ReportDataLoss("the log lacks acknowledged entry %d of term %d; its last index is %d",
			heartbeat.MatchIndex, heartbeat.MatchTerm, n.progress.last.Index)
		return
	}
	n.superseded.RecordAnnouncedCommit(heartbeat.Term, heartbeat.Commit)
	n.raft.FollowLeader(sender.RaftID, heartbeat.Term,
		max(commitIndex, n.findTruncatedCommitIndex(heartbeat.Truncated)))
	n.drainRaft()
	if n.leadership != nil {
		invariant.Fail("%s is also the primary of term %d", sender.Name, heartbeat.Term)
	}
	// A vote that is still held is for this term or an earlier one, and can no longer matter.
	n.election.heldVotes = nil
	n.election.promiseUntil = max(n.election.promiseUntil, n.now+time.Duration(heartbeat.LeaseNs))
	n.progress.replicatedIndex = heartbeat.ReplicatedIndex
	n.location.recordHeartbeat(time.Duration(heartbeat.IdleDelayNs), n.now)
	n.trustPrimary(sender, heartbeat)
	n.maybeAcknowledgeTruncatedEntry(sender, heartbeat)
	n.send(sender, &peerwire.PeerMessage{HeartbeatReply: &peerwire.HeartbeatReply{
		Term: heartbeat.Term, Round: heartbeat.Round, CaughtUp: n.IsCaughtUp() && !n.isDiskStalled() && !n.election.retiring,
		Lagging: n.IsLagging(), ConnectionCount: n.election.connectionCount,
		PeakGapNs: int64(n.detector.GetExpectedGap()), StateFaultCount: n.election.stateFaultCount,
		PrimaryPriority: n.options.PrimaryPriority, FasterVoterCount: n.location.survey.FasterVoterCount,
		LatencyNs: int64(n.location.survey.GetSteadyLatency()),
	}})
}

// getTruncatedEntryToAnnounce returns peerwire.Heartbeat.Truncated.
func (n *Node) getTruncatedEntryToAnnounce(matchTerm uint64) *peerwire.LogPosition {
	if matchTerm != 0 {
		return nil
	}
	index := n.log.FirstIndex() - 1
	term, _ := n.log.Term(index) // A concurrent truncation leaves term 0, which no entry has.
	return &peerwire.LogPosition{Term: term, Index: index}
}

// findTruncatedCommitIndex returns the last index if the log is a prefix of that up to the committed entry truncated,
// or else 0. No append can commit those entries, and their checksums can decide a dispute that blocks the snapshot.
func (n *Node) findTruncatedCommitIndex(truncated *peerwire.LogPosition) uint64 {
	if truncated == nil {
		return 0
	}
	n.drainRaft()
	if n.progress.last.Term != truncated.Term || n.progress.last.Index > truncated.Index {
		return 0
	}
	return n.progress.last.Index
}

// maybeAcknowledgeTruncatedEntry answers the empty append after heartbeat.Truncated that the primary no longer sends
// once it has missed an acknowledgement. Its snapshot is then needless, and is never installed if its state is disputed.
func (n *Node) maybeAcknowledgeTruncatedEntry(primary *peer, heartbeat *peerwire.Heartbeat) {
	truncated := heartbeat.Truncated
	if !heartbeat.SendsSnapshot || truncated.GetTerm() == 0 {
		return
	}
	term, err := n.log.Term(truncated.Index)
	if (err == nil && term == truncated.Term) || truncated.Index < n.progress.commitIndex {
		n.stepRaft(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(primary.RaftID), To: &heartbeat.To, Term: &heartbeat.Term,
			Index: &truncated.Index, LogTerm: &truncated.Term,
		})
	}
}

// verifyMatch checks that the log still holds the last entry that this Raft ID acknowledged to the
// primary, which the library takes on trust. It returns the index that the heartbeat may commit.
func (n *Node) verifyMatch(heartbeat *peerwire.Heartbeat) (commitIndex uint64, isIntact bool) {
	if heartbeat.MatchIndex > n.progress.last.Index {
		return 0, false
	}
	if heartbeat.MatchIndex <= n.progress.commitIndex || heartbeat.MatchTerm == 0 {
		return 0, true
	}
	term, err := n.log.Term(heartbeat.MatchIndex)
	return min(heartbeat.Commit, heartbeat.MatchIndex), err == nil && term == heartbeat.MatchTerm
}

func (n *Node) receiveHeartbeatReply(sender *peer, message *peerwire.PeerMessage) {
	reply := message.HeartbeatReply
	n.raiseTerm(reply.Term)
	if n.leadership == nil || reply.Term != n.progress.term || reply.Round == 0 || !n.AcceptsHeartbeatReply(message) {
		return
	}
	follower := n.leadership.followers[sender.RaftID]
	if follower == nil || RoundID(reply.Round) <= follower.answeredRound {
		return
	}
	follower.answeredRound, follower.repliedAt, follower.caughtUp = RoundID(reply.Round), n.awake, reply.CaughtUp
	follower.load = electorate.NewLoad(reply)
	if reply.Damaged { // 65b3af6 sends no count.
		follower.load.StateFaultCount = max(reply.StateFaultCount, 1)
	}
	follower.peakGap = time.Duration(reply.PeakGapNs)
	n.updateConfirmedRound()
	if follower.isStalled && n.now >= follower.nextRetry {
		// The library answers each heartbeat response with an append. A moving follower needs none, and one that
		// returns from a pause answers hundreds of heartbeats at once.
		follower.nextRetry = n.now + appendRetryInterval
		n.raft.RetryAppend(sender.RaftID)
	}
}
