package disk

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// The reserve is the free space that writes leave for deletions, beyond what flushes and compactions need. All other
// thresholds are multiples of it.
const (
	reserveDivisor  = 8
	MaxReserveBytes = 512 << 20
	// Below lowSpaceReserveCount reserves of free space, the log gives way.
	lowSpaceReserveCount = 3
	// The log may always have 1/minLogShareDivisor of the space that it and the free space have together.
	// Without any retained log, every snapshot would be out of date before its transfer ends.
	minLogShareDivisor = 4
	maxLogSegmentBytes = 16 << 20
	// allowanceBytes is the space for everything that the state still accepts while growth is refused.
	allowanceBytes = 4 << 20
	// minWorkingBytes keeps the log and the cleaning in progress while deletions use the space that was left for them.
	minWorkingBytes = 2 << 20
	// MaxCompactionBytes is enough for a state of any size, because cleaning keeps up with the deletions.
	MaxCompactionBytes = 2 << 30
	// unknownSpaceBytes stands for the size and the free space of a file system that reports neither.
	unknownSpaceBytes = math.MaxInt64
)

// Space is one measurement of a data directory and its file system.
type Space struct {
	TotalBytes, FreeBytes uint64
	LogBytes              uint64
	// UnflushedBytes is the part of the log after the durable state. It cannot be truncated, and the state will grow by
	// up to as much. It also includes the buffered keys, and the buffered values that exceed that part.
	UnflushedBytes uint64
	// CompactionBytes is what compactions may write before they delete their inputs.
	CompactionBytes uint64
}

// MeasureFileSystem sets only TotalBytes and FreeBytes, for the file system of path.
func MeasureFileSystem(fs vfs.FS, path string) Space {
	usage, err := fs.GetDiskUsage(path)
	if err != nil || usage.TotalBytes == 0 {
		return Space{TotalBytes: unknownSpaceBytes, FreeBytes: unknownSpaceBytes}
	}
	return Space{TotalBytes: usage.TotalBytes, FreeBytes: usage.AvailBytes}
}

// IsKnown reports whether the file system has reported its space.
func (s Space) IsKnown() bool { return s.TotalBytes != unknownSpaceBytes }

// ReserveBytes returns the size of the reserve.
func (s Space) ReserveBytes() uint64 { return min(s.TotalBytes/reserveDivisor, MaxReserveBytes) }

// getWorkingBytes returns the budget for what grows even while every request is refused. That is the reserve, or the
// free space beyond CompactionBytes if that is less. In sixteenths: 5 for the unflushed and the unmeasured log, 5 for
// their flush, 3 for the unused parts of log segments, and 2 for garbage. All of those return, so they may always use a
// quarter of the free space: with less, renewals would wait for a flush after every few refused writes.
func (s Space) getWorkingBytes() uint64 {
	return min(s.ReserveBytes(), max(s.FreeBytes-min(s.FreeBytes, s.CompactionBytes), s.FreeBytes/4, minWorkingBytes))
}

// MaxGarbageBytes returns the garbage that the state may keep if NeedsCompaction is true.
func (s Space) MaxGarbageBytes() uint64 { return s.getWorkingBytes() / 8 }

// RewriteMarginBytes returns the free space that the rewrite of a partition leaves to the log. Below CompactionBytes
// the log may grow by an eighth of the free space, and a larger margin would prevent the rewrites that deletions depend
// on.
func (s Space) RewriteMarginBytes() uint64 {
	return min(s.ReserveBytes()/8, max(s.FreeBytes/8, minWorkingBytes))
}

// MaxNextSegmentBytes returns the size that the free space allows a new log segment to have.
func (s Space) MaxNextSegmentBytes() uint64 { return s.getWorkingBytes() / 16 }

// MaxUnmeasuredBytes returns how much the log may grow before the next measurement.
func (s Space) MaxUnmeasuredBytes() uint64 { return s.getWorkingBytes() / 16 }

