package raftadapter

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// EncodeMessage returns an envelope that shares the entries' data with message.
func EncodeMessage(message *raftpb.Message) *peerwire.PeerMessage {
	encoded := &peerwire.RaftMessage{
		Type: int32(message.GetType()), To: message.GetTo(), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		Entries: make([]*peerwire.RaftEntry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		encoded.Entries[i] = &peerwire.RaftEntry{
			Type: int32(entry.GetType()), Term: entry.GetTerm(), Index: entry.GetIndex(), Data: entry.Data,
		}
	}
	return &peerwire.PeerMessage{Raft: encoded}
}

// DecodeMessage returns a message that shares memory with envelope.
func DecodeMessage(envelope *peerwire.PeerMessage) *raftpb.Message {
	encoded := envelope.Raft
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&encoded.Type), From: &envelope.FromId, To: &encoded.To, Term: &encoded.Term,
		LogTerm: &encoded.LogTerm, Index: &encoded.Index, Commit: &encoded.Commit,
		Reject: &encoded.Reject, RejectHint: &encoded.RejectHint, Context: encoded.Context,
		Entries: make([]*raftpb.Entry, len(encoded.Entries)),
	}
	for i, entry := range encoded.Entries {
		message.Entries[i] = &raftpb.Entry{
			Type: (*raftpb.EntryType)(&entry.Type), Term: &entry.Term, Index: &entry.Index, Data: entry.Data,
		}
	}
	return message
}
