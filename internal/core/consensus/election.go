package consensus

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/raftadapter"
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
// Replicas without a primary exchange log positions first, and the least loaded of those whose log
// can win campaigns. The others follow in rank order, one election timeout apart, in case it cannot reach a majority.
type election struct {
	// promiseUntil is the end of the latest master lease that this replica may have supported.
	promiseUntil time.Duration
	// heldVotes are durable votes, for this replica or another, that wait for promiseUntil.
	heldVotes []*raftpb.Message
	// voteTrust is the trust in the disk when the replica decided its latest vote.
	voteTrust peerwire.DiskTrust
	// votes are those for this candidate.
	votes tally
	// candidateNonce and candidateFences are from the vote request that is being stepped.
	candidateNonce  uint64
	candidateFences []*peerwire.Fence
	// unverifiedStarts are those of this replica's vote requests in the current term.
	unverifiedStarts []unverifiedStart
	// fencedID is the latest voter whose vote a fence has discounted, or 0.
	fencedID uint64

	// majoritySince is 0 while the electors cannot elect this replica.
	majoritySince time.Duration
	// quorumWriteLatency is from the latest electorate that held a trusted quorum. Votes and commits take that long.
	quorumWriteLatency time.Duration

	notBefore, campaignAt time.Duration
	attemptCount          int
	resignedUntil         time.Duration
	connectionCount       uint32
	hasCrashHint          bool
	retiring              bool
	times                 ElectionTimes
}

