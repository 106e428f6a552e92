package consensus

import (
	"fmt"
	"time"
)

const (
	// MaxMasterLease bounds the master lease of every replica and release. A replica releases no vote
	// for this long after it starts, so replicas need not agree on Timing.MasterLease.
	MaxMasterLease = 200 * time.Millisecond

	// statusInterval is the period of PeerStatus broadcasts in a cell of up to statusScaleMembers.
	statusInterval     = 50 * time.Millisecond
	statusScaleMembers = 9
	// statusLifetimeIntervals is the number of status intervals for which a status counts.
	statusLifetimeIntervals = 6

	// candidateGrace is how long a majority waits for the other voters' log positions, so that all
	// choose the same candidate.
	candidateGrace      = 5 * time.Millisecond
	baseElectionTimeout = 40 * time.Millisecond
	maxElectionBackoff  = 5

	// absentVoterTimeout is how long a voter must be silent before an unverified replica votes without its log.
	absentVoterTimeout = 2 * time.Second

	// A primary resigns after these times without progress. Slow disks and links extend them.
	minQuorumTimeout   = 500 * time.Millisecond
	diskStallTimeout   = time.Second
	commitStallTimeout = 3 * time.Second
	applyStallTimeout  = 5 * time.Second
	// slowDiskLatency is the mean write time above which a lagging primary transfers its role.
	slowDiskLatency = 250 * time.Millisecond
	// resignationPeriod is how long a primary that resigned over its own fault declines candidacy,
	// after the backups have noticed its silence.
	resignationPeriod = time.Second

	// appendRetryInterval spaces the retransmissions to a follower that does not move.
	appendRetryInterval = 100 * time.Millisecond

	transferTimeout = 500 * time.Millisecond
)

// awakeTime is an instant on a clock that excludes this process's own stalls. Failure detection uses it, so that a
// replica that resumes from a pause suspects no peer because of it.
type awakeTime int64

func (t awakeTime) add(duration time.Duration) awakeTime { return t + awakeTime(duration) }
func (t awakeTime) sub(earlier awakeTime) time.Duration  { return time.Duration(t - earlier) }

// Timing holds the settings that decide failover time.
type Timing struct {
	// HeartbeatInterval is the period of the primary's quorum rounds while the cell has requests.
	HeartbeatInterval time.Duration
	// MasterLease is how long after the start of a completed round the primary serves read indexes
	// alone. That saves a backup's gateway one message each way per round, and the primary's a round trip. It is 0 by
	// default, so that a majority confirms every read: a primary whose clock stopped during a pause would serve stale
	// reads. Set it only where no hypervisor can pause a replica. See journal/stopped-clocks.md.
	MasterLease time.Duration
	// SilenceTimeout is the shortest time without a heartbeat or append after which a backup suspects
	// the primary.
	SilenceTimeout time.Duration
	// MaxSilenceTimeout bounds the growth of the silence timeout when heartbeats arrive late or the cell is stable.
	// A value up to SilenceTimeout fixes the timeout.
	MaxSilenceTimeout time.Duration
}

// DefaultTiming returns the default settings.
func DefaultTiming() Timing {
	return Timing{
		HeartbeatInterval: 5 * time.Millisecond,
		SilenceTimeout:    60 * time.Millisecond,
		MaxSilenceTimeout: time.Second,
	}
}

// Validate checks the settings against each other.
func (t Timing) Validate() error {
	switch {
	case t.HeartbeatInterval < time.Millisecond || t.HeartbeatInterval > statusInterval:
		return fmt.Errorf("heartbeat interval %v is outside [1ms, %v]", t.HeartbeatInterval, statusInterval)
	case t.MasterLease < 0 || t.MasterLease > MaxMasterLease:
		return fmt.Errorf("master lease %v is outside [0, %v]", t.MasterLease, MaxMasterLease)
	case t.SilenceTimeout < 3*t.HeartbeatInterval:
		return fmt.Errorf("silence timeout %v is less than 3 heartbeat intervals of %v", t.SilenceTimeout, t.HeartbeatInterval)
	}
	return nil
}

// scaleForCell slows the heartbeats of a cell with more than statusScaleMembers, so that their total
// rate stays about that of such a cell.
func (t Timing) scaleForCell(memberCount int) Timing {
	factor := min(1+(memberCount-1)/statusScaleMembers, int(statusInterval/t.HeartbeatInterval))
	t.HeartbeatInterval, t.SilenceTimeout = time.Duration(factor)*t.HeartbeatInterval, time.Duration(factor)*t.SilenceTimeout
	t.MasterLease = min(time.Duration(factor)*t.MasterLease, MaxMasterLease)
	return t
}

// getIdleDelay returns the time that a primary adds to the heartbeat interval after idleTime without activity.
// The interval thus doubles up to statusInterval. A master lease needs every round.
func (t Timing) getIdleDelay(idleTime time.Duration) time.Duration {
	if t.MasterLease > 0 {
		return 0
	}
	return max(min(idleTime, statusInterval, t.SilenceTimeout)-t.HeartbeatInterval, 0)
}

// smoothEstimate moves a running estimate a quarter of the way to sample.
func smoothEstimate(estimate, sample time.Duration) time.Duration {
	return estimate + (sample-estimate)/4
}
