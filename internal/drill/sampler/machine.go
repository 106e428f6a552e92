package sampler

import (
	"math"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/drill/history"
)

// sectorBytes is the unit of /proc/diskstats on every device.
const sectorBytes = 512

func convertSecondsToMs(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

func (s *Sampler) measureMachine() history.Counters {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return history.Counters{}
	}
	current, coreCount := readCoreTimes(proc)
	s.machine.CoreCount = coreCount
	current.Add(readDiskCounters(s.dataDirectory))
	pressure, err := proc.PSIStatsForResource("memory")
	if err == nil && pressure.Some != nil {
		current[history.MemoryStallTime] = int64(pressure.Some.Total / 1000)
	}
	used := s.measureSharedIncrease("machine", current)
	self, err := proc.Self()
	if err == nil {
		used.Add(s.measureNetwork(self))
	}
	return used
}

// readCoreTimes sums the cores on which this process, and so each of its children, may run.
func readCoreTimes(proc procfs.FS) (times history.Counters, coreCount int) {
	var allowedCores unix.CPUSet
	stat, err := proc.Stat()
	if err != nil || unix.SchedGetaffinity(0, &allowedCores) != nil {
		return times, 0
	}
	for index, core := range stat.CPU {
		if allowedCores.IsSet(int(index)) {
			coreCount++
			times[history.UserTime] += convertSecondsToMs(core.User + core.Nice)
			times[history.KernelTime] += convertSecondsToMs(core.System + core.IRQ + core.SoftIRQ)
			times[history.StealTime] += convertSecondsToMs(core.Steal)
			times[history.IdleTime] += convertSecondsToMs(core.Idle + core.Iowait)
		}
	}
	return times, coreCount
}

// readDiskCounters returns zeros if directory is not on a block device of its own, as with tmpfs or overlayfs.
func readDiskCounters(directory string) (counters history.Counters) {
	var status unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(directory, &status) != nil {
		return counters
	}
	disks, _ := devices.ProcDiskstats() // A failure leaves the list incomplete.
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == status.Dev {
			counters[history.DiskBusyTime] = int64(disk.IOsTotalTicks)
			counters[history.DiskOperations] = int64(disk.ReadIOs + disk.WriteIOs)
			counters[history.DiskWaitTime] = int64(disk.ReadTicks + disk.WriteTicks)
			counters[history.DiskWrittenBytes] = int64(disk.WriteSectors * sectorBytes)
		}
	}
	return counters
}
