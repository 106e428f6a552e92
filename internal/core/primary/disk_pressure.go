package primary

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// diskReportLifetime is the silence after which a voter's free space no longer counts. A shorter one would
// refuse writes whenever a voter pauses while a minority is full.
const diskReportLifetime = 5 * time.Second

const maxDiskPressure = logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH

// diskPressure decides when the cell refuses requests for lack of space. Backups report their own pressure in
// heartbeat replies. The primary puts the lowest that a majority can bear into each entry, so that every replica
// refuses the same commands, and a retry of an executed command still gets its stored result.
type diskPressure struct {
	own logwire.DiskPressure
	// inherited is the cell's pressure before this replica became the primary.
	inherited logwire.DiskPressure
	// reports holds the replies, by Raft ID, to this replica since it became the primary at electedAt.
	reports   map[uint64]diskReport
	electedAt time.Duration
	// highest is at least every pressure in reports.
	highest logwire.DiskPressure
	// hasOversizedHistories applies to the next entry that this replica proposes.
	hasOversizedHistories bool
	// These are the space for the file history on this replica, and by Raft ID on the others. 0 means unknown.
	ownHistoryBytes      uint64
	reportedHistoryBytes map[uint64]uint64
}

type diskReport struct {
	pressure   logwire.DiskPressure
	receivedAt time.Duration
}

// SetDiskPressure reports the pressure of this replica's own disk.
func (p *Proposer) SetDiskPressure(pressure logwire.DiskPressure) { p.diskPressure.own = pressure }

// SetMaxFileHistoryBytes reports the space that this replica's disk has for the file history. sizeBytes is at least 1.
func (p *Proposer) SetMaxFileHistoryBytes(sizeBytes uint64) {
	p.diskPressure.ownHistoryBytes = sizeBytes
}

// ReportOversizedHistories reports that this replica's disk would lack space even without any file. If the replica is
// the primary and the cell refuses writes, the next entry drops the histories.
func (p *Proposer) ReportOversizedHistories() { p.diskPressure.hasOversizedHistories = true }

func (p *Proposer) takeHistoryDrop() bool {
	isDue := p.diskPressure.hasOversizedHistories && p.getCellDiskPressure() != logwire.DiskPressure_DISK_PRESSURE_NONE
	p.diskPressure.hasOversizedHistories = false
	return isDue
}

func (d *diskPressure) startTerm(now time.Duration) {
	d.hasOversizedHistories, d.reportedHistoryBytes = false, map[uint64]uint64{}
	d.reports, d.electedAt, d.highest = map[uint64]diskReport{}, now, d.inherited
}

// recordReport ignores the free space of a backup whose log is not current: commits cannot use it.
func (d *diskPressure) recordReport(
	raftID uint64,
	pressure logwire.DiskPressure,
	isLogCurrent bool,
	now time.Duration,
) {
	if isLogCurrent || pressure != logwire.DiskPressure_DISK_PRESSURE_NONE {
		d.reports[raftID], d.highest = diskReport{pressure, now}, max(d.highest, pressure)
	}
}

func (p *Proposer) getCellDiskPressure() logwire.DiskPressure {
	if p.term == nil {
		return p.diskPressure.inherited
	}
	return p.diskPressure.computeForMajority(p.now, p.node.GetMajorityValue)
}

func (d *diskPressure) computeForMajority(
	now time.Duration,
	getMajorityValue func(func(raftID uint64, isSelf bool) uint64) uint64,
) logwire.DiskPressure {
	if max(d.own, d.highest) == logwire.DiskPressure_DISK_PRESSURE_NONE {
		return logwire.DiskPressure_DISK_PRESSURE_NONE
	}
	var highestAnswering logwire.DiskPressure
	margin := getMajorityValue(func(raftID uint64, isSelf bool) uint64 {
		report, hasReported := d.reports[raftID]
		if isSelf {
			report = diskReport{d.own, now}
		} else if !hasReported {
			report = diskReport{d.inherited, d.electedAt}
		}
		if now-report.receivedAt > diskReportLifetime {
			return 0
		}
		highestAnswering = max(highestAnswering, report.pressure)
		return uint64(maxDiskPressure - min(report.pressure, maxDiskPressure))
	})
	// Silence alone refuses nothing.
	return min(maxDiskPressure-logwire.DiskPressure(margin), highestAnswering)
}

// computeMaxHistoryBytes returns logwire.Entry.MaxFileHistoryBytes. An eviction is final, so neither a minority nor
// silence causes one.
func (d *diskPressure) computeMaxHistoryBytes(
	getMajorityValue func(func(raftID uint64, isSelf bool) uint64) uint64,
) uint64 {
	// Subtracting 1 makes an unknown space the largest.
	return 1 + getMajorityValue(func(raftID uint64, isSelf bool) uint64 {
		if isSelf {
			return d.ownHistoryBytes - 1
		}
		return d.reportedHistoryBytes[raftID] - 1
	})
}

// AddDiskCondition adds a condition to status while the cell refuses requests for lack of space.
func (p *Proposer) AddDiskCondition(status *wire.ReplicaStatus) {
	refused := "file writes"
	switch p.getCellDiskPressure() {
	case logwire.DiskPressure_DISK_PRESSURE_NONE:
		return
	case logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES:
	case logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES:
		refused = "file writes and acquires"
	case logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH:
		refused = "file writes, acquires and other requests that need space"
	}
	status.AddCellCondition(
		wire.ConditionSeverity_REFUSING,
		"disks_full",
		"%s are refused, because no majority of the replicas has disk space; delete files, or free or add space",
		refused,
	)
}
