package raftadapter

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// storage implements raft.Storage without any read from the disk.
type storage struct {
	Config
	// isCampaigning says that the library reads entries only to find unapplied configuration changes.
	isCampaigning bool
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: &s.Config.Term, Vote: new(s.Log.HardState().GetVote()), Commit: &s.CommitIndex}, s.Configuration, nil
}

func (s *storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if entries, err := s.Log.CachedEntries(low, high, maxBytes); err != nil || len(entries) > 0 {
		return entries, err
	}
	if !s.isCampaigning {
		return s.ReadEvictedEntries(low, high, maxBytes), nil
	}
	// An empty result would be a panic here, so entries without data stand in. One that may be a change prevents the campaign.
	if count := min(high-low, s.CountOrdinaryEntries(low)); count > 0 {
		return slices.Repeat([]*raftpb.Entry{{}}, int(count)), nil
	}
	return []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum()}}, nil
}

func (s *storage) Term(index uint64) (uint64, error) { return s.Log.Term(index) }
func (s *storage) LastIndex() (uint64, error)        { return s.Log.LastIndex(), nil }
func (s *storage) FirstIndex() (uint64, error)       { return s.Log.FirstIndex(), nil }

// Snapshot returns only an index. The receiver reads the real position and configuration from the state that it is sent.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	if index := s.GetSnapshotIndex(); index != 0 {
		return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index}}, nil
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// discardLogger discards the library's messages, since package consensus logs each transition with replica names.
type discardLogger struct{}

func (discardLogger) Debug(...any)                        {}
func (discardLogger) Debugf(string, ...any)               {}
func (discardLogger) Info(...any)                         {}
func (discardLogger) Infof(string, ...any)                {}
func (discardLogger) Warning(...any)                      {}
func (discardLogger) Warningf(string, ...any)             {}
func (discardLogger) Error(...any)                        {}
func (discardLogger) Errorf(string, ...any)               {}
func (discardLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (discardLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (discardLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (discardLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
