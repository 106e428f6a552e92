package recovery

import (
	"encoding/binary"
	"fmt"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// SupersededIncarnation says that RaftID was not verified when the replica voted in Term. It is unused if Term is 0.
// Its message is peerwire.Fence.
type SupersededIncarnation struct {
	RaftID, Term uint64
	// Position is that of the last incarnation of RaftID that is superseded.
	Position logposition.Position
}

// SupersededIncarnations are kept until the replica has the entries of their elections. Their little-endian words are
// the vote metadata of the log.
type SupersededIncarnations [16]SupersededIncarnation

// SupersededTable stands in for the incarnations of an election on a voter that has not received its entries yet.
//
// A candidate that hears from every voter sends a record for each unverified one with its requests, and each voter
// keeps them. A record covers the incarnations of other starts in the candidate's log. No later start of that disk
// inherits those, so their verified vote is from a superseded process. The first entries can then commit without
// voters that need a snapshot.
type SupersededTable struct {
	// stored are the records of the log once its pending writes have finished.
	records, stored SupersededIncarnations
	// term is that of the latest record, or 0 if there is none.
	term uint64
	// announcedCommit is the highest commit index that the primary of term has sent. endIndex is its value at the first
	// delivery in term. It covers the entries of the election, which commit together but can arrive in several appends.
	announcedCommit, endIndex uint64
}

// DecodeSupersededTable returns the table in the vote metadata of a log, which can be empty.
func DecodeSupersededTable(metadata []byte) (SupersededTable, error) {
	var t SupersededTable
	if len(metadata) > 0 {
		if _, err := binary.Decode(metadata, binary.LittleEndian, &t.stored); err != nil {
			return t, fmt.Errorf("decode the superseded incarnations in %d bytes of vote metadata: %w",
				len(metadata), err)
		}
	}
	t.setRecords(t.stored)
	return t, nil
}

func (t *SupersededTable) setRecords(records SupersededIncarnations) {
	*t = SupersededTable{records: records, stored: t.stored}
	for _, record := range records {
		t.term = max(t.term, record.Term)
	}
}

// Records returns the current records.
func (t *SupersededTable) Records() SupersededIncarnations { return t.records }

// TakeChangedMetadata returns the vote metadata for the next log write, or nil if the log has the current records.
func (t *SupersededTable) TakeChangedMetadata() []byte {
	if t.records == t.stored {
		return nil
	}
	t.stored = t.records
	metadata, _ := binary.Append(nil, binary.LittleEndian, &t.stored) // The type has a fixed size.
	return metadata
}

// RecordVote extends the record of each Raft ID that the candidate of term has requested, or else replaces the
// earliest record.
func (t *SupersededTable) RecordVote(requested []*peerwire.Fence, term uint64) {
	for _, added := range requested {
		records, index, raftID, position := t.records, 0, added.RaftId, logposition.Get(added.GetSuperseded())
		for i, record := range records {
			if records[index].RaftID != raftID && (record.RaftID == raftID || record.Term < records[index].Term) {
				index = i
			}
		}
		if previous := records[index]; previous.RaftID == raftID && previous.Position.Compare(position) > 0 {
			position = previous.Position
		}
		records[index] = SupersededIncarnation{RaftID: raftID, Term: term, Position: position}
		t.setRecords(records)
	}
}

// ListMessages returns peerwire.RaftMessage.Fences for a vote.
func (t *SupersededTable) ListMessages() (messages []*peerwire.Fence) {
	for _, record := range t.records {
		if record.Term != 0 {
			position := &peerwire.LogPosition{Term: record.Position.Term, Index: record.Position.Index}
			messages = append(messages, &peerwire.Fence{RaftId: record.RaftID, Superseded: position})
		}
	}
	return messages
}

// RecordAnnouncedCommit is called with the commit index in each heartbeat and append.
func (t *SupersededTable) RecordAnnouncedCommit(primaryTerm, commitIndex uint64) {
	if primaryTerm == t.term {
		t.announcedCommit = max(t.announcedCommit, commitIndex)
	}
}

// RecordDelivery removes the records once the log up to delivered holds the entries of their elections.
func (t *SupersededTable) RecordDelivery(delivered logposition.Position, isPrimary bool) {
	if t.term == 0 || delivered.Term < t.term {
		return
	}
	if t.endIndex == 0 {
		t.endIndex = t.announcedCommit
	}
	if isPrimary || delivered.Term > t.term || t.endIndex != 0 && delivered.Index >= t.endIndex {
		t.setRecords(SupersededIncarnations{})
	}
}
