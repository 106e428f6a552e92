package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/core/topology/distance"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// coldStartTermGap separates the term of a cold start without a verified majority from the terms in its
// log. A replica that returns with entries that the cold start has lost then loses every election.
const coldStartTermGap = 1_000_000

// ElectionTimes holds the winner's clock readings during an election; 0 if a step did not occur.
type ElectionTimes struct {
	LastHeartbeat, Suspected, LeaseEnded, Elected, FirstCommit time.Duration
}

// election decides when to campaign and when to release votes.
//
// Replicas without a primary exchange log positions first, and the best by electorate.Load of those whose log
// can win campaigns. The others follow in rank order, one election timeout apart, in case it cannot reach a majority.
type election struct {
	// promiseUntil is the end of the latest master lease that this replica may have supported.
	promiseUntil time.Duration
	// heldVotes are durable votes, for this replica or another, that wait for promiseUntil.
	heldVotes []*raftpb.Message
	// voteTrust is the trust in the disk when the replica decided its latest vote.
	voteTrust peerwire.DiskTrust
	// votes are those for this candidate.
	votes recovery.Tally
	// candidateNonce and candidateSuperseded are from the vote request that is being stepped.
	candidateNonce      uint64
	candidateSuperseded []*peerwire.Fence
	// unverifiedStarts are those of this replica's vote requests in the current term.
	unverifiedStarts []unverifiedStart
	// supersededID is the latest voter whose vote was discounted as superseded, or 0.
	supersededID uint64
	// absentVoterDeadline ends the wait for voters that have not answered this start.
	absentVoterDeadline time.Duration

	// majoritySince is 0 while the electors cannot elect this replica.
	majoritySince time.Duration
	// quorumWriteLatency is from the latest electorate that held a trusted quorum. Votes and commits take that long.
	quorumWriteLatency time.Duration

	// hysteresis is from the transfer that has started this election.
	hysteresis placement.Hysteresis
	// reason is the wire.Move.Reason of the winner, or "" after a start.
	reason string

	notBefore, campaignAt time.Duration
	attemptCount          int
	resignedUntil         time.Duration
	connectionCount       uint32
	stateFaultCount       uint32
	hasCrashHint          bool
	retiring              bool
	times                 ElectionTimes
}

func (n *Node) getElectionTimeout() time.Duration {
	base := baseElectionTimeout + n.directory.GetStatusInterval() - timing.StatusInterval
	return base<<min(n.election.attemptCount, maxElectionBackoff) + 3*n.detector.RoundTrip() +
		4*n.getQuorumWriteLatency()
}

func (n *Node) getQuorumWriteLatency() time.Duration {
	return max(n.progress.writeLatency, n.election.quorumWriteLatency)
}

// deferCampaign gives the current candidate, this replica or another, time to win.
func (n *Node) deferCampaign() {
	timeout := n.getElectionTimeout()
	jitter := time.Duration(n.options.Random.Int64N(int64(timeout / 2)))
	n.election.notBefore = max(n.now, n.election.promiseUntil) + timeout + jitter
}

func (n *Node) endElection() {
	e := &n.election
	e.majoritySince, e.notBefore, e.campaignAt, e.attemptCount = 0, 0, 0, 0
	e.times, e.hasCrashHint, e.supersededID = ElectionTimes{}, false, 0
	e.hysteresis, e.reason = placement.Hysteresis{}, ""
}

func (n *Node) enterTerm(term uint64) {
	n.updateRole(false)
	n.suspectPrimary("newer term")
	n.progress.term = term
	n.election.votes, n.election.unverifiedStarts = nil, n.listUnverifiedStarts()
	n.deferCampaign()
}

func (n *Node) maybeCampaign() {
	e := &n.election
	e.campaignAt = 0
	if !n.isElecting() {
		e.majoritySince = 0
		return
	}
	electors := n.collectElectorate()
	if latency, found := electors.FindQuorumWriteLatency(n.configuration.Voters); found {
		e.quorumWriteLatency = latency
	}
	rank, hasMajority := n.getCandidateRank(electors)
	if !hasMajority || n.declinesCandidacy() {
		e.majoritySince = 0
		return
	}
	if e.majoritySince == 0 {
		e.majoritySince = n.now
	}
	start := e.majoritySince
	if n.awaitsAbsentVoter(electors) {
		start += candidateGrace + n.detector.RoundTrip()/2
	}
	e.campaignAt = max(start, e.notBefore) + time.Duration(rank)*n.getElectionTimeout()
	if n.now < e.campaignAt || (e.attemptCount > 0 && n.IsWriting()) {
		return
	}
	if e.notBefore == 0 && rank == 0 {
		hasSent := n.sendSuffixToBetterCandidate(electors)
		if hasSent {
			e.notBefore = n.now + n.getElectionTimeout()/2 // The next rank still follows this one.
			e.campaignAt = e.notBefore
			return
		}
	}
	n.campaign(electors)
}

