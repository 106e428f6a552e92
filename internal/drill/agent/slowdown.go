package agent

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/script"
)

// SlowReplica replaces the slowdown of a replica.
const SlowReplica control.Method[SlowRequest, control.Empty] = "Agent.SlowReplica"

// SlowRequest lets a replica, across its restarts, run for only Percent of each Period. Percent 0 ends that.
type SlowRequest struct {
	Replica string
	Percent int
	Period  time.Duration
}

func (s *service) SlowReplica(request SlowRequest, _ *control.Empty) error {
	if request.Percent != 0 && (request.Percent < 0 || request.Percent > 100 || request.Period < script.MinSlowPeriod) {
		return fmt.Errorf("%d%% of %v is not a valid slowdown", request.Percent, request.Period)
	}
	return s.useReplica(request.Replica, func(r *replica) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.endSlowdownLocked()
		if request.Percent == 0 {
			return nil
		}
		ctx, cancel := context.WithCancel(s.ctx)
		r.cancelSlowdown = cancel
		runningTime := request.Period * time.Duration(request.Percent) / 100
		r.slowdown.Go(func() { r.stallPeriodically(ctx, runningTime, request.Period-runningTime) })
		return nil
	})
}

func (r *replica) endSlowdownLocked() {
	if r.cancelSlowdown != nil {
		r.cancelSlowdown()
	}
	r.slowdown.Wait()
}

// stallPeriodically stops the process as a CPU quota or a busy host does, and needs no privilege for that.
func (r *replica) stallPeriodically(ctx context.Context, runningTime, stalledTime time.Duration) {
	for clock.Sleep(ctx, runningTime) == nil {
		process := r.process.Load()
		if process == nil {
			continue
		}
		start := clock.Now()
		// A signal to a child cannot fail, and the end of ctx only shortens the stall.
		_ = errors.Join(
			process.signalUnlessPaused(syscall.SIGSTOP), clock.Sleep(ctx, stalledTime),
			process.signalUnlessPaused(syscall.SIGCONT))
		r.stoppedTime.Add(int64(clock.Now() - start))
	}
}

func (p *replicaProcess) signalUnlessPaused(signal syscall.Signal) error {
	p.pauseMutex.Lock()
	defer p.pauseMutex.Unlock()
	if p.isPaused.Load() {
		return nil
	}
	return p.Signal(signal)
}

func (p *replicaProcess) setPaused(isPaused bool) error {
	p.pauseMutex.Lock()
	defer p.pauseMutex.Unlock()
	p.isPaused.Store(isPaused)
	if isPaused {
		return p.Pause()
	}
	return p.Signal(syscall.SIGCONT)
}
