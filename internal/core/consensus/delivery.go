package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// delivery passes committed entries to the state machine. The library offers an entry only once the local log has
// synced it, which would add this disk's slowest syncs to the latency of every request. A majority has a committed
// entry already, so the node delivers ordinary entries without that wait, and skips them when the library offers them.
// A state that survives a crash without its entries is equivalent to an installed snapshot.
type delivery struct {
	// unsynced holds the entries of the pending log writes, in the order of those writes.
	unsynced []*raftpb.Entry
	// offers are the library's MsgStorageApply messages whose entries are not all applied.
	offers []*raftpb.Message
	// completedIndex is the last entry that is synced, offered and applied. The library can still read the later ones.
	completedIndex uint64
	// snapshotIndex is that of the latest snapshot that this start has accepted.
	snapshotIndex uint64
}

func (n *Node) acceptCommittedEntries(offer *raftpb.Message) {
	n.delivery.offers = append(n.delivery.offers, offer)
	n.deliverEntries(n.skipDelivered(offer.Entries))
	n.completeOffers()
}

func (n *Node) skipDelivered(entries []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && entries[0].GetIndex() <= n.progress.deliveredIndex {
		entries = entries[1:]
	}
	return entries
}

// maybeDeliverUnsynced requires a delivered entry of the current term. That term is then durable, and no pending write
// replaces an entry. A disk that is slow throughout gets no help, so that its replica lags.
func (n *Node) maybeDeliverUnsynced() {
	progress := &n.progress
	if n.rejoin.Delivered().Term != progress.term || progress.appliedIndex < n.delivery.snapshotIndex ||
		n.IsLagging() || progress.writeLatency > slowDiskLatency || n.isDiskStalled() {
		return
	}
	entries := n.skipDelivered(n.delivery.unsynced)
	if len(entries) == 0 || entries[0].GetIndex() != progress.deliveredIndex+1 {
		return // The library has synced entries left to offer.
	}
	if end := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() > progress.commitIndex || entrydata.GetBody(entry, entrydata.KindPayload) == nil
	}); end >= 0 {
		entries = entries[:end]
	}
	n.deliverEntries(entries)
}

func (n *Node) deliverEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if n.progress.deliveredIndex == n.progress.appliedIndex {
		n.progress.applyProgressAt = n.awake
	}
	batch := &logwire.CommittedBatch{Entries: make([]logwire.CommittedEntry, len(entries))}
	for i, entry := range entries {
		if expected := n.progress.deliveredIndex + 1 + uint64(i); entry.GetIndex() != expected {
			invariant.Fail("the delivered entry has index %d, expected %d", entry.GetIndex(), expected)
		}
		committed := logwire.CommittedEntry{Index: entry.GetIndex(), Term: entry.GetTerm(), Payload: entrydata.GetPayload(entry)}
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			committed.Configuration = n.applyConfigurationChange(entry)
		} else if data := entrydata.GetBody(entry, entrydata.KindAdmission); data != nil {
			committed.Configuration = n.incarnations.ApplyRejoin(entry.GetIndex())
			n.applyRejoin(entry.GetIndex(), data)
		} else if entrydata.GetBody(entry, entrydata.KindFloor) != nil {
			committed.Configuration = n.recordColdStart(entry)
		}
		if n.stopReason != nil {
			return
		}
		batch.Entries[i] = committed
	}
	last := batch.Entries[len(batch.Entries)-1]
	n.recordDelivery(logposition.Position{Term: last.Term, Index: last.Index})
	n.effects.Apply(batch)
}

// recordDelivery records that the log up to position is committed and durable here.
func (n *Node) recordDelivery(position logposition.Position) {
	n.progress.deliveredIndex = position.Index
	n.superseded.RecordDelivery(position, n.leadership != nil)
	n.rejoin.RecordDelivery(position)
	n.maybeFinishRecovery()
	n.discardLostMembership()
	if n.leadership != nil && !n.leadership.hasCommitted && position.Term == n.progress.term {
		n.leadership.hasCommitted, n.leadership.firstCommit = true, nil
		n.leadership.times.FirstCommit = n.now
	}
}

// FinishApply reports that a batch from Effects.Apply is applied.
func (n *Node) FinishApply(batch *logwire.CommittedBatch) {
	n.progress.appliedIndex = max(n.progress.appliedIndex, batch.Entries[len(batch.Entries)-1].Index)
	n.progress.applyProgressAt = n.awake
	n.completeOffers()
}

func (n *Node) completeOffers() {
	n.delivery.offers = slices.DeleteFunc(n.delivery.offers, func(offer *raftpb.Message) bool {
		lastIndex := offer.Entries[len(offer.Entries)-1].GetIndex()
		isApplied := lastIndex <= n.progress.appliedIndex
		if isApplied {
			n.delivery.completedIndex = lastIndex
			n.raft.Step(offer.Responses[0])
		}
		return isApplied
	})
}