// awaitsAbsentVoter reports whether a voter other than the last primary is no elector yet, and could be a better
// candidate. One that is farther away than all electors is not.
func (n *Node) awaitsAbsentVoter(electors electorate.Set) bool {
	getDistance := func(raftID uint64) distance.Distance {
		if voter := n.directory.FindPeer(raftID); voter != nil {
			return n.Distances().GetDistance(voter.Name)
		}
		return distance.InZone
	}
	maxDistance, lastPrimary := distance.Remote, n.following.lastPrimary
	for _, member := range electors {
		maxDistance = max(maxDistance, getDistance(member.RaftID))
	}
	return n.configuration.Voters.CountAbsent(func(raftID uint64) bool {
		return electors.Contains(raftID) || lastPrimary != nil && lastPrimary.RaftID == raftID ||
			getDistance(raftID) > maxDistance
	}) > 0
}

// getCandidateRank orders the caught-up electors first, then the other verified ones, then the rest.
func (n *Node) getCandidateRank(electors electorate.Set) (rank int, hasMajority bool) {
	self := electors[0]
	rank, hasMajority = electors.GetVerifiedRank(self, n.configuration.Voters)
	if hasMajority || !n.mayVoteInColdStart(electors, self.Last) {
		return rank, hasMajority
	}
	return rank + electors.GetRank(self, n.isMostCurrentLog), true
}

func (n *Node) campaign(electors electorate.Set) {
	term := n.rejoin.MinTerm()
	for _, member := range electors {
		term = max(term, member.Term)
	}
	if !n.configuration.Voters.HasQuorum(electors.SelectVerified().Contains) {
		// The wall clock also exceeds the terms of a cold start that the disks have forgotten.
		term = max(term, n.progress.last.Term+coldStartTermGap,
			uint64(max(n.options.GetWallTime(n.now).UnixMicro(), 0)))
		n.maybeBroadcastStatus() // An unverified voter ignores a candidate that it does not know as an elector.
	}
	n.raiseTerm(term)
	n.options.Logger.Info("campaigning", "term", n.progress.term+1, "attempt", n.election.attemptCount+1, "electors", len(electors))
	n.deferCampaign()
	n.election.attemptCount++
	n.raft.Campaign()
	if n.election.attemptCount == 1 && n.election.hasCrashHint && n.IsCaughtUp() {
		n.skipPreVote(electors)
	}
}

// skipPreVote takes the electors' statuses as their pre-votes, which saves a round trip. After a mere
// silence the statuses may be outdated, since the primary can have resumed, but not after a crash.
func (n *Node) skipPreVote(electors electorate.Set) {
	term := n.progress.term + 1
	for _, member := range electors.SelectCaughtUp() {
		if member.Term == n.detector.HeardTerm() && member.Term+1 == term && member.Last.Compare(n.progress.last) <= 0 {
			n.raft.GrantPreVote(member.RaftID, term)
		}
	}
}

func (n *Node) receiveVoteRequest(request *raftpb.Message, encoded *peerwire.RaftMessage) {
	isTransfer := raftadapter.IsTransferRequest(request)
	if n.hasPrimary() && !isTransfer {
		return
	}
	isVote := request.GetType() == raftpb.MsgVote
	if !n.IsCaughtUp() && (isTransfer || !n.isElecting()) {
		return
	}
	candidate := logposition.GetLogEnd(request)
	if n.rejoin.GetDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED {
		electors := n.collectElectorate()
		if !electors.Contains(request.GetFrom()) || !n.mayVoteInColdStart(electors, candidate) {
			n.requestLogSuffixes(request.GetFrom(), candidate)
			return
		}
		if request.GetTerm() <= n.rejoin.MinTerm() {
			n.raiseTerm(n.rejoin.MinTerm()) // The candidate learns the term from the next status.
			return
		}
	}
	if isTransfer && isVote && request.GetTerm() > n.progress.term {
		n.election.promiseUntil = n.now
	}
	n.election.candidateNonce, n.election.candidateSuperseded = encoded.CandidateNonce, encoded.Fences
	n.raft.StepVoteRequest(request)
	n.drainRaft()
	if candidate.Compare(n.progress.last) >= 0 && n.election.notBefore == 0 {
		n.deferCampaign()
	}
}

// addressVotes binds the votes among responses to the start of the candidate that asked for them.
// After a rollback the candidate can campaign for the same term again, and a delayed vote, which its
// voter may have forgotten too, must not count then.
func (n *Node) addressVotes(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgVoteResp {
			response.Context = encodeNonce(n.election.candidateNonce)
			if !response.GetReject() {
				n.election.voteTrust = n.rejoin.GetDiskTrust()
				if n.election.voteTrust == peerwire.DiskTrust_DISK_OUTDATED {
					invariant.Fail("a replica with an outdated disk votes in term %d", response.GetTerm())
				}
				if response.GetTo() == n.identity.RaftId {
					n.superseded.RecordVote(n.listSupersededToRequest(), response.GetTerm())
				} else {
					n.superseded.RecordVote(n.election.candidateSuperseded, response.GetTerm())
				}
			}
		}
	}
}

func encodeNonce(nonce uint64) []byte { return binary.BigEndian.AppendUint64(nil, nonce) }

