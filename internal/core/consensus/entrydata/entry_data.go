// Package entrydata encodes and decodes the data of normal log entries. It has no state.
package entrydata

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Kind is the first byte of a normal entry's data. A new primary's first entry has no data.
type Kind byte

const (
	// KindPayload precedes a logwire.Entry.
	KindPayload Kind = 1
	// KindAdmission precedes a peerwire.Admission.
	KindAdmission Kind = 2
	// KindFloor is the payload that follows the first entry of a cold start without a verified majority.
	KindFloor Kind = 3
)

// AppendPayloadHeader starts the data of an entry for consensus.Node.Propose.
func AppendPayloadHeader(buffer []byte) []byte { return append(buffer, byte(KindPayload)) }

// GetPayload returns logwire.CommittedEntry.Payload for entry.
func GetPayload(entry *raftpb.Entry) []byte {
	if payload := GetBody(entry, KindPayload); payload != nil {
		return payload
	}
	return GetBody(entry, KindFloor)
}

// EncodeFloor returns the data of the KindFloor entry of a cold start at wallTime.
func EncodeFloor(wallTime time.Time) []byte {
	entry := &logwire.Entry{ColdStartFloor: uint64(max(wallTime.UnixMicro(), 1))}
	return wire.AppendMessage([]byte{byte(KindFloor)}, entry)
}

// EncodeAdmission returns the data of a KindAdmission entry.
func EncodeAdmission(entry *peerwire.Admission) []byte {
	return wire.AppendMessage([]byte{byte(KindAdmission)}, entry)
}

// GetBody returns the data of entry after its first byte, or nil if entry is not of kind.
func GetBody(entry *raftpb.Entry, kind Kind) []byte {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 || Kind(entry.Data[0]) != kind {
		return nil
	}
	return entry.Data[1:]
}

// DecodeIncarnation returns the admission in entry, with its position, if it begins an incarnation. Otherwise it
// returns nil.
func DecodeIncarnation(entry *raftpb.Entry) *peerwire.Admission {
	data := GetBody(entry, KindAdmission)
	if data == nil {
		return nil
	}
	decoded := &peerwire.Admission{}
	err := decoded.UnmarshalVT(data)
	if err != nil || decoded.RaftId == 0 {
		return nil
	}
	decoded.Position = &peerwire.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	return decoded
}
