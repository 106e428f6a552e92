package consensus

import (
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ConfirmDisk takes an operator's word that the disk holds everything that the replica acknowledged.
// It lasts for this start, and has no effect while the disk is verified or the replica has a primary.
func (n *Node) ConfirmDisk(request *wire.ConfirmDisk) *wire.Error {
	switch trust := n.rejoin.GetDiskTrust(); {
	case trust <= peerwire.DiskTrust_DISK_CONFIRMED || n.hasPrimary() || n.progress.last.Index == 0:
		return nil
	case !n.isElecting() || !n.getElectionVoters().HasQuorum(n.collectElectorate().Contains):
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "replica %q reaches no majority of voters that have data and no primary%s",
			n.options.Name, n.directory.DescribeSilentPeers())
	case trust >= peerwire.DiskTrust_DISK_COPIED && !request.GetAcceptDataLoss():
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "replica %q needs --accept-data-loss: %s", n.options.Name,
			n.rejoin.DescribeDisk())
	}
	n.options.Logger.Warn("an operator has confirmed the disk", "finding", n.rejoin.DescribeDisk())
	n.rejoin.OverrideDiskTrust()
	return nil
}

// NeedsConfirmation reports whether a majority is running but cannot elect a primary, and this replica's
// disk is one of those that are in doubt.
func (n *Node) NeedsConfirmation() bool {
	if n.rejoin.GetDiskTrust() <= peerwire.DiskTrust_DISK_CONFIRMED || !n.isElecting() ||
		n.now < n.election.absentVoterDeadline {
		return false
	}
	voters, electors := n.getElectionVoters(), n.collectElectorate()
	return voters.Contains(n.identity.RaftId) && voters.HasQuorum(electors.Contains) &&
		(!electors.HasTrustedQuorum(voters) || !electors.HasTrustedQuorum(n.configuration.Voters))
}

// describeConfirmationNeed gives the same remedy on every replica, whichever finding its own disk has.
func (n *Node) describeConfirmationNeed() string {
	electors := n.collectElectorate()
	mayBeCurrent := func(raftID uint64) bool { return electors.GetTrust(raftID) <= peerwire.DiskTrust_DISK_UNVERIFIED }
	remedy := "make sure that no unverified disk was restored or reverted, and run `lockcell confirm-disks`"
	if !n.getElectionVoters().HasQuorum(mayBeCurrent) {
		remedy = "run `lockcell confirm-disks --accept-data-loss`, which gives up any write that the running replicas lack"
	}
	silentPeers := n.directory.DescribeSilentPeers()
	if silentPeers != "" {
		remedy = "Start the other voters. If you cannot, " + remedy
	} else {
		remedy = "Every voter is running, so " + remedy
	}
	return fmt.Sprintf("no primary: %s, and a bare majority could lose writes%s. %s", n.rejoin.DescribeDisk(),
		silentPeers, remedy)
}

// describeSupersededVoter returns "" unless the running voters would be a trusted quorum but for a superseded
// incarnation.
func (n *Node) describeSupersededVoter() string {
	supersededID := n.election.supersededID
	if supersededID == 0 || !n.isElecting() {
		return ""
	}
	electors := n.collectElectorate()
	index := electors.FindElector(supersededID)
	if index < 0 || electors[index].Trust != peerwire.DiskTrust_DISK_VERIFIED ||
		!electors.HasTrustedQuorum(n.configuration.Voters) {
		return ""
	}
	electors[index].Trust = peerwire.DiskTrust_DISK_COPIED
	if electors.HasTrustedQuorum(n.configuration.Voters) {
		return ""
	}
	name := n.options.Name
	if voter := n.directory.FindPeer(supersededID); voter != nil {
		name = voter.Name
	}
	return fmt.Sprintf("no primary: another copy of the data directory of %s may have run as that member%s. "+
		"Start the other voters. If you cannot, reboot the machine of %[1]s and run `lockcell confirm-disks`, "+
		"which gives up any write that the running replicas lack", name, n.directory.DescribeSilentPeers())
}
