package consensus

import (
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ConfirmDisk takes an operator's word that the disk holds everything that the replica acknowledged.
// It lasts for this start, and has no effect while the disk is verified or the replica has a primary.
func (n *Node) ConfirmDisk(request *wire.ConfirmDisk) *wire.Error {
	switch trust := n.getDiskTrust(); {
	case trust <= peerwire.DiskTrust_DISK_CONFIRMED || n.hasPrimary() || n.progress.last.index == 0:
		return nil
	case !n.isElecting() || n.getElectionVoters().getSurplus(n.collectElectorate().contains) < 0:
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "replica %q reaches no majority of voters that have data and no primary%s",
			n.options.Name, n.describePeers())
	case trust >= peerwire.DiskTrust_DISK_COPIED && !request.GetAcceptDataLoss():
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "replica %q needs --accept-data-loss: %s", n.options.Name, n.describeDisk())
	}
	n.options.Logger.Warn("an operator has confirmed the disk", "finding", n.describeDisk())
	n.recovery.diskTrust = peerwire.DiskTrust_DISK_CONFIRMED
	return nil
}

// NeedsConfirmation reports whether a majority is running but cannot elect a primary, and this replica's
// disk is one of those that are in doubt.
func (n *Node) NeedsConfirmation() bool {
	if n.getDiskTrust() <= peerwire.DiskTrust_DISK_CONFIRMED || !n.isElecting() || n.now < n.recovery.absentVoterDeadline {
		return false
	}
	voters, electors := n.getElectionVoters(), n.collectElectorate()
	return voters.contains(n.identity.RaftId) && voters.getSurplus(electors.contains) >= 0 &&
		(!voters.hasTrustedQuorum(electors.getTrust) || !n.configuration.voters.hasTrustedQuorum(electors.getTrust))
}

// describeConfirmationNeed gives the same remedy on every replica, whichever finding its own disk has.
func (n *Node) describeConfirmationNeed() string {
	electors := n.collectElectorate()
	mayBeCurrent := func(raftID uint64) bool { return electors.getTrust(raftID) <= peerwire.DiskTrust_DISK_UNVERIFIED }
	remedy := "make sure that no unverified disk was restored or reverted, and run `lockcell confirm-disks`"
	if n.getElectionVoters().getSurplus(mayBeCurrent) < 0 {
		remedy = "run `lockcell confirm-disks --accept-data-loss`, which gives up any write that the running replicas lack"
	}
	silentPeers := n.describePeers()
	if silentPeers != "" {
		remedy = "Start the other voters. If you cannot, " + remedy
	} else {
		remedy = "Every voter is running, so " + remedy
	}
	return fmt.Sprintf("no primary: %s, and a bare majority could lose writes%s. %s", n.describeDisk(), silentPeers, remedy)
}

// describeDisk says why a disk that is neither verified nor confirmed is in doubt.
func (n *Node) describeDisk() string {
	switch n.getDiskTrust() {
	case peerwire.DiskTrust_DISK_OUTDATED:
		return "the data directory is older than what the replica has acknowledged"
	case peerwire.DiskTrust_DISK_COPIED:
		return "the data directory was copied (--confirm-copied-data declares that it is the latest)"
	default:
		return "the disk is unverified, as after a reboot"
	}
}

// describeFencedVoter returns "" unless the running voters would be a trusted quorum but for a fence.
func (n *Node) describeFencedVoter() string {
	fencedID := n.election.fencedID
	if fencedID == 0 || !n.isElecting() {
		return ""
	}
	electors := n.collectElectorate()
	index := slices.IndexFunc(electors, func(member elector) bool { return member.raftID == fencedID })
	if index < 0 || electors[index].trust != peerwire.DiskTrust_DISK_VERIFIED || !n.configuration.voters.hasTrustedQuorum(electors.getTrust) {
		return ""
	}
	if electors[index].trust = peerwire.DiskTrust_DISK_COPIED; n.configuration.voters.hasTrustedQuorum(electors.getTrust) {
		return ""
	}
	name := n.options.Name
	if fenced := n.directory.findPeer(fencedID); fenced != nil {
		name = fenced.name
	}
	return fmt.Sprintf("no primary: another copy of the data directory of %s may have run as that member%s. Start the other voters. If you cannot, "+
		"reboot the machine of %[1]s and run `lockcell confirm-disks`, which gives up any write that the running replicas lack", name, n.describePeers())
}
