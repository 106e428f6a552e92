// Package replica is a voter. It joins the packages consensus, primary and apply, and adds read indexes, the comparison
// of checksums, the repair of damage, and recovery from what the disk holds. Core performs no
// I/O and reads no clock; the functions in disk.go and replay.go do blocking I/O through interfaces.
// The server and the simulator drive the same code.
package replica

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/primary"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Effects receives the I/O that a Core requests. No method may block or call back into the Core.
// Persist is served by the function Persist, and Apply by apply.Batches.
type Effects interface {
	consensus.Effects
	// SetView is for the replica's router.
	SetView(view router.View)
	// Publish lets clients see the state up to publication.Position: its events, its results, and every read
	// that observed no later index.
	Publish(publication apply.Publication)
	// RequestScrub starts a state.Machine.Scrub, and calls Core.PassScrub(number) if it finds no damage.
	RequestScrub(number uint64)
	// SaveIdentity starts a Disk.SaveIdentity. The last call takes effect.
	SaveIdentity(identity []byte)
}

// Options are the settings of one replica.
type Options struct {
	consensus.Options
	Continuity    continuity.Store
	Confirmations Confirmations
}

// Core is one start of a voter. It is driven like the consensus.Node that it embeds.
type Core struct {
	*consensus.Node
	options Options
	effects Effects
	now     time.Duration

	proposer *primary.Proposer
	applied  apply.Tracker
	// position points into applied.
	position     *state.Position
	checksums    majorityChecksum
	confirmation confirmation
	damage       damageControl
	incoming     incomingSnapshot
	view         router.View
	reads        []pendingRead

	// identity is the one that this start loaded. savedDisputeByPeer holds the disputes of the latest one.
	identity           *peerwire.Identity
	savedDisputeByPeer map[string]dispute

	log                   *RecordedLog
	isRecordComplete      bool
	recordedCounterOffset uint64
	// isDiskCopied reads the mark that the log writer clears once the recovery is durable.
	isDiskCopied func() bool

	// primary is nil unless this replica is the primary.
	primary *primaryState
}

