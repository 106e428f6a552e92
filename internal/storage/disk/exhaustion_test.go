package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func TestLogOfASmallExhaustedDiskWaitsBeforeItOutgrowsTheFreeSpace(t *testing.T) {
	space := disk.Space{TotalBytes: 256 << 20, FreeBytes: 8<<20 - 1}
	require.Equal(t, wire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH, space.ComputePressure(wire.DiskPressure_DISK_PRESSURE_NONE))
	space.UnflushedBytes = space.FreeBytes
	knownissue.ExpectFailure(t, "runbooks-4", space.MustWaitForFlush())
}
