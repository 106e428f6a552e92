package replica

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// MarkedDisk is a Disk with the durable marks that say why it may be old.
type MarkedDisk interface {
	Disk
	IsCopied() bool
	IsOutdated() bool
	MarkOutdated() error
}

// Confirmations are an operator's declarations about a data directory.
type Confirmations struct {
	// CopiedDisk and UnverifiedDisk say that it is the replica's latest. They do not apply if it is known to be
	// outdated.
	CopiedDisk, UnverifiedDisk bool
	// DisputedState says that its state is correct, which ends the disputes of earlier starts, and lets a damaged sole
	// voter serve.
	DisputedState bool
}

// verifyDisk starts the continuity record of log, which wraps that of disk. isNew says that raftID was
// generated in this start.
func verifyDisk(
	disk MarkedDisk,
	log *RecordedLog,
	raftID uint64,
	isNew bool,
	options Options,
) (peerwire.DiskTrust, error) {
	isNew = isNew || defect.IsEnabled(defect.VoteFromEmptyDisk) && log.LastIndex() == 0
	trust, err := log.verifyRecord(raftID, isNew, disk.MarkOutdated)
	switch {
	case err != nil:
		return trust, err
	case disk.IsOutdated() && trust != peerwire.DiskTrust_DISK_VERIFIED:
		options.Logger.Error(
			"the data directory is older than what the replica has acknowledged; " +
				"it does not vote until it has caught up",
		)
		return peerwire.DiskTrust_DISK_OUTDATED, nil
	case disk.IsCopied() && !options.Confirmations.CopiedDisk:
		return peerwire.DiskTrust_DISK_COPIED, nil
	case disk.IsCopied(), trust == peerwire.DiskTrust_DISK_UNVERIFIED && options.Confirmations.UnverifiedDisk:
		return peerwire.DiskTrust_DISK_CONFIRMED, nil
	default:
		return trust, nil
	}
}

// Log returns the log that the caller must pass to Persist, because it updates the continuity record.
// It is safe for concurrent use.
func (c *Core) Log() *RecordedLog { return c.log }

// maybeCompleteRecord lets the next start verify the disk, as soon as the replica can report that it is ready.
func (c *Core) maybeCompleteRecord() {
	if !c.isRecordComplete && c.IsRecoveryDurable() {
		c.isRecordComplete = true
		c.log.markComplete()
	}
}
