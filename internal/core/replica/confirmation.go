package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	maxReportedChecksums = 64
	maxPendingReports    = 1024
)

// confirmation finds the second replica with the same checksum that the apply.Tracker waits for.
//
// The primary reports its checksums to every member as it applies. It learns of a commit first, so its
// report arrives about when a backup has applied the same entry. The primary itself asks its witness,
// the replica that confirmed it last. A replica that stays unconfirmed for router.HedgeDelay asks all
// voters, and keeps asking the first that answers until the primary is faster again.
type confirmation struct {
	// Invariant: reportedIndex is at most the applied index.
	reportedIndex uint64
	witness       string
	// askedAt is the time of the last request to all voters.
	askedAt time.Duration

	// pendingReports end above the applied index.
	pendingReports []peerReport
	// requestedIndexByPeer holds the index up to which each peer expects reports.
	requestedIndexByPeer map[string]uint64
	disputeByPeer        map[string]dispute
}

type peerReport struct {
	peer   string
	report *peerwire.ChecksumReport
}

func (c *Core) receiveChecksumReport(peer string, report *peerwire.ChecksumReport) {
	f, received := &c.confirmation, peerReport{peer, report}
	if !c.compareReport(received) && len(f.pendingReports) < maxPendingReports {
		f.pendingReports = append(f.pendingReports, received)
	}
	if !report.ExpectsReply || consensus.FindMember(c.Membership(), peer) == nil {
		return
	}
	f.requestedIndexByPeer[peer] = report.LastIndex
	if firstIndex := report.LastIndex + 1 - uint64(len(report.Checksums)); firstIndex <= f.reportedIndex {
		reply := c.newChecksumReport(firstIndex, min(report.LastIndex, f.reportedIndex))
		if len(reply.Checksums) == 0 {
			reply = c.newChecksumReport(f.reportedIndex, f.reportedIndex)
		}
		c.sendChecksumReport(peer, reply, false)
	}
}

// compareReport compares the last applied index of received, and reports whether it has no later one.
func (c *Core) compareReport(received peerReport) (isComplete bool) {
	f, report := &c.confirmation, received.report
	index := min(report.LastIndex, c.position.Index)
	laterCount := report.LastIndex - index
	own, found := c.applied.FindChecksum(index)
	if !found || laterCount >= uint64(len(report.Checksums)) {
		return laterCount == 0
	}
	reported := report.Checksums[len(report.Checksums)-1-int(laterCount)]
	switch isEqual := own == reported; {
	case index <= c.applied.ConfirmedIndex():
		if !isEqual { // Two replicas contradict the peer, so its later checksums say nothing about this state.
			delete(f.disputeByPeer, received.peer)
		}
	case isEqual:
		f.witness = received.peer
		c.confirmState(index)
	case c.options.Confirmations.DisputedState && !c.HasAnswered(received.peer):
		// The report can predate the operator's decision.
	case f.disputeByPeer[received.peer].lastIndex == 0 &&
		consensus.FindMember(c.Membership(), received.peer).GetVoterId() != 0:
		f.disputeByPeer[received.peer] = dispute{
			c.findFirstDifference(report, index),
			index,
			reported,
			c.StatusSequence(),
		}
		c.options.Logger.Error("a peer has another state checksum", "peer", received.peer, "index", index)
		c.requestScrub() // If a damaged record is the cause, it shows which of the two states is wrong.
	}
	return laterCount == 0
}

// findFirstDifference returns the first unconfirmed index from which report has other checksums up to differingIndex.
func (c *Core) findFirstDifference(report *peerwire.ChecksumReport, differingIndex uint64) uint64 {
	earlierCount := len(report.Checksums) - 1 - int(report.LastIndex-differingIndex)
	for _, reported := range slices.Backward(report.Checksums[:earlierCount]) {
		if own, found := c.applied.FindChecksum(
			differingIndex - 1,
		); !found || own == reported ||
			differingIndex-1 <= c.applied.ConfirmedIndex() {
			break
		}
		differingIndex--
	}
	return differingIndex
}

func (c *Core) confirmState(index uint64) {
	f := &c.confirmation
	if c.hasUnwitnessedDamage(state.ErrLoadedDamage) {
		// The checksum of a member without a vote covers the writes, and not what a read derives from the loaded
		// records.
		return
	}
	maps.DeleteFunc(f.disputeByPeer, func(_ string, disputed dispute) bool { return disputed.firstIndex <= index })
	c.applied.Confirm(index, c.effects.Publish)
}

// exchangeChecksums reports the newly applied entries, and asks all voters if a confirmation is overdue.
func (c *Core) exchangeChecksums() {
	f := &c.confirmation
	if c.StopReason() != nil {
		return
	}
	if c.applied.HoldsOutput() && c.IsSoleVoter() {
		c.confirmState(c.position.Index)
	}
	isUnconfirmed := c.applied.ConfirmedIndex() < c.position.Index
	isOverdue := isUnconfirmed && c.now >= c.getNextRequestTime()
	if !isOverdue && f.reportedIndex == c.position.Index {
		return
	}
	previousIndex, firstIndex := f.reportedIndex, f.reportedIndex+1
	f.reportedIndex = c.position.Index
	if isOverdue {
		f.askedAt, firstIndex = c.now, min(firstIndex, c.applied.ConfirmedIndex()+1)
	}
	report := c.newChecksumReport(firstIndex, f.reportedIndex)
	asksAllVoters := isOverdue || f.witness == ""
	for _, member := range c.Membership().GetMembers() {
		isWitness := member.Name == f.witness && member.Name != c.Primary() // The primary reports without a request.
		isAsked := isUnconfirmed && (isWitness || asksAllVoters && member.VoterId != 0)
		expectsReport := previousIndex < f.reportedIndex &&
			(c.primary != nil || f.requestedIndexByPeer[member.Name] > previousIndex)
		if member.Name != c.options.Name && (isAsked || expectsReport) {
			c.sendChecksumReport(member.Name, report, isAsked)
		}
	}
}

// getNextRequestTime doubles the time between two requests to all voters, up to checksumReportInterval.
func (c *Core) getNextRequestTime() time.Duration {
	heldAt, askedAt := c.applied.HeldSince(), c.confirmation.askedAt
	return max(heldAt, askedAt) + max(router.HedgeDelay, min(askedAt-heldAt, checksumReportInterval))
}

// newChecksumReport returns the last checksums in [firstIndex, lastIndex] that the history still has.
func (c *Core) newChecksumReport(firstIndex, lastIndex uint64) *peerwire.ChecksumReport {
	report := &peerwire.ChecksumReport{LastIndex: lastIndex}
	for index := lastIndex; index >= firstIndex && len(report.Checksums) < maxReportedChecksums; index-- {
		checksum, found := c.applied.FindChecksum(index)
		if !found {
			break
		}
		report.Checksums = append(report.Checksums, checksum)
	}
	slices.Reverse(report.Checksums)
	return report
}

func (c *Core) sendChecksumReport(peer string, report *peerwire.ChecksumReport, expectsReply bool) {
	c.effects.Send(peer, &peerwire.PeerMessage{CellId: c.CellID(), ChecksumReport: &peerwire.ChecksumReport{
		LastIndex: report.LastIndex, Checksums: report.Checksums, ExpectsReply: expectsReply,
	}})
}