func (n *Node) getElectionTimeout() time.Duration {
	base := baseElectionTimeout + n.getStatusInterval() - statusInterval
	return base<<min(n.election.attemptCount, maxElectionBackoff) + 3*n.detector.roundTrip + 4*n.getQuorumWriteLatency()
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
	e.times, e.hasCrashHint, e.fencedID = ElectionTimes{}, false, 0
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
	if latency, found := electors.findQuorumWriteLatency(n.configuration.voters); found {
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
	lastPrimary := n.detector.lastPrimary
	if n.configuration.voters.countAbsent(func(raftID uint64) bool {
		return electors.contains(raftID) || lastPrimary != nil && lastPrimary.raftID == raftID
	}) > 0 {
		start += candidateGrace + n.detector.roundTrip/2
	}
	e.campaignAt = max(start, e.notBefore) + time.Duration(rank)*n.getElectionTimeout()
	if n.now >= e.campaignAt && (e.attemptCount == 0 || !n.IsWriting()) {
		n.campaign(electors)
	}
}

// getCandidateRank orders the caught-up electors first, then the other verified ones, then the rest.
func (n *Node) getCandidateRank(electors electorate) (rank int, hasMajority bool) {
	self := electors[0]
	for _, group := range []electorate{electors.selectCaughtUp(), electors.selectVerified()} {
		if n.configuration.voters.getSurplus(group.contains) < 0 {
			continue
		}
		if group.contains(self.raftID) {
			floor := group.getElectableFloor(n.configuration.voters)
			return rank + group.getRank(self, func(last logPosition) bool { return last.compare(floor) >= 0 }), true
		}
		rank = len(group)
	}
	if !n.mayVoteInColdStart(electors, self.last) {
		return 0, false
	}
	return rank + electors.getRank(self, n.isMostCurrentLog), true
}

func (n *Node) campaign(electors electorate) {
	term := n.recovery.voteFloor
	for _, member := range electors {
		term = max(term, member.term)
	}
	if n.configuration.voters.getSurplus(electors.selectVerified().contains) < 0 {
		// The wall clock also exceeds the terms of a cold start that the disks have forgotten.
		term = max(term, n.progress.last.term+coldStartTermGap, uint64(max(n.options.GetWallTime(n.now).UnixMicro(), 0)))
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
func (n *Node) skipPreVote(electors electorate) {
	term := n.progress.term + 1
	for _, member := range electors.selectCaughtUp() {
		if member.term == n.detector.heardTerm && member.term+1 == term && member.last.compare(n.progress.last) <= 0 {
			n.raft.GrantPreVote(member.raftID, term)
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
	candidate := logPosition{request.GetLogTerm(), request.GetIndex()}
	if n.getDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED {
		if electors := n.collectElectorate(); !electors.contains(request.GetFrom()) || !n.mayVoteInColdStart(electors, candidate) {
			n.requestLogSuffixes(request.GetFrom(), candidate)
			return
		}
		if request.GetTerm() <= n.recovery.voteFloor {
			n.raiseTerm(n.recovery.voteFloor) // The candidate learns the term from the next status.
			return
		}
	}
	if isTransfer && isVote && request.GetTerm() > n.progress.term {
		n.election.promiseUntil = n.now
	}
	n.election.candidateNonce, n.election.candidateFences = encoded.CandidateNonce, encoded.Fences
	n.raft.StepVoteRequest(request)
	n.drainRaft()
	if candidate.compare(n.progress.last) >= 0 && n.election.notBefore == 0 {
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
				if n.election.voteTrust = n.getDiskTrust(); n.election.voteTrust == peerwire.DiskTrust_DISK_OUTDATED {
					invariant.Fail("a replica with an outdated disk votes in term %d", response.GetTerm())
				}
				if response.GetTo() == n.identity.RaftId {
					n.addFences(n.listRequestedFences(), response.GetTerm())
				} else {
					n.addFences(n.election.candidateFences, response.GetTerm())
				}
			}
		}
	}
}

func encodeNonce(nonce uint64) []byte { return binary.BigEndian.AppendUint64(nil, nonce) }

func (n *Node) receiveVoteResponse(vote answer) {
	response := vote.message
	if vote.trust == peerwire.DiskTrust_DISK_VERIFIED && vote.incarnation != n.findIncarnation(response.GetFrom()).GetNonce() {
		vote.trust = peerwire.DiskTrust_DISK_COPIED // The voter does not know that it is superseded.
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
func (n *Node) countVote(vote answer) {
	n.election.votes.addAnswer(vote)
	n.discountFencedVotes(n.election.votes)
	votes, voters, firstIndex := n.election.votes, n.configuration.voters, n.progress.last.index+1
	if !votes.contains(n.identity.RaftId) || !voters.hasTrustedQuorum(votes.getTrust) {
		return
	}
	n.election.votes = nil
	for _, held := range votes {
		n.raft.Step(held.message)
	}
	if voters.getSurplus(votes.isVerified) < 0 {
		// Before the drain, so that one write holds the entries of the election. It fails unless the votes have won.
		n.raft.Propose(encodeFloorEntry(n.options.GetWallTime(n.now)))
	}
	n.proposeVoterIncarnations(votes)
	if n.drainRaft(); n.leadership != nil {
		n.leadership.firstCommit = &firstCommit{firstIndex: firstIndex, lastIndex: n.progress.last.index, votes: votes}
	}
}

// countLateVote adds a vote and its incarnation to an election whose entries have not committed. A trusted quorum
// wins at once, so few elections would be unanimous otherwise.
func (n *Node) countLateVote(vote answer) {
	l, raftID := n.leadership, vote.message.GetFrom()
	first := l.firstCommit
	if first == nil || !n.acceptsLateVotes() || first.votes.contains(raftID) {
		return
	}
	if latest := n.findIncarnation(raftID); getAdmissionPosition(latest).term == n.progress.term && latest.Nonce != vote.incarnation {
		return // The vote can be a delayed one, and must not supersede the later start that this primary has appended.
	}
	n.proposeVoterIncarnations(tally{vote})
	n.drainRaft()
	l.proposedIndex = n.progress.last.index
	incarnation := n.findIncarnation(raftID)
	if incarnation.GetNonce() != vote.incarnation { // The library has refused the proposal.
		return
	}
	first.votes.addAnswer(vote)
	acknowledgements := first.acknowledgements
	first.lastIndex, first.acknowledgements = max(first.lastIndex, getAdmissionPosition(incarnation).index), nil
	for _, held := range acknowledgements {
		n.receiveAcknowledgement(held.message, held.trust)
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
		if !n.IsCaughtUp() {
			n.recovery.coldStartTerm = vote.GetTerm()
		}
		if vote.GetTo() != n.identity.RaftId {
			n.sendRaftMessage(vote)
		} else {
			e.times.LeaseEnded = max(e.promiseUntil, e.times.Suspected)
			n.countVote(answer{vote, e.voteTrust, n.getOwnIncarnation(), n.listFences()})
		}
	}
}
