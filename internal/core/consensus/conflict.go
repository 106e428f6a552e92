package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// maxStoredColdStarts bounds peerwire.Configuration.ColdStarts.
const maxStoredColdStarts = 16

// ErrLogConflict is the ErrDataLoss of a replica whose committed log differs from the primary's, which
// means that a cold start relied on old disks. The replica's data may be the only copy of the lost entries.
var ErrLogConflict = fmt.Errorf("%w: the cell has lost committed entries of this replica", ErrDataLoss)

// ConflictError wraps ErrLogConflict. The caller must save Identity, which is that of this start, before it sets the
// data aside: the disputes since then are with another history, and say nothing about this state.
type ConflictError struct {
	error
	Identity *peerwire.Identity
}

func (e *ConflictError) Unwrap() error { return e.error }

// recordColdStart is called when the floor entry of a cold start is delivered. It returns the new configuration.
func (n *Node) recordColdStart(floorEntry *raftpb.Entry) []byte {
	var body logwire.Entry
	_ = body.UnmarshalVT(entrydata.GetPayload(floorEntry)) // The state machine reports the error.
	c := &n.configuration
	c.ColdStarts = append(c.ColdStarts[max(0, len(c.ColdStarts)+1-maxStoredColdStarts):],
		&peerwire.ColdStart{Term: floorEntry.GetTerm(), Index: floorEntry.GetIndex() - 1, Floor: body.ColdStartFloor})
	return c.Encode()
}

// detectLogConflict stops the node, and returns true, if the committed log contradicts an entry in the log
// of the primary of primaryTerm. The library would acknowledge that entry unseen, or reject it forever.
func (n *Node) detectLogConflict(primaryTerm uint64, entry logposition.Position) bool {
	lastIndex := n.progress.commitIndex
	if n.IsWriting() {
		// Beyond these indexes, the stored log can still hold entries that the write replaces.
		lastIndex = max(n.progress.appliedIndex, n.progress.storedCommitIndex)
	}
	if entry.Index > lastIndex || entry.Term == 0 || primaryTerm < n.progress.term {
		return false
	}
	// Terms never decrease along a log, so the oldest known term bounds that of a truncated entry.
	index := max(entry.Index, n.log.FirstIndex()-1)
	term, err := n.log.Term(index)
	if err != nil || term == entry.Term || index > entry.Index && term > entry.Term {
		return false
	}
	n.stopReason = &ConflictError{fmt.Errorf("%w: entry %d has term %d here, and entry %d has term %d on the primary",
		ErrLogConflict, index, term, entry.Index, entry.Term), n.identity}
	return true
}

func (n *Node) detectAppendConflict(message *raftpb.Message) bool {
	last := logposition.GetLogEnd(message)
	for _, entry := range message.Entries {
		if entry.GetIndex() <= n.progress.commitIndex {
			last = logposition.Get(entry)
		}
	}
	return n.detectLogConflict(message.GetTerm(), last)
}

// getColdStartsToAnnounce returns peerwire.Heartbeat.ColdStarts. A follower needs none once it matches an entry and has
// answered a round with all of them. The match alone can be from a lost history with the same term.
func (n *Node) getColdStartsToAnnounce(receiver *follower, matchTerm uint64) []*peerwire.ColdStart {
	if l := n.leadership; matchTerm != 0 && l.hasCommitted && receiver.answeredRound.getStartTime() > l.times.FirstCommit {
		return nil
	}
	return n.configuration.ColdStarts
}

// detectStatusConflict is for a replica that was removed after a cold start, and so gets no heartbeat. A cold start in
// an earlier term than the log's is either in the log, or was itself lost.
func (n *Node) detectStatusConflict(status *peerwire.PeerStatus) bool {
	return slices.ContainsFunc(status.ColdStarts, func(first *peerwire.ColdStart) bool {
		return first.Term > n.progress.last.Term && n.detectLogConflict(n.progress.term, logposition.Get(first))
	})
}

// detectReusedTerm is detectLogConflict for a cold start that has the term of a lost one, as it can if the wall clock
// is behind.
func (n *Node) detectReusedTerm(primaryTerm uint64, other *peerwire.ColdStart) bool {
	hasSameTerm := func(own *peerwire.ColdStart) bool {
		return own.Term == other.Term && own.Floor != other.Floor && own.Floor != 0 && other.Floor != 0
	}
	if primaryTerm < n.progress.term || !slices.ContainsFunc(n.configuration.ColdStarts, hasSameTerm) {
		return false
	}
	n.stopReason = &ConflictError{fmt.Errorf("%w: term %d began with another cold start on the primary", ErrLogConflict, other.Term), n.identity}
	return true
}

// detectHeartbeatConflict runs before the replica follows the sender, and so before a snapshot can replace
// the lost entries, or a checksum can make them appear as damage.
func (n *Node) detectHeartbeatConflict(heartbeat *peerwire.Heartbeat) bool {
	for _, first := range heartbeat.ColdStarts {
		hasConflict := n.detectLogConflict(heartbeat.Term, logposition.Get(first))
		if !hasConflict {
			hasConflict = n.detectReusedTerm(heartbeat.Term, first)
		}
		if hasConflict {
			return true
		}
	}
	return n.detectLogConflict(heartbeat.Term,
		logposition.Position{Term: heartbeat.MatchTerm, Index: heartbeat.MatchIndex})
}
