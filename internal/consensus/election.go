package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/defect"
)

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
	// earlyResponses wait for the candidate's own vote. The library would otherwise let it win on
	// remote votes before its term is durable, and win that term again after a restart.
	earlyResponses []*raftpb.Message
	ownVoteTerm    uint64
	// candidateNonce is from the vote request that is being stepped.
	candidateNonce uint64

	// majoritySince and coldStartSince are 0 while there is no such majority.
	majoritySince, coldStartSince time.Duration
	coldStartCount                int
	// coldStartElectors is not nil once a cold start's wait is over.
	coldStartElectors electorate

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
	return base<<min(n.election.attemptCount, maxElectionBackoff) + 3*n.detector.roundTrip + 4*n.progress.writeLatency
}

// deferCampaign gives the current candidate, this replica or another, time to win.
func (n *Node) deferCampaign() {
	timeout := n.getElectionTimeout()
	jitter := time.Duration(n.options.Random.Int64N(int64(timeout / 2)))
	n.election.notBefore = max(n.now, n.election.promiseUntil) + timeout + jitter
}

func (n *Node) endElection() {
	e := &n.election
	e.majoritySince, e.coldStartSince, e.coldStartElectors = 0, 0, nil
	e.notBefore, e.campaignAt, e.attemptCount = 0, 0, 0
	e.times, e.hasCrashHint = ElectionTimes{}, false
}

func (n *Node) enterTerm(term uint64) {
	n.updateRole(false)
	n.suspectPrimary("newer term")
	n.progress.term = term
	n.election.earlyResponses = nil
	n.deferCampaign()
}

func (n *Node) maybeCampaign() {
	e := &n.election
	e.campaignAt = 0
	if !n.isElecting() {
		e.majoritySince, e.coldStartSince, e.coldStartElectors = 0, 0, nil
		return
	}
	electors := n.collectElectorate()
	n.updateColdStart(electors)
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

func (n *Node) getCandidateRank(electors electorate) (rank int, hasMajority bool) {
	self := electors[0]
	caughtUp := electors.selectCaughtUp()
	isOrdinary := n.configuration.voters.getSurplus(caughtUp.contains) >= 0
	switch {
	case isOrdinary && self.caughtUp:
		floor := caughtUp.getElectableFloor(n.configuration.voters)
		return caughtUp.getRank(self, func(last logPosition) bool { return last.compare(floor) >= 0 }), true
	case !n.mayVoteInColdStart(self.last):
		return 0, false
	case isOrdinary:
		return len(caughtUp) + n.election.coldStartElectors.getRank(self, n.mayVoteInColdStart), true
	default:
		return n.election.coldStartElectors.getRank(self, n.mayVoteInColdStart), true
	}
}

func (n *Node) updateColdStart(electors electorate) {
	e := &n.election
	electors, wait := n.selectColdStartElectors(electors)
	switch {
	case electors == nil:
		e.coldStartSince = 0
	case e.coldStartSince == 0 || len(electors) < e.coldStartCount:
		e.coldStartSince = n.now
	}
	e.coldStartCount, e.coldStartElectors = len(electors), nil
	if n.now-e.coldStartSince >= wait {
		e.coldStartElectors = electors
	}
}

// mayVoteInColdStart requires a candidate as current as every voter that has answered recently, elector
// or not. One that still follows a primary, or replays its log, can hold the last copy of an entry.
func (n *Node) mayVoteInColdStart(candidate logPosition) bool {
	if n.election.coldStartElectors == nil || n.progress.last.compare(candidate) > 0 {
		return false
	}
	return !slices.ContainsFunc(n.directory.peers, func(source *peer) bool {
		report := source.reportedLog
		return report.last.compare(candidate) > 0 && n.now-report.receivedAt < coldStartBareMajorityWait &&
			// A learner's longer log is no obstacle: it cannot campaign, and no commit has counted it.
			n.getElectionVoters().contains(report.raftID)
	})
}

func (n *Node) campaign(electors electorate) {
	term := n.recovery.voteFloor
	for _, member := range electors {
		term = max(term, member.term)
	}
	n.raiseTerm(term)
	n.options.Logger.Info("campaigning", "term", n.progress.term+1, "attempt", n.election.attemptCount+1, "electors", len(electors))
	n.deferCampaign()
	n.election.attemptCount++
	n.runCampaignStep(n.raft.Campaign)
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
			n.stepRaft(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: &member.raftID, Term: &term})
		}
	}
}

func (n *Node) receiveVoteRequest(request *raftpb.Message, candidateNonce uint64) {
	isTransfer := string(request.Context) == transferVoteContext
	if n.hasPrimary() && !isTransfer {
		return
	}
	isVote := request.GetType() == raftpb.MsgVote
	if !n.IsCaughtUp() {
		if isTransfer || !n.isElecting() {
			return
		}
		n.updateColdStart(n.collectElectorate())
		if !n.mayVoteInColdStart(logPosition{request.GetLogTerm(), request.GetIndex()}) {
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
	// An append that was in flight when the suspicion began has made the library trust its leader again.
	_ = n.raft.ForgetLeader()
	n.election.candidateNonce = candidateNonce
	n.stepRaft(request)
	if (logPosition{request.GetLogTerm(), request.GetIndex()}).compare(n.progress.last) >= 0 && n.election.notBefore == 0 {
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
		}
	}
}

func encodeNonce(nonce uint64) []byte { return binary.BigEndian.AppendUint64(nil, nonce) }

func (n *Node) receiveVoteResponse(response *raftpb.Message) {
	e := &n.election
	if response.GetType() == raftpb.MsgVoteResp && !bytes.Equal(response.Context, encodeNonce(n.nonce)) {
		return
	}
	if response.GetType() == raftpb.MsgVoteResp && response.GetTerm() == n.progress.term && e.ownVoteTerm != n.progress.term {
		if len(e.earlyResponses) < maxPeerCount {
			e.earlyResponses = append(e.earlyResponses, response)
		}
		return
	}
	n.stepRaft(response)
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
		if !n.IsCaughtUp() {
			n.recovery.coldStartTerm = vote.GetTerm()
		}
		if vote.GetTo() != n.identity.RaftId {
			n.sendRaftMessage(vote)
		} else if vote.GetTerm() == n.progress.term {
			e.ownVoteTerm, e.times.LeaseEnded = vote.GetTerm(), max(e.promiseUntil, e.times.Suspected)
			responses := e.earlyResponses
			e.earlyResponses = nil
			for _, response := range append(responses, vote) {
				n.stepRaft(response)
			}
		}
	}
}
