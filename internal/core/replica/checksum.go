package replica

import (
	"math"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	checksumHistoryLength  = 4096
	checksumReportInterval = 100 * time.Millisecond
)

// checksumHistory holds the state checksums after the latest entries. Each covers all effects up to
// its index, so two replicas that agree at one index agree at all earlier ones.
//
// Backups report a checksum to the primary, which publishes one on which a majority agrees. A
// replica that differs from it has diverged and sets its data aside. A primary that differs from a
// majority resigns, and learns the same from its successor.
type checksumHistory struct {
	slots [checksumHistoryLength]struct{ index, checksum uint64 }
	// pending is a published checksum whose index is not applied yet.
	pending    *peerwire.StateChecksum
	report     *peerwire.StateChecksum
	reportedAt time.Duration
}

// agreement is the latest comparison with one backup.
type agreement struct {
	index   uint64
	differs bool
}

// record stores the checksums of the entries that end at lastIndex.
func (h *checksumHistory) record(lastIndex uint64, checksums []uint64) {
	for i, checksum := range checksums {
		index := lastIndex - uint64(len(checksums)-1-i)
		slot := &h.slots[index%checksumHistoryLength]
		slot.index, slot.checksum = index, checksum
	}
}

func (h *checksumHistory) find(index uint64) (checksum uint64, found bool) {
	slot := h.slots[index%checksumHistoryLength]
	return slot.checksum, index != 0 && slot.index == index
}

// reportChecksum returns the checksum of one interval ago, which the primary has most likely
// applied too, or nil if no report is due.
func (c *Core) reportChecksum() *peerwire.StateChecksum {
	h := &c.checksums
	if c.now-h.reportedAt < checksumReportInterval {
		return nil
	}
	report := h.report
	h.report, h.reportedAt = &peerwire.StateChecksum{Index: c.position.Index, Checksum: c.position.Checksum}, c.now
	return report
}

func (c *Core) compareChecksum(raftID uint64, report *peerwire.StateChecksum) {
	own, found := c.checksums.find(report.GetIndex())
	if !found {
		return
	}
	p := c.primary
	p.agreements[raftID] = agreement{report.Index, own != report.Checksum}
	verifiedIndex := c.GetMajorityValue(func(voterID uint64, isSelf bool) uint64 {
		if isSelf {
			return math.MaxUint64
		}
		if latest := p.agreements[voterID]; !latest.differs {
			return latest.index
		}
		return 0
	})
	if checksum, found := c.checksums.find(verifiedIndex); found {
		p.verified = &peerwire.StateChecksum{Index: verifiedIndex, Checksum: checksum}
	}
	disputedIndex := c.GetMajorityValue(func(voterID uint64, _ bool) uint64 {
		if latest := p.agreements[voterID]; latest.differs {
			return latest.index
		}
		return 0
	})
	p.isDisputed = p.isDisputed || disputedIndex != 0
}

// maybeResignOverChecksum only resigns: the others may also differ from each other, so there is no
// proof that the fault is here. It first lets a majority copy the log, because a cold start would
// otherwise elect this replica again.
func (c *Core) maybeResignOverChecksum() {
	p, f := c.primary, &c.confirmation
	if p == nil {
		return
	}
	// Two voters are no majority of five, but they can confirm each other, and so the snapshots for the rest.
	p.isDisputed = p.isDisputed || len(f.disputeByPeer) >= 2 && len(f.held) > 0 && c.now-f.held[0].heldAt > checksumReportInterval
	if p.isDisputed && c.position.Term == p.term {
		c.Resign("other voters have another state checksum")
	}
}

func (c *Core) verifyChecksum(published *peerwire.StateChecksum) {
	h := &c.checksums
	if h.pending == nil {
		h.pending = published
	}
	if h.pending == nil || h.pending.Index > c.position.Index {
		return
	}
	if own, found := h.find(h.pending.Index); found && own != h.pending.Checksum {
		c.ReportDataLoss("the state checksum at index %d is %016x; a majority has %016x", h.pending.Index, own, h.pending.Checksum)
	}
	h.pending = nil
}
