package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
)

func TestAcquiresLeaveTheSpaceOfDeletions(t *testing.T) {
	space := Space{TotalBytes: 1 << 30, CompactionBytes: 30 << 20}
	space.FreeBytes = space.CompactionBytes + space.ReserveBytes()/2
	require.Equal(t, logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES, space.ComputePressure(0))
	space.FreeBytes = space.CompactionBytes + space.ReserveBytes()/4 - 1
	require.Equal(t, logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, space.ComputePressure(0))
}

func TestGrowthIsRefusedOnlyWhileDeletionsLackTheirSpace(t *testing.T) {
	for totalBytes, marginBytes := range map[uint64]uint64{128 << 20: 6 << 20, 1 << 30: 20 << 20} {
		space := Space{TotalBytes: totalBytes, CompactionBytes: 30 << 20, FreeBytes: 30<<20 + marginBytes - 1}
		pressure := space.ComputePressure(0)
		require.Equal(t, logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH, pressure)
		space.FreeBytes++
		require.Equal(t, logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, space.ComputePressure(pressure))
	}
}