func (n *Node) receiveVoteResponse(vote recovery.Answer) {
	response := vote.Message
	if vote.Trust == peerwire.DiskTrust_DISK_VERIFIED &&
		vote.Incarnation != n.incarnations.FindLatest(response.GetFrom()).GetNonce() {
		vote.Trust = peerwire.DiskTrust_DISK_COPIED // The voter does not know that it is superseded.
	}
	isVote := response.GetType() == raftpb.MsgVoteResp
	switch {
	case isVote && !bytes.Equal(response.Context, encodeNonce(n.nonce)):
	case isVote && !response.GetReject() && response.GetTerm() == n.progress.term:
		if n.leadership == nil {
			n.countVote(vote)
		} else {
			n.countLateVote(vote)
		}
	default:
		n.stepRaft(response)
	}
}

// countVote passes the votes to the library once they are a trusted quorum that includes the candidate's
// own. On remote votes alone it could win before its term is durable, and win that term again after a restart.
func (n *Node) countVote(vote recovery.Answer) {
	n.election.votes.AddAnswer(vote)
	discountedID := n.election.votes.DiscountSupersededVotes(&n.incarnations)
	n.election.supersededID = cmp.Or(discountedID, n.election.supersededID)
	votes, voters, firstIndex := n.election.votes, n.configuration.Voters, n.progress.last.Index+1
	if !votes.Contains(n.identity.RaftId) || !recovery.HasTrustedQuorum(voters, votes.GetTrust) {
		return
	}
	n.election.votes = nil
	for _, held := range votes {
		n.raft.Step(held.Message)
	}
	if !voters.HasQuorum(votes.IsVerified) {
		// Before the drain, so that one write holds the entries of the election. It fails unless the votes have won.
		n.raft.Propose(entrydata.EncodeFloor(n.options.GetWallTime(n.now)))
	}
	n.proposeVoterIncarnations(votes)
	n.drainRaft()
	if n.leadership != nil {
		n.leadership.firstCommit = &firstCommit{firstIndex: firstIndex, lastIndex: n.progress.last.Index, votes: votes}
		n.continueShorterLogs(firstIndex - 1)
	}
}

// continueShorterLogs follows a won election. Its first append, which follows probedIndex, would be rejected by each
// elector with a shorter log. Their statuses serve as those rejections, which saves a round trip.
func (n *Node) continueShorterLogs(probedIndex uint64) {
	for _, voter := range n.directory.Peers() {
		status := n.directory.GetCurrentStatus(voter)
		if !status.GetElecting() || status.Phase != peerwire.Phase_PHASE_CAUGHT_UP || status.LastIndex >= probedIndex {
			continue
		}
		if term, err := n.log.Term(status.LastIndex); err == nil && term == status.LastTerm {
			n.raft.RejectProbe(voter.RaftID, probedIndex, status.LastTerm, status.LastIndex)
		}
	}
}

// countLateVote adds a vote and its incarnation to an election whose entries have not committed. A trusted quorum
// wins at once, so few elections would be unanimous otherwise.
func (n *Node) countLateVote(vote recovery.Answer) {
	l, raftID := n.leadership, vote.Message.GetFrom()
	first := l.firstCommit
	if first == nil || !n.acceptsLateVotes() || first.votes.Contains(raftID) {
		return
	}
	latest := n.incarnations.FindLatest(raftID)
	if recovery.GetRejoinPosition(latest).Term == n.progress.term && latest.Nonce != vote.Incarnation {
		return // The vote can be a delayed one, and must not supersede the later start that this primary has appended.
	}
	n.proposeVoterIncarnations(recovery.Tally{vote})
	n.drainRaft()
	l.proposedIndex = n.progress.last.Index
	incarnation := n.incarnations.FindLatest(raftID)
	if incarnation.GetNonce() != vote.Incarnation { // The library has refused the proposal.
		return
	}
	first.votes.AddAnswer(vote)
	acknowledgements := first.acknowledgements
	first.lastIndex, first.acknowledgements = max(first.lastIndex, recovery.GetRejoinPosition(incarnation).Index), nil
	for _, held := range acknowledgements {
		n.receiveAcknowledgement(held.Message, held.Trust)
	}
}

// releaseVotes delivers the held votes once no master lease can depend on this replica.
func (n *Node) releaseVotes() {
	e := &n.election
	if len(e.heldVotes) == 0 || n.now < e.promiseUntil && !defect.IsEnabled(defect.VoteDuringLease) {
		return
	}
	votes := e.heldVotes
	e.heldVotes = nil
	for _, vote := range votes {
		if vote.GetTerm() != n.progress.term {
			continue
		}
		n.rejoin.RecordVote(vote.GetTerm())
		if vote.GetTo() != n.identity.RaftId {
			n.sendRaftMessage(vote)
		} else {
			e.times.LeaseEnded = max(e.promiseUntil, e.times.Suspected)
			n.countVote(recovery.Answer{
				Message: vote, Trust: e.voteTrust, Incarnation: n.getOwnIncarnation(),
				Superseded: n.superseded.ListMessages(),
			})
		}
	}
}
