package consensus

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
)

const (
	// MaxMasterLease bounds the master lease of every replica and release.
	MaxMasterLease = timing.MaxMasterLease

	// candidateGrace is how long a majority waits for the other voters' log positions, so that all
	// choose the same candidate.
	candidateGrace      = 5 * time.Millisecond
	baseElectionTimeout = 40 * time.Millisecond
	maxElectionBackoff  = 5

	// absentVoterTimeout is how long a voter must be silent before an unverified replica votes without its log.
	absentVoterTimeout = 2 * time.Second

	// backlogDuration is the time after an election within which Node.getBacklogDelay falls to 0.
	backlogDuration = 2 * time.Second

	// A primary resigns after these times without progress. Slow disks and links extend them.
	minQuorumTimeout   = 500 * time.Millisecond
	diskStallTimeout   = time.Second
	commitStallTimeout = 3 * time.Second
	applyStallTimeout  = 5 * time.Second
	// slowDiskLatency is the mean write time above which a replica applies only the entries that it has synced.
	slowDiskLatency = 250 * time.Millisecond
	// resignationPeriod is how long a primary that resigned over its own fault declines candidacy,
	// after the backups have noticed its silence.
	resignationPeriod = time.Second

	// appendRetryInterval spaces the retransmissions to a follower that does not move.
	appendRetryInterval = 100 * time.Millisecond

	transferTimeout = 500 * time.Millisecond
)

// Timing holds the settings that decide failover time.
type Timing = timing.Settings

// DefaultTiming returns the default settings.
func DefaultTiming() Timing {
	return Timing{
		HeartbeatInterval: 5 * time.Millisecond,
		SilenceTimeout:    60 * time.Millisecond,
		MaxSilenceTimeout: time.Second,
	}
}
