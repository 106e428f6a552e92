package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// hardState is raftpb.HardState as a value.
type hardState struct{ term, vote, commit uint64 }

func convertHardState(state *raftpb.HardState) hardState {
	return hardState{term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
}

func (s hardState) toProto() *raftpb.HardState {
	return &raftpb.HardState{Term: &s.term, Vote: &s.vote, Commit: &s.commit}
}

// termRun gives the term of all indexes from firstIndex up to the next run.
type termRun struct{ firstIndex, term uint64 }

// summary is everything about a log but the content of its entries. Its size grows with the number
// of terms, not of entries. The runs are copied on write, so a copy of a summary is independent.
type summary struct {
	hardState    hardState
	voteMetadata []byte
	// runs is never empty, and starts at the index before the first entry.
	runs      []termRun
	lastIndex uint64
}

// withoutEntries describes the log after a Reset.
func (s summary) withoutEntries(index, term uint64) summary {
	s.runs, s.lastIndex = []termRun{{index, term}}, index
	return s
}

func (s *summary) getFirstIndex() uint64 { return s.runs[0].firstIndex + 1 }

func (s *summary) getLastTerm() uint64 { return s.runs[len(s.runs)-1].term }

// findRun returns the position of the run that contains index, or -1 if index precedes all runs.
func (s *summary) findRun(index uint64) int {
	return sort.Search(len(s.runs), func(i int) bool { return s.runs[i].firstIndex > index }) - 1
}

func (s *summary) getTerm(index uint64) (uint64, error) {
	if index > s.lastIndex {
		return 0, raft.ErrUnavailable
	}
	position := s.findRun(index)
	if position < 0 {
		return 0, raft.ErrCompacted
	}
	return s.runs[position].term, nil
}

// checkRange returns the error of Entries for [low, high).
func (s *summary) checkRange(low, high uint64) error {
	if low < s.getFirstIndex() {
		return raft.ErrCompacted
	}
	if low > high || high > s.lastIndex+1 {
		return raft.ErrUnavailable
	}
	return nil
}

// selectAppendable returns entries without those below the first index, or an error for a gap.
func (s *summary) selectAppendable(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	for len(entries) > 0 && entries[0].GetIndex() < s.getFirstIndex() {
		entries = entries[1:]
	}
	for i, entry := range entries {
		expected := min(entries[0].GetIndex(), s.lastIndex+1) + uint64(i)
		if entry.GetIndex() != expected {
			return nil, fmt.Errorf("append to raft log: entry has index %d, expected %d", entry.GetIndex(), expected)
		}
	}
	return entries, nil
}

// addEntry makes index, which must be in [first index, lastIndex+1], the last index.
func (s *summary) addEntry(index, term uint64) {
	if index <= s.lastIndex {
		s.runs = s.runs[:s.findRun(index-1)+1]
	}
	if s.getLastTerm() != term {
		s.runs = append(slices.Clip(s.runs), termRun{index, term})
	}
	s.lastIndex = index
}

// applyAppend records an Append whose entries come from selectAppendable.
func (s *summary) applyAppend(state *raftpb.HardState, entries []*raftpb.Entry) {
	if state != nil {
		s.hardState = convertHardState(state)
	}
	for _, entry := range entries {
		s.addEntry(entry.GetIndex(), entry.GetTerm())
	}
}

// dropPrefix removes the entries up to index, which must be in [first index - 1, lastIndex].
func (s *summary) dropPrefix(index uint64) {
	s.runs = slices.Clone(s.runs[s.findRun(index):])
	s.runs[0].firstIndex = index
}
