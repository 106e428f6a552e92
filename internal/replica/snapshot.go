package replica

import (
	"time"

	"github.com/rookline/lockcell/internal/consensus"
	"github.com/rookline/lockcell/internal/state"
	"github.com/rookline/lockcell/internal/wire"
)

// snapshotConfirmationTimeout is how long a received snapshot waits under one primary for a majority's
// checksum. A majority that disagrees makes that primary resign within three checksumReportIntervals.
// After the timeout no majority exists that could tell which state is correct, as in a cell of three
// with one member down, and the snapshot is installed unconfirmed. The same timeout limits the wait for
// that primary to commit the snapshot's index.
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
	senderTerm uint64
	// confirmedIndex is the last index at which a majority had the sender's checksum.
	// verifiedIndex is the last at which a majority had that of any primary.
	confirmedIndex, verifiedIndex uint64
	// The snapshot has been waiting under the primary of waitTerm since waitingSince. heartbeatAt is
	// the time of the latest heartbeat.
	waitTerm                  uint64
	waitingSince, heartbeatAt time.Duration
}

func (s *incomingSnapshot) recordHeartbeat(heartbeat *wire.Heartbeat, now time.Duration) {
	s.heartbeatAt, s.verifiedIndex = now, max(s.verifiedIndex, heartbeat.Verified.GetIndex())
	if heartbeat.Term == s.senderTerm {
		s.confirmedIndex = max(s.confirmedIndex, heartbeat.Verified.GetIndex())
	}
}

// BeginSnapshot reports whether the replica accepts a transfer that starts with header. The caller
// runs one transfer at a time.
func (c *Core) BeginSnapshot(header *wire.PeerMessage) bool {
	c.incoming = incomingSnapshot{senderTerm: header.GetRaft().GetTerm()}
	return c.AcceptsSnapshot(header)
}

// OfferSnapshot offers the state at position that the transfer of BeginSnapshot has delivered.
func (c *Core) OfferSnapshot(position state.Position) SnapshotDecision {
	s := &c.incoming
	if s.waitTerm != c.Term() || c.Primary() == "" {
		s.waitTerm, s.waitingSince = c.Term(), c.now
	}
	isConfirmed, isCommitted := s.confirmedIndex >= position.Index, c.IsCommittedAtPrimary(position.Index)
	hasTimedOut := s.heartbeatAt-s.waitingSince >= snapshotConfirmationTimeout
	switch {
	case c.IsPrimary():
		return SnapshotRefused
	case !isConfirmed && s.verifiedIndex >= position.Index:
		return SnapshotRefused // The sender may have been deposed over its checksum. Its successor's is confirmed.
	case !isCommitted && hasTimedOut:
		// The primary may need this replica to commit anything, and this snapshot blocks the primary's own.
		return SnapshotRefused
	case !isCommitted, !isConfirmed && !hasTimedOut:
		return SnapshotDeferred
	case c.StepSnapshot(consensus.CommittedEntry{Index: position.Index, Term: position.Term, Configuration: position.Metadata}):
		return SnapshotAccepted
	default:
		return SnapshotRefused
	}
}
