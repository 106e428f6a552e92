package replica

import (
	"math"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const checksumReportInterval = 100 * time.Millisecond

// majorityChecksum finds out which replica has diverged.
//
// Backups report a checksum to the primary, which publishes one on which a majority agrees. A
// replica that differs from it has diverged and sets its data aside. A primary that differs from a
// majority resigns, and learns the same from its successor.
type majorityChecksum struct {
	// pending is a published checksum whose index is not applied yet.
	pending    *peerwire.StateChecksum
	report     *peerwire.StateChecksum
	reportedAt time.Duration
	// resignationCount covers the resignations over the checksum since it last equaled a published one.
	resignationCount uint32
}

// agreement is the latest comparison with one backup.
type agreement struct {
	index   uint64
	differs bool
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
	own, found := c.applied.FindChecksum(report.GetIndex())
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
	if checksum, found := c.applied.FindChecksum(verifiedIndex); found {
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
	// A new primary first lets the lagging voters reach the disputed entries, because they may confirm its state.
	p.isDisputed = p.isDisputed ||
		len(f.disputeByPeer) >= 2 && c.applied.HoldsOutput() && c.now-c.applied.HeldSince() > checksumReportInterval &&
			c.position.Term == p.term && c.now-c.ElectionTimes().FirstCommit > 4*c.ReportDelay()
	if p.isDisputed && c.position.Term == p.term {
		c.checksums.resignationCount++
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
	if own, found := c.applied.FindChecksum(h.pending.Index); found && own == h.pending.Checksum {
		h.resignationCount = 0
	} else if found {
		c.ReportDataLoss(
			"the state checksum at index %d is %016x; a majority has %016x",
			h.pending.Index,
			own,
			h.pending.Checksum,
		)
	}
	h.pending = nil
}
