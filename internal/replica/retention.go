package replica

import (
	"fmt"

	"github.com/rookline/lockcell/internal/consensus"
)

// Retention says how much applied log a replica keeps for other members.
type Retention struct {
	// MinBytes is kept even if no member needs it, for those that return after a failure.
	MinBytes uint64
	// StateBytes is the size of the state. That much more is kept for a member that answers but lags;
	// beyond it, a snapshot is the smaller transfer.
	StateBytes uint64
	// MaxBytes is what the disk has room for. It overrides the needs of all other members.
	MaxBytes uint64
}

// TruncateLog drops the entries that neither the durable state of disk nor retention needs.
func TruncateLog(disk Disk, limits consensus.TruncationLimits, retention Retention) error {
	for _, rule := range []struct{ index, retainBytes uint64 }{
		{limits.Replicated, retention.MinBytes},
		{limits.Snapshot, max(retention.MinBytes, retention.MinBytes+retention.StateBytes)}, // The sum can overflow.
		{limits.Applied, retention.MaxBytes},
	} {
		index := min(rule.index, disk.Store().DurableIndex())
		if err := disk.Log().Truncate(index, min(rule.retainBytes, retention.MaxBytes)); err != nil {
			return fmt.Errorf("truncate the log to index %d: %w", index, err)
		}
	}
	return nil
}
