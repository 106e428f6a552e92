package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage presents the node's log to the library.
type raftStorage struct{ node *Node }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	progress := s.node.progress
	hardState := &raftpb.HardState{Term: &progress.term, Vote: new(s.node.log.HardState().GetVote()), Commit: &progress.commitIndex}
	return hardState, s.node.configuration.raft, nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.node.getEntries(low, high, maxBytes)
}

func (s raftStorage) Term(index uint64) (uint64, error) { return s.node.log.Term(index) }

func (s raftStorage) LastIndex() (uint64, error) { return s.node.log.LastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.node.log.FirstIndex(), nil }

// Snapshot returns only a lower bound of the index. The receiver reads the real position and
// configuration from the state that it is sent.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	progress := s.node.progress
	if progress.appliedIndex < s.node.configuration.index {
		// The stored configuration may not name the receiver yet.
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &progress.appliedIndex}}, nil
}

// raftLogger discards the library's messages, since Node logs each transition with replica names.
type raftLogger struct{}

func (raftLogger) Debug(...any)                        {}
func (raftLogger) Debugf(string, ...any)               {}
func (raftLogger) Info(...any)                         {}
func (raftLogger) Infof(string, ...any)                {}
func (raftLogger) Warning(...any)                      {}
func (raftLogger) Warningf(string, ...any)             {}
func (raftLogger) Error(...any)                        {}
func (raftLogger) Errorf(string, ...any)               {}
func (raftLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (raftLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (raftLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
