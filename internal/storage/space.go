package storage

import "math"

// The log leaves 1/reservedSpaceDivisor of the file system free for flushes and compactions, and at
// most maxReservedSpaceBytes.
const (
	reservedSpaceDivisor  = 10
	maxReservedSpaceBytes = 2 << 30
	// The log may always have 1/minLogShareDivisor of the space that it and the free space have together.
	// Without any retained log, every snapshot would be out of date before its transfer ends.
	minLogShareDivisor = 4
)

// MeasureLogCapacity returns the size that the file system's free space allows the log to have, or
// math.MaxUint64 if the file system does not report its free space. Only the log's writer may call it.
func (d *Directory) MeasureLogCapacity() uint64 {
	usage, err := d.options.FS.GetDiskUsage(d.dataPath)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxUint64
	}
	usableBytes := d.log.SizeBytes() + usage.AvailBytes
	reservedBytes := min(usableBytes, usage.TotalBytes/reservedSpaceDivisor, maxReservedSpaceBytes)
	return max(usableBytes-reservedBytes, usableBytes/minLogShareDivisor)
}
