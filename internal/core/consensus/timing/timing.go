// Package timing holds the settings and the time scales that the parts of package consensus share. It has no state,
// and imports no other package of lockcell.
package timing

import (
	"fmt"
	"time"
)

const (
	// MaxMasterLease bounds the master lease of every replica and release. A replica releases no vote
	// for this long after it starts, so replicas need not agree on Settings.MasterLease.
	MaxMasterLease = 200 * time.Millisecond

	// StatusInterval is the period of PeerStatus broadcasts in a cell of up to SmallCellMemberCount.
	StatusInterval = 50 * time.Millisecond
	// SmallCellMemberCount is the size above which a cell sends heartbeats and statuses less often.
	SmallCellMemberCount = 9
)

// AwakeTime is an instant on a clock that excludes this process's own stalls. Failure detection uses it, so that a
// replica that resumes from a pause suspects no peer because of it.
type AwakeTime int64

// Add returns the instant that follows t by duration.
func (t AwakeTime) Add(duration time.Duration) AwakeTime { return t + AwakeTime(duration) }

// Sub returns the time from earlier to t.
func (t AwakeTime) Sub(earlier AwakeTime) time.Duration { return time.Duration(t - earlier) }

// Settings decide the failover time.
type Settings struct {
	// HeartbeatInterval is the period of the primary's heartbeats while the cell has requests.
	HeartbeatInterval time.Duration
	// MasterLease is how long after sending a heartbeat that a majority has answered the primary serves read indexes
	// alone. That saves a backup's gateway one message each way per batch of reads, and the primary's a round trip.
	// It is 0 by default, so that every read has a read quorum: a primary whose clock stopped during a pause would
	// serve stale reads. Set it only where no hypervisor can pause a replica. See journal/decisions/stopped-clocks.md.
	MasterLease time.Duration
	// SilenceTimeout is the shortest time without a heartbeat or append after which a backup suspects
	// the primary.
	SilenceTimeout time.Duration
	// MaxSilenceTimeout bounds the growth of the silence timeout when heartbeats arrive late or the cell is stable.
	// A value up to SilenceTimeout fixes the timeout.
	MaxSilenceTimeout time.Duration
}

// Validate checks the settings against each other.
func (s Settings) Validate() error {
	switch {
	case s.HeartbeatInterval < time.Millisecond || s.HeartbeatInterval > StatusInterval:
		return fmt.Errorf("heartbeat interval %v is outside [1ms, %v]", s.HeartbeatInterval, StatusInterval)
	case s.MasterLease < 0 || s.MasterLease > MaxMasterLease:
		return fmt.Errorf("master lease %v is outside [0, %v]", s.MasterLease, MaxMasterLease)
	case s.SilenceTimeout < 3*s.HeartbeatInterval:
		return fmt.Errorf("silence timeout %v is less than 3 heartbeat intervals of %v",
			s.SilenceTimeout, s.HeartbeatInterval)
	}
	return nil
}

// ScaleForCell slows the heartbeats of a cell with more than SmallCellMemberCount, so that their total
// rate stays about that of such a cell.
func (s Settings) ScaleForCell(memberCount int) Settings {
	factor := min(1+(memberCount-1)/SmallCellMemberCount, int(StatusInterval/s.HeartbeatInterval))
	s.HeartbeatInterval *= time.Duration(factor)
	s.SilenceTimeout *= time.Duration(factor)
	s.MasterLease = min(time.Duration(factor)*s.MasterLease, MaxMasterLease)
	return s
}

// GetIdleDelay returns the time that a primary adds to the heartbeat interval after idleTime without activity.
// The interval thus doubles up to StatusInterval. A master lease needs every heartbeat.
func (s Settings) GetIdleDelay(idleTime time.Duration) time.Duration {
	if s.MasterLease > 0 {
		return 0
	}
	return max(min(idleTime, StatusInterval, s.SilenceTimeout)-s.HeartbeatInterval, 0)
}

// SmoothEstimate moves a running estimate a quarter of the way to sample.
func SmoothEstimate(estimate, sample time.Duration) time.Duration {
	return estimate + (sample-estimate)/4
}
