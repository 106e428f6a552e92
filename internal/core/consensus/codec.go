package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The first byte of a normal entry's data gives its kind. A new primary's first entry has no data.
const (
	entryKindPayload   byte = 1
	entryKindAdmission byte = 2
	// entryKindFloor is the payload that follows the first entry of a cold start without a verified majority.
	entryKindFloor byte = 3
)

// AppendPayloadHeader starts the data of an entry for Node.Propose.
func AppendPayloadHeader(buffer []byte) []byte { return append(buffer, entryKindPayload) }

// GetPayload returns logwire.CommittedEntry.Payload for entry.
func GetPayload(entry *raftpb.Entry) []byte {
	if payload := getEntryData(entry, entryKindPayload); payload != nil {
		return payload
	}
	return getEntryData(entry, entryKindFloor)
}

func encodeFloorEntry(wallTime time.Time) []byte {
	return wire.AppendMessage([]byte{entryKindFloor}, &logwire.Entry{ColdStartFloor: uint64(max(wallTime.UnixMicro(), 1))})
}

func encodeAdmission(entry *peerwire.Admission) []byte {
	return wire.AppendMessage([]byte{entryKindAdmission}, entry)
}

func getEntryData(entry *raftpb.Entry, kind byte) []byte {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 || entry.Data[0] != kind {
		return nil
	}
	return entry.Data[1:]
}
