package replica

import (
	"bytes"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// snapshotConfirmationTimeout is how long the sender of an unconfirmed snapshot must be the sole source of the
// state, so that a voter that only restarts or is slow can still confirm it. The same timeout limits the
// wait for a primary to commit the snapshot's index.
const snapshotConfirmationTimeout = time.Second

// SnapshotDecision says what happens to a received snapshot.
type SnapshotDecision int

const (
	// SnapshotRefused means that the caller discards the snapshot.
	SnapshotRefused SnapshotDecision = iota
	// SnapshotDeferred means that the caller offers it again later, or discards it.
	SnapshotDeferred
	// SnapshotAccepted means that a message to Effects.Persist asks for its installation.
	SnapshotAccepted
)

// incomingSnapshot holds what the heartbeats have said since the latest transfer to this replica began.
type incomingSnapshot struct {
	senderID, senderTerm uint64
	// confirmedIndex is the last index at which another replica had the sender's checksum.
	// anyConfirmedIndex is the same for any primary.
	confirmedIndex, anyConfirmedIndex uint64
	// The snapshot has been waiting under the primary of waitTerm since waitingSince. heartbeatAt is
	// the time of the latest heartbeat, and witnessedAt that of the latest whose sender was not the sole source.
	waitTerm, primaryID                    uint64
	waitingSince, heartbeatAt, witnessedAt time.Duration
}

func (s *incomingSnapshot) recordHeartbeat(message *peerwire.PeerMessage, now time.Duration) {
	heartbeat := message.Heartbeat
	s.primaryID, s.heartbeatAt, s.anyConfirmedIndex = message.FromId, now, max(
		s.anyConfirmedIndex,
		heartbeat.ConfirmedIndex,
	)
	if heartbeat.Term == s.senderTerm {
		s.confirmedIndex = max(s.confirmedIndex, heartbeat.ConfirmedIndex)
	}
	if !heartbeat.SoleSource {
		s.witnessedAt = now
	}
}

// KeepsFlushedState reports whether the state is unconfirmed. A flush would then replace the last confirmed state with
// one that may have diverged, so the caller defers those that can wait.
func (c *Core) KeepsFlushedState() bool { return c.applied.HoldsOutput() }

// DefersSending reports whether a snapshot that became due at appliedIndex still waits for a confirmation.
func (c *Core) DefersSending(appliedIndex uint64) bool {
	return c.applied.ConfirmedIndex() < appliedIndex &&
		(!c.applied.HoldsOutput() || c.now-c.applied.HeldSince() < snapshotConfirmationTimeout)
}

// SendsFlushedState reports whether that snapshot is the state at flushed instead of the current one. Its receiver
// applies the unconfirmed entries itself, and so confirms or disputes them. An earlier configuration may not name the
// receiver.
func (c *Core) SendsFlushedState(appliedIndex uint64, flushed state.Position) bool {
	return c.applied.ConfirmedIndex() < appliedIndex && bytes.Equal(flushed.Metadata, c.position.Metadata)
}

// isSoleSource reports whether the primary has the only running copy of the state that is not known to be
// damaged, and no such copy has disagreed with it. Every other voter is then stopped or needs a snapshot, and
// the cell can serve again only from an unconfirmed one.
func (c *Core) isSoleSource() bool {
	for peer := range c.confirmation.disputeByPeer {
		if voterID := consensus.FindMember(c.Membership(), peer).
			GetVoterId(); voterID != 0 &&
			c.primary.scrubByDamagedID[voterID] == 0 {
			return false
		}
	}
	return c.applied.ConfirmedIndex() < c.position.Index && c.findIntactBackup() == 0 && !c.AwaitsRecoveringVoter()
}

// withholdsProposals reports whether the primary has applied no entry of its term, and a backup would be a better
// source of the state. If the first commit needs a snapshot, the primary resigns, and that backup can win only with
// an equally long log. It also withholds them while the incarnation of a late vote can still join the first commit.
func (c *Core) withholdsProposals() bool {
	if c.position.Term == c.primary.term {
		return false
	}
	if c.proposer.HasBackupBeyondCommit() && c.applied.ConfirmedIndex() < c.position.Index && !c.IsCaughtUp() {
		return true // As the primary, that backup would bring both to an index at which they can compare checksums.
	}
	return c.damage.cause != nil || c.AwaitsColdStartCommit() // The snapshot that it needs can still reveal damage.
}

// BeginSnapshot reports whether the replica accepts a transfer that starts with header. The caller
// runs one transfer at a time.
func (c *Core) BeginSnapshot(header *peerwire.PeerMessage) bool {
	c.incoming = incomingSnapshot{senderID: header.FromId, senderTerm: header.GetRaft().GetTerm()}
	return c.AcceptsSnapshot(header)
}

// OfferSnapshot offers the state at position that the transfer of BeginSnapshot has delivered, and whose
// records the caller has verified.
func (c *Core) OfferSnapshot(position state.Position) SnapshotDecision {
	s := &c.incoming
	if s.waitTerm != c.Term() || c.Primary() == "" {
		s.waitTerm, s.waitingSince = c.Term(), c.now
	}
	isConfirmed, isCommitted := s.confirmedIndex >= position.Index, c.IsCommittedAtPrimary(position.Index)
	hasTimedOut := s.heartbeatAt-s.waitingSince >= snapshotConfirmationTimeout
	lacksWitness := hasTimedOut && s.heartbeatAt-s.witnessedAt >= snapshotConfirmationTimeout
	switch {
	case c.IsPrimary():
		return SnapshotRefused
	case !isConfirmed && s.anyConfirmedIndex >= position.Index:
		return SnapshotRefused // The sender may have been deposed over its checksum. Its successor's is confirmed.
	case !isCommitted && hasTimedOut, !isConfirmed && lacksWitness && s.primaryID != s.senderID:
		// The primary may need this replica to commit anything, and this snapshot blocks the primary's own.
		return SnapshotRefused
	case !isCommitted, !isConfirmed && !lacksWitness:
		return SnapshotDeferred
	case c.StepSnapshot(logwire.CommittedEntry{
		Index: position.Index, Term: position.Term, Configuration: position.Metadata,
	}):
		return SnapshotAccepted
	default:
		return SnapshotRefused
	}
}
