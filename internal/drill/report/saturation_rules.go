package report

import (
	"fmt"

	"github.com/rookline/lockcell/internal/drill/history"
)

// subject is the usage of a machine or a process that may use coreCount cores.
type subject struct {
	Usage
	coreCount float64
	isProcess bool
}

type saturationRule struct {
	resource      Resource
	isMet         func(*subject) bool
	describeUsage func(*subject) string
}

// saturationRules has causes before their symptoms, which decides between saturations that begin together.
var saturationRules = []saturationRule{
	{ResourceCPU, (*subject).losesCPU, (*subject).describeCPU},
	{ResourceMemory, (*subject).waitsForMemory, (*subject).describeMemory},
	{ResourceLink, (*subject).queuesPackets, (*subject).describeLink},
	{ResourceCPU, (*subject).usesAllCores, (*subject).describeCPU},
	{ResourceDisk, (*subject).waitsForDisk, (*subject).describeDisk},
	{ResourceLink, (*subject).losesPackets, (*subject).describeLink},
	{ResourceCPU, (*subject).waitsForCores, (*subject).describeCPU},
}

func (u *subject) losesCPU() bool { return u.StealCores >= 0.25*u.coreCount || u.StoppedPercent >= 25 }

func (u *subject) waitsForMemory() bool { return u.MemoryStallPercent >= 10 }

func (u *subject) queuesPackets() bool { return u.SendQueueMs >= 5 && u.SentPacketsPerSecond >= 100 }

func (u *subject) usesAllCores() bool { return u.GetBusyCores()+u.StealCores >= 0.9*u.coreCount }

func (u *subject) waitsForDisk() bool { return u.DiskBusyPercent >= 90 && u.DiskOperationMs >= 5 }

func (u *subject) losesPackets() bool {
	return max(u.DropsPerSecond, u.RetransmissionsPerSecond) >= max(0.01*u.SentPacketsPerSecond, 50)
}

// waitsForCores is false for a machine, whose wait may all belong to one process with a CPU quota.
func (u *subject) waitsForCores() bool {
	return u.isProcess && u.WaitingCores >= max(4*u.GetBusyCores(), 1)
}

func measureSubject(machine *history.Machine, series *history.UsageSeries, spans spanList) *subject {
	return &subject{measureUsage(series, spans), float64(series.CoreCount), series != &machine.UsageSeries}
}

func (u *subject) describeCPU() string {
	text := fmt.Sprintf("%.2f of %.0f cores busy, %.2f threads waiting for a core",
		u.GetBusyCores(), u.coreCount, u.WaitingCores)
	if u.StealCores >= 0.01 {
		text += fmt.Sprintf(", %.2f cores lost to steal", u.StealCores)
	}
	if u.StoppedPercent > 0 {
		text += fmt.Sprintf(", stopped for %.0f%% of the time", u.StoppedPercent)
	}
	return text
}

func (u *subject) describeMemory() string {
	return fmt.Sprintf("threads waited for memory for %.0f%% of the time", u.MemoryStallPercent)
}

func (u *subject) describeLink() string {
	return fmt.Sprintf("%.0f packets/s and %s MB/s sent, %s ms in the send queue, %.0f drops/s, %.0f retransmissions/s",
		u.SentPacketsPerSecond, formatNumber(u.SentBytesPerSecond/1e6), formatNumber(u.SendQueueMs),
		u.DropsPerSecond, u.RetransmissionsPerSecond)
}

func (u *subject) describeDisk() string {
	return fmt.Sprintf("busy for %.0f%% of the time, %s ms for each operation, %s MB/s written",
		u.DiskBusyPercent, formatNumber(u.DiskOperationMs), formatNumber(u.DiskBytesPerSecond/1e6))
}
