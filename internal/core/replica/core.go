// Package replica joins consensus and the state machine into one replica: group commit, the lease
// clock, read indexes, checksum comparison, and recovery from what the disk holds. Core performs no
// I/O and reads no clock; the functions in disk.go and replay.go do blocking I/O through interfaces.
// The server and the simulator drive the same code.
package replica

import (
	"time"

	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

// Effects receives the I/O that a Core requests. No method may block or call back into the Core.
// Persist is served by the function Persist, and Apply by ApplyBatches.
type Effects interface {
	consensus.Effects
	// SetView is for the replica's router.
	SetView(view router.View)
	// Publish lets clients see the state up to publication.Position: its events, its results, and every read
	// that observed no later index.
	Publish(publication Publication)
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

// Core is one start of a replica. It is driven like the consensus.Node that it embeds.
type Core struct {
	*consensus.Node
	options  Options
	effects  Effects
	now      time.Duration
	isLoaded bool

	position     state.Position
	checksums    checksumHistory
	confirmation confirmation
	damage       damageControl
	incoming     incomingSnapshot
	view         router.View
	diskPressure diskPressure
	reads        []pendingRead

	// identity is the one that this start loaded. savedDisputeByPeer holds the disputes of the latest one.
	identity           *peerwire.Identity
	savedDisputeByPeer map[string]dispute

	log                   *RecordedLog
	isRecordComplete      bool
	recordedCounterOffset uint64
	// isDiskCopied reads the mark that the log writer clears once the recovery is durable.
	isDiskCopied func() bool

	// The next three fields are from the latest heartbeat.
	primaryStateFormat uint32
	primaryCreditBytes int
	primaryLeaseClock  time.Duration
	// servedAt is when this replica last saw the cell serving; 0 if it never has.
	servedAt time.Duration
	// reportedServedAt is a lower bound from the peers' statuses, which applies while servedAt is 0.
	reportedServedAt time.Duration
	startedAt        time.Duration
	contact          primaryContact
	extension        proposedExtension
	// needsClockBaseline is set from the admission until the next heartbeat.
	needsClockBaseline bool
	// statusSendTimes holds the times of the latest statuses, at their sequence modulo its length.
	statusSendTimes [256]time.Duration
	// primary is nil unless this replica is the primary.
	primary *primary
}

// Advance sets the time.
func (c *Core) Advance(now time.Duration) {
	c.now = now
	c.Node.Advance(now)
	c.SetStateFormat(c.position.Format)
}

// Step processes a message that router.Accepts rejects. The sender can be this replica's own router.
func (c *Core) Step(peer string, message *peerwire.PeerMessage) {
	if message.CommandBatch == nil && message.ReadIndexRequest == nil && message.ChecksumReport == nil {
		wasAdmissionCommitted := c.IsAdmissionCommitted()
		if c.Node.Step(peer, message); !wasAdmissionCommitted && c.IsAdmissionCommitted() {
			c.recordAdmission(message.Status)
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
		c.recordReportedOutage(message.Status)
	case message.Heartbeat != nil && c.Primary() == peer:
		c.diskPressure.inherited, c.primaryCreditBytes = message.Heartbeat.DiskPressure, int(message.Heartbeat.CreditBytes)
		c.primaryStateFormat = message.Heartbeat.StateFormat
		c.recordPrimaryContact(message.Heartbeat.MatchIndex)
		c.recordPrimaryLeaseClock(time.Duration(message.Heartbeat.LeaseClockNs))
		c.verifyChecksum(message.Heartbeat.Verified)
		c.followDamageDecision(message.Heartbeat)
		c.incoming.recordHeartbeat(message, c.now)
	case message.ReadIndexRequest != nil:
		c.enqueueRead(peer, message.ReadIndexRequest)
	case c.primary == nil: // The gateway resends when it learns of the next primary.
	case message.CommandBatch != nil:
		c.enqueueBatch(message.CommandBatch, message.CommandsDeferrable)
	case message.HeartbeatReply != nil && c.AcceptsHeartbeatReply(message):
		c.diskPressure.recordReport(message.FromId, message.HeartbeatReply.DiskPressure, c.IsLogCurrent(message.FromId), c.now)
		c.compareChecksum(message.FromId, message.HeartbeatReply.Applied)
		c.primary.pacer.appliedIndexByID[message.FromId] = message.HeartbeatReply.AppliedIndex
		c.primary.upgrade.supportedByName[peer] = formatReport{message.HeartbeatReply.SupportedStateFormat, c.now}
		c.recordBackupDamage(message.FromId, message.HeartbeatReply)
	}
}

// FinishApply reports the result of ApplyBatches.
func (c *Core) FinishApply(batches []*logwire.CommittedBatch, output *state.Output) {
	if next := output.Position; next.Index <= c.position.Index || next.Revision < c.position.Revision || next.LeaseClock < c.position.LeaseClock {
		invariant.Fail("index %d, revision %d and lease clock %v follow %d, %d and %v",
			next.Index, next.Revision, next.LeaseClock, c.position.Index, c.position.Revision, c.position.LeaseClock)
	}
	for _, batch := range batches {
		c.Node.FinishApply(batch)
	}
	c.updateRole()
	c.recordService(output.StampTerm)
	c.position = output.Position
	c.checksums.record(output.Position.Index, output.Checksums)
	c.holdPublication(Publication{Output: output})
	c.verifyChecksum(nil)
}

// ResetState reports that a snapshot has replaced the state.
func (c *Core) ResetState(position state.Position) {
	c.position, c.checksums = position, checksumHistory{} // The replaced state may have diverged.
	c.checksums.record(position.Index, []uint64{position.Checksum})
	c.resetConfirmation()
}

// Flush runs due timers and emits all pending effects.
func (c *Core) Flush() {
	c.exchangeChecksums()
	c.maybeSaveDisputes()
	c.maybeResignOverChecksum()
	c.maybeTransferOverDamage()
	if c.updateRole(); c.isServingPrimary() {
		c.updateCredit()
		// Proposing before the node is drained lets the next entry carry the new commit index.
		c.proposeEntries()
		c.continueAdministration()
	}
	c.Node.Flush()
	if c.Primary() == "" || c.contact.probeTerm != c.Term() {
		c.startContactProbe()
	}
	c.maybeRecordCounterOffset()
	c.maybeCompleteRecord()
	c.maybeRevokeRecord()
	if c.updateRole(); c.isServingPrimary() {
		c.recordCommits()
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
	if c.confirmation.confirmedIndex < c.position.Index {
		addTimer(c.getNextRequestTime())
	}
	if c.primary != nil && c.position.HasDueWork {
		addTimer(c.primary.pacer.getNextSliceTime())
	}
	if c.primary != nil && c.position.NeedsClock {
		addTimer(c.primary.clock.stampedAt + idleStampInterval)
	}
	return wakeup
}

func (c *Core) isServingPrimary() bool { return c.primary != nil && !c.primary.isDisputed }

// updateRole keeps c.primary in step with the node's role and term.
func (c *Core) updateRole() {
	isPrimary := c.IsPrimary() && c.StopReason() == nil
	if c.primary != nil && (!isPrimary || c.primary.term != c.Term()) {
		c.abandonAdministration()
		c.diskPressure.inherited = c.getCellDiskPressure()
		c.primary = nil
	}
	if isPrimary && c.primary == nil {
		c.primary = newPrimary(c.Term(), c.now)
		c.diskPressure.startTerm(c.now)
		c.discardReplacedExtension()
		c.detectOutage()
	}
}

// Status returns the replica's status.
func (c *Core) Status() *wire.ReplicaStatus {
	status := c.Node.Status()
	status.AppliedIndex, status.Revision, status.StateChecksum = c.position.Index, c.position.Revision, c.position.Checksum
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
	c.addDiskCondition(status)
	c.addDamageCondition(status)
	c.addDisputeCondition(status)
	c.addUpgradeCondition(status)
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
			LastHeartbeatUnixNs: convert(times.LastHeartbeat), SuspectedUnixNs: convert(times.Suspected),
			LeaseEndedUnixNs: convert(times.LeaseEnded), ElectedUnixNs: convert(times.Elected), FirstCommitUnixNs: convert(times.FirstCommit),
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
	if heartbeat := message.Heartbeat; heartbeat != nil {
		heartbeat.DiskPressure, heartbeat.CreditBytes = c.getCellDiskPressure(), uint32(c.getCreditBytes())
		heartbeat.LeaseClockNs, heartbeat.StateFormat = int64(c.getLeaseClock()), c.position.Format
		if c.primary != nil {
			heartbeat.Verified, heartbeat.ConfirmedIndex, heartbeat.SoleSource = c.primary.verified, c.confirmation.confirmedIndex, c.primary.isSoleSource
			heartbeat.Damaged, heartbeat.PermitsDiscard = c.damage.lacksIntactPrimary, c.permitsDiscard(heartbeat.To)
		}
	} else if reply := message.HeartbeatReply; reply != nil {
		reply.AppliedIndex, reply.DiskPressure = c.position.Index, c.diskPressure.own
		reply.SupportedStateFormat = state.FormatVersion
		reply.Applied, reply.Damaged = c.reportChecksum(), c.damage.cause != nil
	} else if status := message.Status; status != nil {
		c.statusSendTimes[status.Sequence%uint64(len(c.statusSendTimes))] = c.now
		if c.servedAt != 0 {
			status.OutageNs = int64(max(c.now-c.servedAt, 1))
		}
	}
	e.Effects.Send(peer, message)
}
