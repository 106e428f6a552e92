package storage

import "math"

// The log leaves 1/reservedSpaceDivisor of the file system free for flushes and compactions, and at
// most maxReservedSpaceBytes.
const (
	reservedSpaceDivisor  = 10
	maxReservedSpaceBytes = 2 << 30
)

// MeasureLogCapacity returns the size that the log can have without using the file system's reserve,
// or math.MaxUint64 if the file system does not report its free space. Only the log's writer may call it.
func (d *Directory) MeasureLogCapacity() uint64 {
	usage, err := d.options.FS.GetDiskUsage(d.dataPath)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxUint64
	}
	usableBytes := d.log.SizeBytes() + usage.AvailBytes
	return usableBytes - min(usableBytes, usage.TotalBytes/reservedSpaceDivisor, maxReservedSpaceBytes)
}
