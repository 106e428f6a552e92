package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/system"
)

const (
	// The interval between two status requests to a replica grows with the size of the cell.
	statusIntervalPerReplica = 8 * time.Millisecond
	resourceSampleInterval   = time.Second
)

// startMonitors records primaries, restarts and resource use, and fails the run if a replica exits by itself.
func (c *cell) startMonitors(ctx context.Context) {
	statusInterval := time.Duration(max(c.plan.replicaCount, 3)) * statusIntervalPerReplica
	for _, r := range c.replicas {
		interval := statusInterval
		if r.IsGatewayOnly {
			// Its status shows no election.
			interval = max(interval, time.Duration(len(c.replicas))*statusIntervalPerReplica)
		}
		c.background.Go(func() error {
			return runPeriodically(ctx, interval, func() error {
				if c.isCPULimited.Load() {
					_ = clock.Sleep(ctx, limitedStatusInterval) // The request fails too if ctx has ended.
				}
				_, err := c.observeReplica(ctx, r)
				return err
			})
		})
		c.background.Go(func() error {
			return runPeriodically(ctx, max(resourceSampleInterval, 10*statusInterval), func() error { return c.sampleReplica(ctx, r) })
		})
	}
}

func (c *cell) sampleReplica(ctx context.Context, r *replica) error {
	sample, err := callAgent(ctx, r.machine, agent.SampleReplica, r.Name)
	if err == nil && sample.ProcessID != 0 {
		sample.Time = r.machine.clock.convertTime(sample.Time)
		c.recorder.update(func(run *history.Run) { run.Samples = append(run.Samples, sample) })
	}
	return err
}

// observeReplica returns the status of r and records what is new in it. It is safe for concurrent use.
func (c *cell) observeReplica(ctx context.Context, r *replica) (system.Status, error) {
	requestedAt := clock.Now()
	observation, err := callAgent(ctx, r.machine, agent.ObserveReplica, r.Name)
	if err != nil {
		return system.Status{}, err
	}
	c.recorder.recordCellVersion(observation.Version)
	convert := func(instant int64) time.Duration { return r.machine.clock.convertTime(time.Duration(instant)) }
	observedAt := convert(int64(observation.Time))
	if election := observation.Election; observation.IsPrimary && c.isFormed.Load() && c.isVoter(r) {
		c.recorder.recordPrimary(history.PrimaryChange{
			Replica: r.Name, Term: c.termOffset.Load() + observation.Term, Observed: observedAt,
			LastHeartbeat: convert(election.LastHeartbeat), Suspected: convert(election.Suspected), LeaseEnded: convert(election.LeaseEnded),
			Elected: convert(election.Elected), FirstCommit: convert(election.FirstCommit),
		})
	}
	if r.IsStandby {
		c.recordStandbySample(r, observation.Status, requestedAt)
	}
	// A replica that is not ready may be replaying the membership from before its removal.
	if observation.IsReady && observation.IsVoter {
		c.recorder.recordPromotion(r.Name, requestedAt)
	}
	restart := r.restart.Load()
	if restart != nil && observation.IsReady && observation.ProcessID == restart.processID && r.restart.CompareAndSwap(restart, nil) {
		c.recorder.update(func(run *history.Run) {
			run.Restarts[restart.index].Ready, run.Restarts[restart.index].ReadyRevision = observedAt, observation.Revision
		})
	}
	return observation.Status, nil
}

// observeReplicas returns the current status of every member that isSelected accepts.
func (c *cell) observeReplicas(ctx context.Context, isSelected func(*replica) bool) (map[*replica]system.Status, error) {
	var mutex sync.Mutex
	statuses := map[*replica]system.Status{}
	err := runConcurrently(ctx, c.selectReplicas(isSelected), func(ctx context.Context, r *replica) error {
		status, err := c.observeReplica(ctx, r)
		mutex.Lock()
		defer mutex.Unlock()
		statuses[r] = status
		return err
	})
	return statuses, err
}