// LogSegmentBytes returns the size to which log segments should grow.
func (s Space) LogSegmentBytes() uint64 { return min(s.ReserveBytes()/16, maxLogSegmentBytes) }

// getSpareBytes returns the free space that no flush or compaction can need.
func (s Space) getSpareBytes() uint64 {
	return s.FreeBytes - min(s.FreeBytes, s.UnflushedBytes+s.CompactionBytes)
}

// IsLow reports whether the log should keep no files for reuse.
func (s Space) IsLow() bool {
	return s.getSpareBytes() < lowSpaceReserveCount*s.ReserveBytes()
}

// IsFilledBy reports whether space would be low if the file system held nothing but requiredBytes.
func (s Space) IsFilledBy(requiredBytes uint64) bool {
	return requiredBytes > s.TotalBytes-lowSpaceReserveCount*s.ReserveBytes()
}

// MaxLogBytes returns the size that the free space allows the log to have.
func (s Space) MaxLogBytes() uint64 {
	usableBytes := s.LogBytes + s.getSpareBytes()
	return max(usableBytes-min(usableBytes, lowSpaceReserveCount*s.ReserveBytes()), usableBytes/minLogShareDivisor)
}

// MaxFileHistoryBytes returns the size that the file history may have. It reaches 0 while the disk still has two
// reserves more than writes need. A small change takes up to three times its size, with the space for its deletion.
func (s Space) MaxFileHistoryBytes() uint64 {
	const sizeDivisor, freeSpaceDivisor = 16, 4
	usableBytes := s.LogBytes + s.getSpareBytes()
	surplusBytes := usableBytes - min(usableBytes, lowSpaceReserveCount*s.ReserveBytes())
	return min(s.TotalBytes/sizeDivisor, surplusBytes/freeSpaceDivisor)
}

// NeedsFlush reports whether the state should be flushed early, so that the log can be truncated.
func (s Space) NeedsFlush() bool { return s.IsLow() && s.UnflushedBytes > s.getWorkingBytes()/16 }

// MustWaitForFlush reports whether the log should not grow until a flush has ended.
func (s Space) MustWaitForFlush() bool { return s.IsLow() && s.UnflushedBytes > s.getWorkingBytes()/4 }

// NeedsCompaction reports whether Directory.CompactState should run.
func (s Space) NeedsCompaction() bool { return s.getSpareBytes() < 2*s.ReserveBytes() }

// RecommendedFreeBytes returns the free space with which the replica needs no extra compaction and, once it has
// truncated its log, can receive a snapshot of stateBytes.
func (s Space) RecommendedFreeBytes(stateBytes uint64) uint64 {
	return 2*s.ReserveBytes() + max(s.CompactionBytes, stateBytes-min(stateBytes, s.LogBytes))
}

// ComputePressure returns the requests for which the disk lacks space. previous is the last result, from which the
// thresholds move away so that the result does not change with each log segment.
func (s Space) ComputePressure(previous logwire.DiskPressure) logwire.DiskPressure {
	isBelow := func(freeBytes, thresholdBytes uint64, pressure logwire.DiskPressure) bool {
		return freeBytes < thresholdBytes || previous >= pressure && freeBytes < thresholdBytes+s.ReserveBytes()/4
	}
	exhaustedBytes := min(max(s.ReserveBytes()/8, minWorkingBytes)+allowanceBytes, s.ReserveBytes()/2)
	switch {
	// This refuses what a full cell otherwise accepts, so it ends as soon as the deletions, the log and the allowances
	// have their space.
	case s.FreeBytes < s.CompactionBytes+exhaustedBytes:
		return logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH
	// The histories of locks must leave the space of deletions. UnflushedBytes is omitted, because it includes refused
	// writes.
	case isBelow(s.FreeBytes-min(s.FreeBytes, s.CompactionBytes), max(s.ReserveBytes()/4, exhaustedBytes),
		logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES):
		return logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
	case isBelow(s.getSpareBytes(), s.ReserveBytes(), logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES):
		return logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES
	default:
		return logwire.DiskPressure_DISK_PRESSURE_NONE
	}
}
