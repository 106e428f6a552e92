package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/control"
)

// LimitCPU returns the new limit in cores.
const LimitCPU control.Method[LimitCPURequest, float64] = "Agent.LimitCPU"

// LimitCPURequest limits a replica, across its restarts, to Percent of the CPU that it uses during the next
// MeasurementTime. Percent 0 removes the limit.
type LimitCPURequest struct {
	Replica         string
	Percent         int
	MeasurementTime time.Duration
}

func (s *service) LimitCPU(request LimitCPURequest, coreCount *float64) error {
	return s.useReplica(request.Replica, func(r *replica) (err error) {
		*coreCount, err = r.limitCPU(s.ctx, request)
		return err
	})
}

func (r *replica) limitCPU(ctx context.Context, request LimitCPURequest) (coreCount float64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.removeCPULimitLocked(); err != nil || request.Percent == 0 {
		return 0, err
	}
	first := r.sampleResources(ctx)
	if err := clock.Sleep(ctx, request.MeasurementTime); err != nil {
		return 0, err
	}
	last := r.sampleResources(ctx)
	if last.ProcessID == 0 {
		return 0, fmt.Errorf("replica %s is not running", r.listen.Name)
	}
	coreCount = float64(last.CPU-first.CPU) / float64(last.Time-first.Time) * float64(request.Percent) / 100
	r.cpuGroup, err = newCPUGroup(coreCount)
	if err != nil {
		return 0, fmt.Errorf("create a cgroup for replica %s: %w", r.listen.Name, err)
	}
	return coreCount, r.applyCPULimitLocked()
}

// applyCPULimitLocked follows each start of the replica's process.
func (r *replica) applyCPULimitLocked() error {
	if r.cpuGroup == nil {
		return nil
	}
	return r.cpuGroup.addProcess(r.process.Load().ID())
}

func (r *replica) removeCPULimitLocked() (err error) {
	if r.cpuGroup == nil {
		return nil
	}
	err = r.cpuGroup.remove()
	r.cpuGroup = nil
	return err
}