// selectPrimary returns the ready primary of the highest reported term.
func selectPrimary(statuses map[*replica]system.Status) (*replica, error) {
	var highestTerm uint64
	for _, status := range statuses {
		highestTerm = max(highestTerm, status.Term)
	}
	problem := ""
	for r, status := range statuses {
		if status.IsPrimary && status.IsReady && status.Term == highestTerm {
			return r, nil
		} else if status.Problem != "" {
			problem = fmt.Sprintf(" (%s: %s)", r.Name, status.Problem)
		}
	}
	return nil, fmt.Errorf("none of the %d replicas without a fault is the primary%s", len(statuses), problem)
}

func (c *cell) findPrimary(ctx context.Context) (*replica, error) {
	statuses, err := c.observeReplicas(ctx, func(r *replica) bool { return c.isVoter(r) && c.isAvailable(r) })
	if err != nil {
		return nil, err
	}
	return selectPrimary(statuses)
}

func (c *cell) waitForPrimary(ctx context.Context, timeout time.Duration) (primary *replica, err error) {
	err = waitUntil(ctx, timeout, "wait for a primary", func(ctx context.Context) (err error) {
		primary, err = c.findPrimary(ctx)
		return err
	})
	return primary, err
}

func (c *cell) waitUntilHealthy(ctx context.Context, timeout time.Duration) error {
	return waitUntil(ctx, timeout, "wait until the cell is healthy", c.checkHealth)
}

// checkHealth returns nil if every member without a fault is ready, and one is the primary. After a promotion,
// the old voters must know that they are replaced.
func (c *cell) checkHealth(ctx context.Context) error {
	statuses, err := c.observeReplicas(ctx, c.isAvailable)
	if err != nil {
		return err
	}
	for r, status := range statuses {
		if c.isReplaced(r) {
			if delete(statuses, r); !status.IsReplaced {
				return fmt.Errorf("replica %s has not learned of the promotion", r.Name)
			}
		} else if !status.IsReady {
			return fmt.Errorf("replica %s is not ready: %s", r.Name, status.Problem)
		}
	}
	_, err = selectPrimary(statuses)
	return err
}

// recordFinalStates records the state checksum of every replica at one applied index. The index can
// still advance while sessions of crashed workers exist, so it collects states until an index is complete.
func (c *cell) recordFinalStates(ctx context.Context) error {
	if len(c.replicas) == 0 || c.plan.open.System != system.Lockcell {
		return nil
	}
	if err := c.waitUntilHealthy(ctx, recoveryTimeout); err != nil {
		return err
	}
	members := c.selectReplicas(func(r *replica) bool { return !c.isReplaced(r) })
	statusesByIndex := map[uint64]map[*replica]system.Status{}
	return waitUntil(ctx, stepTimeout, "compare the states of the replicas", func(ctx context.Context) error {
		statuses, err := c.observeReplicas(ctx, func(r *replica) bool { return !c.isReplaced(r) && c.isAvailable(r) })
		for r, status := range statuses {
			if statusesByIndex[status.AppliedIndex] == nil {
				statusesByIndex[status.AppliedIndex] = map[*replica]system.Status{}
			}
			atIndex := statusesByIndex[status.AppliedIndex]
			if atIndex[r] = status; len(atIndex) == len(members) && status.AppliedIndex != 0 {
				c.recordStates(members, atIndex)
				return nil
			}
		}
		return errors.Join(err, errors.New("the replicas have not reported a common applied index"))
	})
}

func (c *cell) recordStates(members []*replica, statuses map[*replica]system.Status) {
	c.recorder.update(func(run *history.Run) {
		for _, r := range members {
			status := statuses[r]
			run.FinalStates = append(run.FinalStates, history.ReplicaState{
				Replica: r.Name, AppliedIndex: status.AppliedIndex, Revision: status.Revision, Checksum: status.Checksum,
			})
		}
	})
}
