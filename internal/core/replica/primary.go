package replica

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	maxEntryBytes = 1 << 20
	// maxDeferredBytes keeps the entry of deferred renewals small, and their wait from exhausting a gateway's credit.
	maxDeferredBytes = 32 << 10
	// maxWaitingBytes bounds the batches that wait for the commit of the previous entry.
	maxWaitingBytes = 128 << 10
	// Credit bounds the queue while entries commit. maxQueuedBytes is for a sole voter with a stalled disk, which cannot resign.
	maxQueuedBytes = 64 << 20
	// entryBatchesField is the field number of logwire.Entry.Batches.
	entryBatchesField = 4
)

// primary is the state of this replica as the primary of one term.
type primary struct {
	term uint64
	// batches are encoded command batches that wait for the next entry, until batchesDueAt at the latest.
	batches      [][]byte
	batchesDueAt time.Duration
	queuedBytes  int
	buffer       []byte
	proposedAt   time.Duration

	clock      leaseClock
	pacer      slicePacer
	credit     creditGranter
	upgrade    formatUpgrade
	operations []*operation
	// agreements and verified belong to the checksum comparison.
	agreements map[uint64]agreement
	verified   *peerwire.StateChecksum
	// isDisputed says that a majority has another checksum. The primary then serves no request.
	isDisputed   bool
	isSoleSource bool
	// scrubByDamagedID holds, for each damaged backup, the number of the primary's scrub that its repair waits for.
	scrubByDamagedID map[uint64]uint64
	// discardingID is the backup that may set its data aside after discardRound, or 0.
	discardingID uint64
	discardRound consensus.RoundID
}

func newPrimary(term uint64, now time.Duration) *primary {
	return &primary{
		term: term, agreements: map[uint64]agreement{}, scrubByDamagedID: map[uint64]uint64{},
		pacer: slicePacer{appliedIndexByID: map[uint64]uint64{}}, credit: creditGranter{sampledAt: now},
		upgrade: formatUpgrade{supportedByName: map[string]formatReport{}},
		clock:   leaseClock{stampedAt: now, resumedAt: now, extendLeases: defect.IsEnabled(defect.RestartLeasesAtElection)},
	}
}

// enqueueBatch lets deferrable batches cause at most one entry in each idleStampInterval.
func (c *Core) enqueueBatch(batch []byte, isDeferrable bool) {
	p := c.primary
	if p.queuedBytes < maxQueuedBytes {
		p.batches = append(p.batches, batch)
		p.queuedBytes += len(batch)
	}
	if !isDeferrable || p.queuedBytes > maxDeferredBytes {
		p.batchesDueAt = 0
		c.RecordActivity()
	}
}

// SetLoaded says whether many clients send requests, so that an entry is worth more than its latency.
func (c *Core) SetLoaded(isLoaded bool) { c.isLoaded = isLoaded }

// awaitsCommit reports whether the queued batches wait for the entry in flight. An entry costs every member a sync and
// two frames, so a loaded cell makes one for each round trip, and its append also announces the commit of the previous one.
// A long round trip has one entry for each heartbeat interval, and bulk data never waits.
func (c *Core) awaitsCommit() bool {
	p := c.primary
	return c.isLoaded && p.queuedBytes < maxWaitingBytes && c.now < p.proposedAt+c.options.Timing.HeartbeatInterval &&
		c.CountUncommitted() > 0
}

// proposeEntries is the group commit: all queued batches go into one entry.
func (c *Core) proposeEntries() {
	p := c.primary
	p.pacer.recordProgress(c.now, c.CommitIndex(), c.position.Index, c.GetMajorityValue(c.getAppliedIndex), c.getSlowestAppliedIndex())
	if c.withholdsProposals() || c.hasUnwitnessedDamage(kv.ErrInconsistent) {
		return
	}
	if c.position.HasDueWork {
		c.RecordActivity() // The heartbeat replies pace the slices.
	}
	areBatchesDue := c.now >= p.batchesDueAt && !c.awaitsCommit()
	for len(p.batches) > 0 && areBatchesDue || (c.isStampDue() || c.isUpgradeDue()) && c.CountUncommitted() == 0 {
		if !c.proposeEntry() {
			return
		}
	}
}

func (c *Core) proposeEntry() bool {
	p := c.primary
	c.detectOutage()
	advance := p.clock.getAdvance(c.now, c.CountUncommitted())
	upgradeFormat := c.getUpgradeFormat()
	p.buffer = wire.AppendMessage(consensus.AppendPayloadHeader(p.buffer[:0]), &logwire.Entry{
		ClockAdvanceNs: int64(advance), TimeUnixUs: c.options.GetWallTime(c.now).UnixMicro(),
		ExtendLeases: p.clock.extendLeases, OutageMs: uint32(p.clock.outage.Milliseconds()),
		StateFormat: upgradeFormat, DiskPressure: c.getCellDiskPressure(), DefersDueWork: !c.isSliceAllowed(),
		DropsHistories: c.takeHistoryDrop(),
	})
	batchCount, batchBytes := 0, 0
	for ; batchCount < len(p.batches) && batchBytes < maxEntryBytes; batchCount++ {
		batch := p.batches[batchCount]
		p.buffer = protowire.AppendBytes(protowire.AppendTag(p.buffer, entryBatchesField, protowire.BytesType), batch)
		batchBytes += len(batch)
	}
	if !c.Propose(p.buffer) {
		return false
	}
	p.upgrade.proposedFormat = max(p.upgrade.proposedFormat, upgradeFormat)
	p.proposedAt = c.now
	p.batches = slices.Delete(p.batches, 0, batchCount)
	if p.queuedBytes -= batchBytes; batchCount > 0 && len(p.batches) == 0 {
		p.batchesDueAt = c.now + idleStampInterval
	}
	if c.isSliceAllowed() {
		p.pacer.recordSlice(c.now, c.CommitIndex()+c.CountUncommitted())
	}
	if p.clock.extendLeases {
		c.extension = proposedExtension{term: p.term, index: c.GetProposedIndex(), servedAt: c.now}
	}
	p.clock.recordStamp(c.now, advance, c.position.Index)
	return true
}
