package replica

import (
	"errors"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// damageControl decides what a replica does whose stored state has a damaged record.
//
// Its log is intact and its other records may be the last copy, so it keeps applying and voting. A
// damaged backup relays its requests, and a damaged primary transfers its role. A backup sets its data
// aside only when the primary permits it: after a scrub of the primary's own state, for one voter at a time,
// and while the others are a healthy majority. If no undamaged replica can be the primary, all keep their
// data and serve from it, and only the reads that meet the damage fail. A sole voter confirms itself, so it
// stops deciding mutations if the damage can change their results.
type damageControl struct {
	// cause is nil unless the local state is known to be damaged.
	cause error
	// lacksIntactPrimary says that the primary is damaged and has no undamaged successor.
	lacksIntactPrimary bool
	// requestedScrub numbers the calls of Effects.RequestScrub. passedScrub is the last that found no damage.
	requestedScrub, passedScrub uint64
}

// SetDamage reports the current result of state.Machine.Damage.
func (c *Core) SetDamage(cause error) {
	if cause != nil && c.damage.cause == nil {
		c.options.Logger.Error("the stored state is damaged", "error", cause)
		if c.IsSoleVoter() {
			// The entry that found the damage may have repaired it, and mutations wait for that result.
			c.requestScrub()
		}
	}
	c.damage.cause = cause
}

// PassScrub reports that a scrub, begun after Effects.RequestScrub(number), has found no damage.
func (c *Core) PassScrub(number uint64) { c.damage.passedScrub = max(c.damage.passedScrub, number) }

func (c *Core) requestScrub() (number uint64) {
	c.damage.requestedScrub++
	c.effects.RequestScrub(c.damage.requestedScrub)
	return c.damage.requestedScrub
}

// LacksIntactPeer reports whether no other voter can replace a damaged state of this replica.
func (c *Core) LacksIntactPeer() bool { return c.damage.lacksIntactPrimary || c.IsSoleVoter() }

// avoidsOwnState reports whether reads must go to another replica's state.
func (c *Core) avoidsOwnState() bool { return c.damage.cause != nil && !c.damage.lacksIntactPrimary }

// hasUnwitnessedDamage reports whether the state has damage that wraps kind, no other voter would contradict a result
// that depends on it, and no operator has accepted that.
func (c *Core) hasUnwitnessedDamage(kind error) bool {
	return errors.Is(c.damage.cause, kind) && c.IsSoleVoter() && !c.options.Confirmations.DisputedState
}

// findIntactBackup returns the Raft ID of a replicating voter that has reported no damage, or 0.
func (c *Core) findIntactBackup() uint64 {
	return c.FindReplicatingBackup(func(raftID uint64) bool { return c.primary.scrubByDamagedID[raftID] == 0 })
}

// reportStateFaults makes a voter with a damaged or disputed state the last choice for the primary.
func (c *Core) reportStateFaults() {
	faultCount := c.checksums.resignationCount
	if c.damage.cause != nil {
		faultCount++
	}
	c.SetStateFaultCount(faultCount)
}

func (c *Core) maybeTransferOverDamage() {
	c.updateRole()
	if c.primary == nil {
		return
	}
	c.damage.lacksIntactPrimary = false
	if c.damage.cause != nil && c.position.Term == c.primary.term {
		successorID := c.findIntactBackup()
		// A backup reports its health only in a reply to a heartbeat that follows the first commit.
		c.damage.lacksIntactPrimary = successorID == 0 && c.now-c.ElectionTimes().FirstCommit > c.SilenceTimeout()
		c.StartTransfer(successorID, "its stored state was damaged")
	}
}

// recordBackupDamage runs on the primary for each heartbeat reply.
func (c *Core) recordBackupDamage(raftID uint64, reply *peerwire.HeartbeatReply) {
	switch p := c.primary; {
	case !reply.Damaged:
		delete(p.scrubByDamagedID, raftID)
		// A snapshot or a write can repair the backup before it has used the permission.
		if raftID == p.discardingID && reply.Term == p.term && consensus.RoundID(reply.Round) > p.discardRound {
			p.discardingID = 0
		}
	case p.scrubByDamagedID[raftID] == 0:
		p.scrubByDamagedID[raftID] = c.requestScrub()
	case c.damage.cause == nil && c.damage.passedScrub >= p.scrubByDamagedID[raftID] &&
		!c.IsVoter(p.discardingID) && c.HasMajorityWithout(raftID):
		p.discardingID, p.discardRound = raftID, c.LatestRound()
	}
}

// permitsDiscard runs on the primary for each heartbeat.
func (c *Core) permitsDiscard(raftID uint64) bool {
	return raftID == c.primary.discardingID && c.damage.cause == nil && c.HasMajorityWithout(raftID)
}

func (c *Core) followDamageDecision(heartbeat *peerwire.Heartbeat) {
	c.damage.lacksIntactPrimary = heartbeat.Damaged
	if heartbeat.PermitsDiscard && heartbeat.Term == c.Term() && c.damage.cause != nil {
		c.ReportDataLoss("the stored state is damaged, and the primary's is intact: %v", c.damage.cause)
	}
}

// addDamageCondition omits the cause, which can name a path: the status needs no permission.
func (c *Core) addDamageCondition(status *wire.ReplicaStatus) {
	switch {
	case c.damage.cause == nil:
	case c.hasUnwitnessedDamage(kv.ErrInconsistent):
		status.AddCondition(
			wire.ConditionSeverity_REFUSING,
			"no_intact_state",
			"the stored state of the only voter is damaged, so it executes no "+
				"mutation: restore a backup file, or stop the clients and restart it with "+
				"--confirm-disputed-state to repair or export its files",
		)
	case c.damage.lacksIntactPrimary:
		status.AddCondition(
			wire.ConditionSeverity_REFUSING,
			"no_intact_state",
			"the stored state is damaged, and no healthy voter has an "+
				"intact one, so backups and reads of the damaged record fail: start the stopped voters, "+
				"or run lockcell backup save with only "+
				`this replica in --endpoints, which starts a scrub, and overwrite the file "PATH" `+
				"in its log line with lockcell put PATH; do not change the data directory",
		)
	default:
		status.AddCondition(
			wire.ConditionSeverity_WARNING,
			"state_damaged",
			"the stored state is damaged: the replica relays its "+
				"requests, and repairs itself once the other voters are a healthy majority",
		)
	}
}
