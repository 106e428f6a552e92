package agent

import (
	"time"

	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/sampler"
)

func (r *run) listRunningProcesses() (processes []sampler.Process) {
	for _, replica := range r.listReplicas() {
		if process := replica.process.Load(); process != nil && !process.HasExited() {
			processes = append(processes, sampler.Process{
				Name:        replica.listen.Name,
				ID:          process.ID(),
				DiskLimit:   replica.takeDiskLimitUsage(),
				LinkLimit:   r.takeLinkLimitUsage(),
				StoppedTime: time.Duration(replica.stoppedTime.Swap(0)),
			})
		}
	}
	for _, worker := range r.workers.Range {
		if process := worker.(*child).process; !process.HasExited() {
			processes = append(processes, sampler.Process{Name: history.WorkersProcessName, ID: process.ID()})
		}
	}
	return processes
}

func (s *service) StopSampling(_ control.Empty, reply *history.Machine) error {
	return s.useRun(func(r *run) error {
		*reply = r.sampler.Stop()
		return nil
	})
}
