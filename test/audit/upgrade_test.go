package audit

import (
	"flag"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

const loadDurationBeforeUpgrade = 8 * time.Second

var (
	previousBinaryFlag = flag.String("audit.previous-binary", "", "start the cell with this lockcell binary, and upgrade it under load before the faults")
	previousWorkerFlag = flag.String("audit.previous-worker", "", "run the workers from this test binary of an earlier release's audit package")
)

func isUpgradeRun() bool { return *previousBinaryFlag != "" }

// upgradeCell stops all replicas and starts the current version on each, as docs/operations/upgrades.md describes.
func (f *faultInjector) upgradeCell() {
	executable := celltest.GetBinary(f.t)
	time.Sleep(loadDurationBeforeUpgrade)
	f.waitUntilHealthy()
	start := time.Now()
	var stops errgroup.Group
	for _, replica := range f.cell.Replicas {
		replica.Executable = executable
		stops.Go(replica.Terminate)
	}
	require.NoError(f.t, stops.Wait())
	stopDuration := time.Since(start)
	f.recordFloor(kindReboot) // The previous version may have kept no continuity record.
	f.startReplicas(f.cell.Replicas)
	f.waitUntilHealthy()
	f.t.Logf("upgrade: all replicas had stopped after %v, and were ready after %v", stopDuration, time.Since(start))
	f.repeatFailovers(f.cell.Replicas)
	f.healLinks()
}
