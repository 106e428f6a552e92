package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/storage/disk"
)

func TestLogAndGarbageOfAnExhaustedDiskFitTheFreeSpace(t *testing.T) {
	const allowanceBytes, stepBytes = 4 << 20, 16 << 10
	for _, totalBytes := range []uint64{128 << 20, 256 << 20, 1 << 30, 4 << 30, 1 << 40} {
		for _, compactionBytes := range []uint64{0, 30 << 20} {
			space := disk.Space{TotalBytes: totalBytes, FreeBytes: compactionBytes, CompactionBytes: compactionBytes}
			for space.ComputePressure(logwire.DiskPressure_DISK_PRESSURE_NONE) ==
				logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH {
				space.FreeBytes += stepBytes
			}
			space.FreeBytes -= allowanceBytes
			require.Equal(t, logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH,
				space.ComputePressure(logwire.DiskPressure_DISK_PRESSURE_NONE))
			for !space.MustWaitForFlush() {
				space.UnflushedBytes += stepBytes
			}
			logBytes := space.UnflushedBytes + space.MaxUnmeasuredBytes()
			// The flush copies the log. The oldest, the active and the prepared segment can each be almost unused.
			requiredBytes := 2*logBytes + 3*space.MaxNextSegmentBytes() + space.MaxGarbageBytes()
			keptBytes := min(compactionBytes, space.FreeBytes*3/4)
			require.LessOrEqual(t, requiredBytes+keptBytes, space.FreeBytes, "totalBytes %d, compactionBytes %d",
				totalBytes, compactionBytes)
		}
	}
}

func TestLogOfALargeStateUsesAQuarterOfTheFreeSpaceBeforeItWaits(t *testing.T) {
	space := disk.Space{TotalBytes: 4 << 30, FreeBytes: 128 << 20, CompactionBytes: 200 << 20, UnflushedBytes: 8 << 20}
	require.False(t, space.MustWaitForFlush())
	space.UnflushedBytes++
	require.True(t, space.MustWaitForFlush())
}
