package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestAcquiresLeaveTheSpaceOfDeletions(t *testing.T) {
	space := Space{TotalBytes: 128 << 20, CompactionBytes: 30 << 20}
	space.FreeBytes = space.CompactionBytes + space.ReserveBytes()/2
	require.Equal(t, wire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES, space.ComputePressure(0))
	space.FreeBytes = space.CompactionBytes + space.ReserveBytes()/8
	require.Equal(t, wire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, space.ComputePressure(0))
}

func TestGrowthIsRefusedOnlyWhileDeletionsLackTheirSpace(t *testing.T) {
	space := Space{TotalBytes: 128 << 20, CompactionBytes: 30 << 20, FreeBytes: 32<<20 - 1}
	pressure := space.ComputePressure(0)
	require.Equal(t, wire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH, pressure)
	space.FreeBytes++
	require.Equal(t, wire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, space.ComputePressure(pressure))
}
