package directory

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// statusLifetimeIntervals is the number of status intervals for which a status counts.
const statusLifetimeIntervals = 6

// ReportedLog is the end of a peer's log, from its latest answer to this start with a working disk.
type ReportedLog struct {
	RaftID     uint64
	Last       logposition.Position
	ReceivedAt time.Duration
}

// GetStatusInterval returns the period of status broadcasts, which grows with the number of voters.
func (d *Directory[S]) GetStatusInterval() time.Duration {
	return timing.StatusInterval * time.Duration(1+2*(d.votingPeerCount/timing.SmallCellMemberCount))
}

// RecordStatus stores the status in message, which must be newer than sender.Status. ownSequence is that of the last
// status that this replica has sent.
func (d *Directory[S]) RecordStatus(sender *Peer[S], message *peerwire.PeerMessage, ownSequence uint64) {
	status := message.Status
	if status.Nonce != sender.Status.GetNonce() {
		sender.StartSequence = ownSequence
	}
	d.RecordMessage(sender, message.FromId)
	sender.Status, sender.statusRaftID, sender.statusAt, sender.foreignCellID = status, message.FromId, d.now, 0
	if status.EchoNonce == d.ownNonce && !status.DiskStalled {
		sender.ReportedLog = ReportedLog{message.FromId, logposition.GetLast(status), d.now}
		if status.DiskTrust == peerwire.DiskTrust_DISK_OUTDATED {
			sender.ReportedLog.Last = logposition.Position{} // It cannot campaign, so no election may wait for its log.
		}
	}
}

// RecordForeignStatus records that sender belongs to another cell, and reports whether cellID has changed.
func (d *Directory[S]) RecordForeignStatus(sender *Peer[S], cellID uint64) (hasChanged bool) {
	hasChanged = sender.foreignCellID != cellID
	sender.foreignCellID = cellID
	return hasChanged
}

// IsUnaddressed reports whether status is from a process that has another address than sender, and has not shown that
// it receives the messages for sender. It has moved or was replaced, and must not displace the process at that address.
func (d *Directory[S]) IsUnaddressed(sender *Peer[S], status *peerwire.PeerStatus) bool {
	return sender.Status != nil && sender.Status.PeerAddress == sender.Address &&
		status.PeerAddress != sender.Address && !d.IsSentAfter(status, sender.StartSequence)
}

// RecordUnaddressedStatus stores a message for which IsUnaddressed is true, and reports whether its nonce is new.
func (d *Directory[S]) RecordUnaddressedStatus(sender *Peer[S], message *peerwire.PeerMessage) (isNewStart bool) {
	isNewStart = message.Status.Nonce != sender.unaddressed.GetStatus().GetNonce()
	sender.unaddressed, sender.unaddressedAt = message, d.now
	return isNewStart
}

// IsSentAfter reports whether a peer sent status after it had received a status of this start that follows ownSequence.
func (d *Directory[S]) IsSentAfter(status *peerwire.PeerStatus, ownSequence uint64) bool {
	return status.EchoNonce == d.ownNonce && status.EchoSequence > ownSequence
}

// HasRecentStatus reports whether source, which can be nil, has sent a status within statusLifetimeIntervals.
func (d *Directory[S]) HasRecentStatus(source *Peer[S]) bool {
	return source != nil && source.Status != nil && d.isRecent(source.statusAt)
}

func (d *Directory[S]) isRecent(receivedAt time.Duration) bool {
	return d.now-receivedAt <= statusLifetimeIntervals*d.GetStatusInterval()
}

// GetCurrentStatus returns the status of source if it is recent and was sent after this start, or nil.
func (d *Directory[S]) GetCurrentStatus(source *Peer[S]) *peerwire.PeerStatus {
	if !d.HasRecentStatus(source) || source.Status.EchoNonce != d.ownNonce {
		return nil
	}
	if source.statusRaftID != source.RaftID {
		return nil // One of the two messages is a delayed one from an erased data directory.
	}
	return source.Status
}
