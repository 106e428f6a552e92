// Package primary decides what the primary adds to the log: the group commit of commands, the lease clock and its
// extensions, the pace of expirations, the disk pressure and the format upgrade. It also sets the gateways' credit.
// It proposes through a consensus.Node and reads the position of the state. It sends no message and performs no I/O.
package primary

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// Proposer belongs to one start of a voter. On a backup it records what the voter needs once it is elected: when the
// cell last served, and the latest announcements of the primary.
type Proposer struct {
	node    *consensus.Node
	options consensus.Options
	log     raftlog.MemoryView
	// position is that of the applied state. The caller keeps it current.
	position *state.Position
	now      time.Duration
	isLoaded bool

	diskPressure diskPressure
	outageDetector
	// childLoad is for the next heartbeat reply.
	childLoad logstream.Load
	// The next four fields are from the latest heartbeat.
	primaryStateFormat uint32
	primaryCreditBytes int
	primaryBudget      budget.Estimate
	primaryLeaseClock  time.Duration
	// term is nil unless this voter is the primary.
	term *termState
}

// termState is the state of this voter as the primary of one term.
type termState struct {
	number    uint64
	admission admission
	// batchesDueAt is the end of the wait of deferrable batches.
	batchesDueAt time.Duration
	buffer       []byte
	proposedAt   time.Duration

	clock    leaseClock
	pacer    slicePacer
	expiries latenessMeter
	sizer    sliceSizer
	credit   creditGranter
	upgrade  formatUpgrade
	// proposedMembershipVersion is that of the last change of a member that an entry of this term has.
	proposedMembershipVersion uint64
	loads                     loadTable
}

func newTermState(number uint64, now time.Duration, estimate budget.Estimate) *termState {
	extendLeases := defect.IsEnabled(defect.RestartLeasesAtElection)
	return &termState{
		number:    number,
		admission: newAdmission(estimate),
		pacer:     slicePacer{appliedIndexByID: map[uint64]uint64{}},
		credit:    creditGranter{sampledAt: now},
		upgrade:   formatUpgrade{supportedByName: map[string]formatReport{}},
		clock:     leaseClock{stampedAt: now, resumedAt: now, extendLeases: extendLeases},
	}
}

// New returns the Proposer of a voter that starts at now.
func New(
	node *consensus.Node,
	options consensus.Options,
	log raftlog.MemoryView,
	position *state.Position,
	now time.Duration,
) *Proposer {
	return &Proposer{
		node: node, options: options, log: log, position: position, now: now,
		outageDetector: outageDetector{startedAt: now}, primaryCreditBytes: router.MaxCreditBytes,
	}
}

// Advance sets the time.
func (p *Proposer) Advance(now time.Duration) { p.now = now }

// BeginTerm reports that the voter has become the primary.
func (p *Proposer) BeginTerm() {
	p.term = newTermState(p.node.Term(), p.now, p.primaryBudget)
	p.diskPressure.startTerm(p.now)
	p.discardReplacedExtension()
	p.detectOutage()
	p.term.clock.isStampUrgent = p.now-p.servedAt > longOutage/2
}

// EndTerm reports that the voter is no longer the primary of the term of BeginTerm. The queued batches are dropped.
func (p *Proposer) EndTerm() {
	p.diskPressure.inherited = p.getCellDiskPressure()
	p.primaryBudget = p.term.admission.budget.GetEstimate()
	p.term = nil
}

// RecordHeartbeat takes a heartbeat of the current primary.
func (p *Proposer) RecordHeartbeat(heartbeat *peerwire.Heartbeat) {
	p.diskPressure.inherited = heartbeat.DiskPressure
	p.primaryCreditBytes, p.primaryStateFormat = int(heartbeat.CreditBytes), heartbeat.StateFormat
	p.primaryBudget = budget.Estimate{
		LimitBytes: int(heartbeat.BudgetBytes), BaseLatency: time.Duration(heartbeat.BaseLatencyNs),
		BytesPerSecond: int(heartbeat.LogBytesPerSecond),
	}
	p.recordPrimaryContact(heartbeat.MatchIndex)
	p.recordPrimaryLeaseClock(time.Duration(heartbeat.LeaseClockNs))
}

