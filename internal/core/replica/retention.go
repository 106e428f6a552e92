package replica

import (
	"fmt"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/storage/raftlog"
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

// TruncationLimits also keeps the unconfirmed entries, unless the disk has no room for them. A member that has applied
// one of them may be the only witness of a divergence. The log brings it to an index at which the two can compare
// checksums, while a snapshot would replace its state.
func (c *Core) TruncationLimits() consensus.TruncationLimits {
	limits, confirmedIndex := c.Node.TruncationLimits(), c.applied.ConfirmedIndex()
	limits.Snapshot, limits.Replicated = min(limits.Snapshot, confirmedIndex), min(limits.Replicated, confirmedIndex)
	return limits
}

// TruncateLog drops the entries that neither the durable state of disk nor retention needs.
func TruncateLog(disk Disk, limits consensus.TruncationLimits, retention Retention) error {
	for _, rule := range []struct{ index, retainBytes uint64 }{
		{limits.Replicated, retention.MinBytes},
		{limits.Snapshot, max(retention.MinBytes, retention.MinBytes+retention.StateBytes)}, // The sum can overflow.
	} {
		index := min(rule.index, disk.Store().DurableIndex())
		if err := disk.Log().Truncate(index, min(rule.retainBytes, retention.MaxBytes)); err != nil {
			return fmt.Errorf("truncate the log to index %d: %w", index, err)
		}
	}
	return enforceMaxLogSize(disk.Log(), min(limits.Applied, disk.Store().DurableIndex()), retention.MaxBytes)
}

// enforceMaxLogSize drops entries up to index until log has at most maxBytes. Truncate rounds retainBytes up
// to a record boundary, so the margin below maxBytes doubles until it passes one.
func enforceMaxLogSize(log raftlog.Log, index, maxBytes uint64) error {
	for margin := uint64(0); margin <= maxBytes && log.SizeBytes() > maxBytes; margin = 2*margin + 1 {
		if err := log.Truncate(index, maxBytes-margin); err != nil {
			return fmt.Errorf("truncate the log to %d bytes: %w", maxBytes, err)
		}
	}
	return nil
}
