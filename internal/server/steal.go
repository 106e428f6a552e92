package server

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
)

const (
	stealInterval = 500 * time.Millisecond
	// stealWindowCount intervals are short enough for a restarted voter to measure before the next election.
	stealWindowCount = 4
	// baseBusyCores is added to the machine's work, so that the steal of an idle machine does not count.
	baseBusyCores = 0.5
)

// reportMachineSpeed tells the voter how much the hypervisor slows its machine, and how many of its packets arrive. It
// returns if the system has no /proc/stat.
func (s *server) reportMachineSpeed(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	var window []procfs.CPUStat
	for ; err == nil; err = clock.Sleep(ctx, stealInterval) {
		stat, readError := proc.Stat()
		if readError != nil {
			continue // The process can be out of descriptors.
		}
		window = append(window[max(len(window)-stealWindowCount, 0):], stat.CPUTotal)
		if len(window) > 1 {
			slowdown := computeSlowdown(window[0], stat.CPUTotal, time.Duration(len(window)-1)*stealInterval)
			s.inbox.PutWithoutWakeup(node.CoreFunc{Run: func(core *replica.Core) {
				core.SetCPUSlowdown(slowdown)
				core.SetDeliveryRatio(s.mesh.GetDeliveryRatio())
			}})
		}
	}
}

// computeSlowdown returns the factor by which steal has lengthened the work of duration, which is at least 1.
func computeSlowdown(first, last procfs.CPUStat, duration time.Duration) float32 {
	sumBusySeconds := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	busySeconds := max(sumBusySeconds(last)-sumBusySeconds(first), 0) + baseBusyCores*duration.Seconds()
	return float32(1 + max(last.Steal-first.Steal, 0)/busySeconds)
}