// RecordHeartbeatReply takes a reply that the primary has accepted from the member called name.
func (p *Proposer) RecordHeartbeatReply(name string, raftID uint64, reply *peerwire.HeartbeatReply) {
	p.diskPressure.recordReport(raftID, reply.DiskPressure, p.node.IsLogCurrent(raftID), p.now)
	p.diskPressure.reportedHistoryBytes[raftID] = reply.MaxFileHistoryBytes
	p.term.pacer.appliedIndexByID[raftID] = reply.AppliedIndex
	p.term.admission.backlogs.positionByID[raftID] = applyPosition{reply.AppliedIndex, reply.CommitIndex}
	p.term.upgrade.supportedByName[name] = formatReport{reply.SupportedStateFormat, p.now}
	p.recordLoad(raftID, memberLoad{connectionCount: reply.ConnectionCount, gateways: logstream.Load{
		ConnectionCount: reply.GatewayConnectionCount, LateConnectionCount: reply.LateConnectionCount,
		BackloggedGatewayCount: reply.BackloggedGatewayCount, ApplyLagSumMs: reply.ApplyLagSumMs,
	}})
}

// CompleteMessage adds this package's fields to an outgoing heartbeat, heartbeat reply or status.
func (p *Proposer) CompleteMessage(message *peerwire.PeerMessage) {
	switch heartbeat, reply := message.Heartbeat, message.HeartbeatReply; {
	case heartbeat != nil:
		heartbeat.DiskPressure, heartbeat.CreditBytes = p.getCellDiskPressure(), uint32(p.GetCreditBytes())
		if p.term != nil {
			estimate := p.term.admission.budget.GetEstimate()
			heartbeat.BudgetBytes, heartbeat.BaseLatencyNs = uint32(estimate.LimitBytes), int64(estimate.BaseLatency)
			heartbeat.LogBytesPerSecond = uint64(estimate.BytesPerSecond)
		}
		heartbeat.LeaseClockNs, heartbeat.StateFormat = int64(p.GetLeaseClock()), p.position.Format
	case reply != nil:
		reply.AppliedIndex, reply.DiskPressure = p.position.Index, p.diskPressure.own
		reply.MaxFileHistoryBytes = p.diskPressure.ownHistoryBytes
		reply.CommitIndex, reply.SupportedStateFormat = p.node.CommitIndex(), state.FormatVersion
		reply.BackloggedGatewayCount = p.childLoad.BackloggedGatewayCount
		reply.GatewayConnectionCount = p.childLoad.ConnectionCount
		reply.LateConnectionCount = p.childLoad.LateConnectionCount
		reply.ApplyLagSumMs = p.childLoad.ApplyLagSumMs
	case message.Status != nil:
		p.completeStatus(message.Status)
	}
}

// GetLeaseClock returns a recent lower bound of the primary's lease clock.
func (p *Proposer) GetLeaseClock() time.Duration {
	return max(p.position.LeaseClock, p.primaryLeaseClock)
}

// GetStateFormat returns a lower bound of the format of the primary's state.
func (p *Proposer) GetStateFormat() uint32 { return max(p.position.Format, p.primaryStateFormat) }

// HasBackupBeyondCommit reports whether a backup has applied an entry above the primary's commit index.
func (p *Proposer) HasBackupBeyondCommit() bool {
	for _, appliedIndex := range p.term.pacer.appliedIndexByID {
		if appliedIndex > p.node.CommitIndex() {
			return true
		}
	}
	return false
}

// VisitTimers passes the times at which Propose is due without further input.
func (p *Proposer) VisitTimers(visit func(dueAt time.Duration)) {
	if p.term != nil && p.position.HasDueWork {
		visit(p.getNextSliceTime())
	}
	if p.term != nil && p.position.NeedsClock {
		visit(p.term.clock.stampedAt + idleStampInterval)
	}
}
