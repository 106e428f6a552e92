package checker

import (
	"cmp"

	"github.com/rookline/lockcell/internal/drill/history"
)

// isolateZoneWorker counts each partition of the zone of the history file at fileIndex as a fault of worker. It does
// nothing for a worker that it has seen before.
func (s *overviewBuilder) isolateZoneWorker(fileIndex int, worker uint64) {
	partitions := s.analysis.partitionsByZone[s.analysis.run.Files[fileIndex].Zone]
	if len(partitions) == 0 || s.isolatedWorkers[worker] {
		return
	}
	s.isolatedWorkers[worker] = true
	s.health[worker] = append(s.health[worker], partitions...)
}

// listZonePartitions returns the times at which each zone was cut off together with its workers.
func listZonePartitions(run *history.Run) map[string][]workerFault {
	partitions := map[string][]workerFault{}
	for _, fault := range run.Faults {
		if fault.Zone != "" && fault.IsPartition() {
			// A worker fault without an end would be a crash.
			isolation := workerFault{interval: interval{fault.Start, cmp.Or(fault.Repaired, run.End)}}
			partitions[fault.Zone] = append(partitions[fault.Zone], isolation)
		}
	}
	return partitions
}
