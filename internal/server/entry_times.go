package server

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/server/latency"
)

// logStep is a method of latency.EntryLog.
type logStep func(log *latency.EntryLog, firstIndex, lastIndex uint64, now time.Duration)

// recordLogStep records step for the entries of messages.
func (s *server) recordLogStep(messages []*raftpb.Message, step logStep) {
	now := s.config.Environment.ReadClock()
	for _, message := range messages {
		if entries := message.Entries; len(entries) > 0 {
			step(&s.entries, entries[0].GetIndex(), entries[len(entries)-1].GetIndex(), now)
		}
	}
}

func (s *server) recordCommits(batches []*logwire.CommittedBatch) {
	now := s.config.Environment.ReadClock()
	for _, batch := range batches {
		if entries := batch.Entries; len(entries) > 0 {
			s.entries.RecordCommit(entries[0].Index, entries[len(entries)-1].Index, now)
		}
	}
}
