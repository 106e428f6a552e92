// Package logposition orders the entries and the logs of replicas. It has no state, and only reads the messages that it
// is given.
package logposition

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Position identifies an entry, or the log that ends with it.
type Position struct{ Term, Index uint64 }

// Compare orders logs as Raft's election rule does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Positioned is a message with a term and an index, such as an entry.
type Positioned interface {
	GetTerm() uint64
	GetIndex() uint64
}

// Get returns the term and the index of message, which can be a nil pointer.
func Get(message Positioned) Position { return Position{message.GetTerm(), message.GetIndex()} }

// GetLogEnd returns the entry that precedes those of an append, or the last entry of a vote request's candidate.
func GetLogEnd(message *raftpb.Message) Position {
	return Position{message.GetLogTerm(), message.GetIndex()}
}

// GetLast returns the last entry of the sender of status.
func GetLast(status *peerwire.PeerStatus) Position {
	return Position{status.LastTerm, status.LastIndex}
}