// primaryState holds what this replica checks and awaits as the primary of one term.
type primaryState struct {
	term       uint64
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

// Proposer returns the part that takes the reports on load and on disk space.
func (c *Core) Proposer() *primary.Proposer { return c.proposer }

// FindChecksum returns the state checksum after one of the latest applied entries.
func (c *Core) FindChecksum(index uint64) (checksum uint64, found bool) {
	return c.applied.FindChecksum(index)
}

// Advance sets the time.
func (c *Core) Advance(now time.Duration) {
	c.now = now
	c.Node.Advance(now)
	c.SetStateFormat(c.position.Format)
	c.proposer.Advance(now)
}

// Step processes a message that router.Accepts rejects. The sender can be this replica's own router.
func (c *Core) Step(peer string, message *peerwire.PeerMessage) {
	if message.CommandBatch == nil && message.ReadIndexRequest == nil && message.ChecksumReport == nil {
		wasAdmissionCommitted := c.IsAdmissionCommitted()
		c.Node.Step(peer, message)
		if !wasAdmissionCommitted && c.IsAdmissionCommitted() {
			c.proposer.RecordAdmission(message.Status)
		}
	}
	c.updateRole()
	if message.CellId != c.CellID() {
		return
	}
	switch {
	case message.ChecksumReport != nil:
		c.receiveChecksumReport(peer, message.ChecksumReport)
	case message.Status != nil:
		c.maybeEndDispute(peer, message.Status)
		c.proposer.RecordReportedOutage(message.Status)
		c.proposer.RecordSubscriberFormat(peer, message.Status)
	case message.Heartbeat != nil && c.Primary() == peer:
		c.proposer.RecordHeartbeat(message.Heartbeat)
		c.verifyChecksum(message.Heartbeat.Verified)
		c.followDamageDecision(message.Heartbeat)
		c.incoming.recordHeartbeat(message, c.now)
	case message.ReadIndexRequest != nil:
		c.enqueueRead(peer, message.ReadIndexRequest)
	case c.primary == nil: // The gateway resends when it learns of the next primary.
	case message.CommandBatch != nil:
		c.proposer.EnqueueBatch(message)
	case message.HeartbeatReply != nil && c.AcceptsHeartbeatReply(message):
		c.proposer.RecordHeartbeatReply(peer, message.FromId, message.HeartbeatReply)
		c.compareChecksum(message.FromId, message.HeartbeatReply.Applied)
		c.recordBackupDamage(message.FromId, message.HeartbeatReply)
	}
}

// FinishApply reports the result of apply.Batches.
func (c *Core) FinishApply(batches []*logwire.CommittedBatch, output *state.Output) {
	for _, batch := range batches {
		c.Node.FinishApply(batch)
	}
	c.updateRole()
	c.proposer.RecordService(output.StampTerm)
	c.applied.Record(output, c.now)
	c.confirmation.pendingReports = slices.DeleteFunc(c.confirmation.pendingReports, c.compareReport)
	c.verifyChecksum(nil)
}

// ResetState reports that a snapshot has replaced the state.
func (c *Core) ResetState(position state.Position) {
	c.applied.Reset(position, c.now)
	c.position, c.checksums = c.applied.Position(), majorityChecksum{}
	c.confirmation = confirmation{requestedIndexByPeer: map[string]uint64{}, disputeByPeer: map[string]dispute{}}
}

// Flush runs due timers and emits all pending effects.
func (c *Core) Flush() {
	c.exchangeChecksums()
	c.maybeSaveDisputes()
	c.maybeResignOverChecksum()
	c.reportStateFaults()
	c.maybeTransferOverDamage()
	c.updateRole()
	if c.isServingPrimary() {
		// Proposing before the node is drained lets the next entry carry the new commit index.
		c.proposer.Propose(c.withholdsProposals() || c.hasUnwitnessedDamage(kv.ErrInconsistent))
		c.continueAdministration()
	}
	c.Node.Flush()
	c.proposer.MaybeRestartContactProbe()
	c.maybeRecordCounterOffset()
	c.maybeCompleteRecord()
	c.maybeRevokeRecord()
	c.updateRole()
	if c.isServingPrimary() {
		c.proposer.RecordCommits()
		c.primary.isSoleSource = c.isSoleSource()
	}
	c.answerReads()
	c.updateView()
}

// NextWakeup returns the time at which Flush is due without further input.
func (c *Core) NextWakeup() time.Duration {
	wakeup := c.Node.NextWakeup()
	addTimer := func(dueAt time.Duration) {
		if dueAt > c.now { // Otherwise the work waits for an input.
			wakeup = min(wakeup, dueAt)
		}
	}
	if c.applied.ConfirmedIndex() < c.position.Index {
		addTimer(c.getNextRequestTime())
	}
	c.proposer.VisitTimers(addTimer)
	return wakeup
}

func (c *Core) isServingPrimary() bool { return c.primary != nil && !c.primary.isDisputed }

// updateRole keeps c.primary in step with the node's role and term.
func (c *Core) updateRole() {
	isPrimary := c.IsPrimary() && c.StopReason() == nil
	if c.primary != nil && (!isPrimary || c.primary.term != c.Term()) {
		c.abandonAdministration()
		c.proposer.EndTerm()
		c.primary = nil
	}
	if isPrimary && c.primary == nil {
		c.primary = &primaryState{
			term:             c.Term(),
			agreements:       map[uint64]agreement{},
			scrubByDamagedID: map[uint64]uint64{},
		}
		c.proposer.BeginTerm()
	}
}

// Status returns the replica's status.
func (c *Core) Status() *wire.ReplicaStatus {
	status := c.Node.Status()
	status.AppliedIndex, status.Revision = c.position.Index, c.position.Revision
	status.StateChecksum = c.position.Checksum
	if status.Problem == "" && c.view.Lagging && (c.IsLagging() || !c.avoidsOwnState()) {
		status.Problem = "the replica's state lags behind the primary's"
	}
	if status.Problem == "" && !c.isRecordComplete {
		// A replica can win an election as soon as its log has caught up, and a primary's view never lags.
		status.Problem = "the replica is applying the log from before its start"
	}
	if status.Problem == "" && c.isDiskCopied() {
		status.Problem = "the replica has caught up, and is clearing the mark of its copied data directory"
	}
	c.proposer.AddDiskCondition(status)
	c.addDamageCondition(status)
	c.addDisputeCondition(status)
	c.proposer.AddUpgradeCondition(status)
	status.Ready = status.Problem == ""
	if c.IsPrimary() {
		times := c.ElectionTimes()
		convert := func(reading time.Duration) int64 {
			if reading == 0 {
				return 0
			}
			return c.options.GetWallTime(reading).UnixNano()
		}
		status.Election = &wire.ElectionTiming{
			LastHeartbeatUnixNs: convert(times.LastHeartbeat),
			SuspectedUnixNs:     convert(times.Suspected),
			LeaseEndedUnixNs: convert(
				times.LeaseEnded,
			),
			ElectedUnixNs:     convert(times.Elected),
			FirstCommitUnixNs: convert(times.FirstCommit),
		}
	}
	return status
}

// nodeEffects adds the state machine's fields to the node's statuses, heartbeats and heartbeat replies.
type nodeEffects struct {
	Effects
	core *Core
}

func (e nodeEffects) Send(peer string, message *peerwire.PeerMessage) {
	c := e.core
	c.proposer.CompleteMessage(message)
	if heartbeat := message.Heartbeat; heartbeat != nil && c.primary != nil {
		heartbeat.Verified, heartbeat.SoleSource = c.primary.verified, c.primary.isSoleSource
		heartbeat.ConfirmedIndex = c.applied.ConfirmedIndex()
		heartbeat.Damaged, heartbeat.PermitsDiscard = c.damage.lacksIntactPrimary, c.permitsDiscard(heartbeat.To)
	} else if reply := message.HeartbeatReply; reply != nil {
		reply.Applied, reply.Damaged = c.reportChecksum(), c.damage.cause != nil
	}
	e.Effects.Send(peer, message)
}
