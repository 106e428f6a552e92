package primary

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxEntryBytes = 1 << 20
	// maxDeferredBytes keeps the entry of deferred renewals small, and their wait from exhausting a gateway's credit.
	maxDeferredBytes = 32 << 10
	// maxWaitingBytes bounds the batches that wait for the commit of the previous entry.
	maxWaitingBytes = 128 << 10
	// entryBatchesField is the field number of logwire.Entry.Batches.
	entryBatchesField = 4
)

// EnqueueBatch lets deferrable batches cause at most one entry in each idleStampInterval.
func (p *Proposer) EnqueueBatch(message *peerwire.PeerMessage) {
	term := p.term
	term.admission.enqueue(message.CommandBatch, message.CommandRange)
	if !message.CommandsDeferrable || term.admission.sumQueuedBytes() > maxDeferredBytes {
		term.batchesDueAt = 0
		p.node.RecordActivity()
	}
}

// SetLoaded says whether many clients send requests, so that an entry is worth more than its latency.
func (p *Proposer) SetLoaded(isLoaded bool) { p.isLoaded = isLoaded }

// awaitsCommit reports whether the queued batches wait for the entry in flight. An entry costs every member a sync and
// two frames, so a loaded cell makes one for each round trip, and its append also announces the commit of the previous
// one. A long round trip has one entry for each heartbeat interval, and bulk data never waits.
func (p *Proposer) awaitsCommit() bool {
	term := p.term
	return p.isLoaded && term.admission.sumQueuedBytes() < maxWaitingBytes &&
		p.now < term.proposedAt+p.options.Timing.HeartbeatInterval &&
		p.node.CountUncommitted() > 0
}

// Propose is the group commit: the batches within the budget share an entry. If isWithheld, it only records the
// progress.
func (p *Proposer) Propose(isWithheld bool) {
	term := p.term
	p.updateCredit()
	term.admission.backlogs.positionByID[ownPositionID] = applyPosition{p.position.Index, p.node.CommitIndex()}
	term.admission.recordProgress(p.now, p.getFastestAppliedIndex())
	majorityIndex := p.node.GetMajorityValue(p.getAppliedIndex)
	term.pacer.recordProgress(p.now, p.node.CommitIndex(), p.position.Index, majorityIndex)
	term.expiries.recordProgress(*p.position)
	term.sizer.recordProgress(p.now, term.pacer.lastCommittedIndex, *p.position)
	if isWithheld {
		return
	}
	if p.position.HasDueWork {
		p.node.RecordActivity() // The heartbeat replies pace the slices.
	}
	areBatchesDue := p.now >= term.batchesDueAt && !p.awaitsCommit()
	for {
		selected := term.admission.selectBatches(p.now)
		isDue := areBatchesDue && selected.sumBytes() > 0 ||
			(p.isStampDue() || p.isUpgradeDue() || p.isMemberChangeDue()) && p.node.CountUncommitted() == 0
		if !isDue || !p.proposeEntry(selected) {
			break
		}
	}
	a := &term.admission
	p.node.ReportWriteBacklog(len(a.waitingCountByNonce) > 0, a.queues[classLarge].admittedBytes > 0)
}

func (p *Proposer) proposeEntry(selected selection) bool {
	term := p.term
	p.detectOutage()
	term.clock.recordSeal(p.position.SealedBy != "", p.now)
	advance := term.clock.getAdvance(p.now, p.node.CountUncommitted())
	extraBudgets := p.getExtraExpiryBudgets()
	upgradeFormat, memberChanges := p.getUpgradeFormat(), p.ListUnrecordedMemberChanges()
	term.buffer = wire.AppendMessage(entrydata.AppendPayloadHeader(term.buffer[:0]), &logwire.Entry{
		ClockAdvanceNs: int64(advance), TimeUnixUs: p.options.GetWallTime(p.now).UnixMicro(),
		ExtendLeases: term.clock.extendLeases, OutageMs: uint32(term.clock.outage.Milliseconds()),
		StateFormat: upgradeFormat, DiskPressure: p.getCellDiskPressure(), DefersDueWork: !p.isSliceAllowed(),
		MaxFileHistoryBytes: p.diskPressure.computeMaxHistoryBytes(p.node.GetMajorityValue),
		MemberChanges:       memberChanges,
		DropsHistories:      p.takeHistoryDrop(), ExtraExpiryBudgets: extraBudgets,
	})
	for class, taken := range selected {
		for _, batch := range term.admission.queues[class].batches[:taken.count] {
			term.buffer = protowire.AppendTag(term.buffer, entryBatchesField, protowire.BytesType)
			term.buffer = protowire.AppendBytes(term.buffer, batch.encoded)
		}
	}
	if !p.node.Propose(term.buffer) {
		return false
	}
	term.upgrade.proposedFormat = max(term.upgrade.proposedFormat, upgradeFormat)
	for _, change := range memberChanges {
		term.proposedMembershipVersion = change.MembershipVersion
	}
	term.proposedAt = p.now
	term.admission.recordProposal(p.now, p.node.GetProposedIndex(), selected)
	if selected.sumBytes() > 0 && term.admission.sumQueuedBytes() == 0 {
		term.batchesDueAt = p.now + idleStampInterval
	}
	if p.isSliceAllowed() {
		term.sizer.proposedBudgets = extraBudgets
		term.pacer.recordSlice(p.now, p.node.CommitIndex()+p.node.CountUncommitted())
	}
	if term.clock.extendLeases {
		p.extension = proposedExtension{term: term.number, index: p.node.GetProposedIndex(), servedAt: p.now}
	}
	term.clock.recordStamp(p.now, advance, p.position.Index)
	return true
}
