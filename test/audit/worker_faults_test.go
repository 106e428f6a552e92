package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/server/localcell"
)

// workerVariable holds the workerConfig that turns the test binary into a worker.
const workerVariable = "AUDIT_WORKER"

// workerSlot runs one worker process at a time, behind its own proxies.
type workerSlot struct {
	*fixture
	name       string
	random     *rand.Rand
	config     workerConfig
	process    *localcell.Process
	startCount int
}

func formatSlotName(index int) string { return fmt.Sprintf("w%d", index) }

func (f *fixture) newWorkerSlot(index int, seed uint64) *workerSlot {
	slot := &workerSlot{fixture: f, name: formatSlotName(index), random: rand.New(rand.NewPCG(seed, uint64(1+index)))}
	slot.config = workerConfig{Directory: f.directory, IsStable: index == 0 || isUpgradeRun()}
	for _, replica := range f.cell.Replicas {
		l := link{slot.name, replica.Name}
		slot.config.ClientAddresses = append(slot.config.ClientAddresses, f.network.startProxy(f.t, l, replica.ClientAddress))
		slot.config.HTTPAddresses = append(slot.config.HTTPAddresses, f.network.startProxy(f.t, l, replica.HTTPAddress))
	}
	return slot
}

func (s *workerSlot) getLogPath() string { return filepath.Join(s.directory, s.name+".log") }

func (s *workerSlot) startWorker() error {
	s.startCount++
	s.config.Name, s.config.Seed = fmt.Sprintf("%s.%d", s.name, s.startCount), s.random.Uint64()
	encoded, encodeErr := json.Marshal(s.config)
	executable, err := os.Executable()
	if err := errors.Join(encodeErr, err); err != nil {
		return err
	}
	s.process, err = localcell.StartProcess(localcell.ProcessConfig{
		Executable: cmp.Or(*previousWorkerFlag, executable), Environment: []string{workerVariable + "=" + string(encoded)}, LogPath: s.getLogPath(),
	})
	return err
}

// killWorker fails if the worker has printed anything, such as a panic or a data race.
func (s *workerSlot) killWorker() error {
	if output := localcell.ReadLogTail(s.getLogPath()); output != "" || s.process.HasExited() {
		return errors.Join(fmt.Errorf("worker %s failed: %s", s.config.Name, output), s.process.Kill())
	}
	err := s.process.Kill()
	s.recorder.appendRecord(&record{Kind: kindCrash, Start: readClock(), reply: reply{Message: s.config.Name}})
	return err
}

// runWorkers injects worker faults until ctx ends, and then kills the worker.
func (s *workerSlot) runWorkers(ctx context.Context) error {
	err := s.startWorker()
	for err == nil {
		if sleepUntilDone(ctx, time.Second+drawDuration(s.random, 4*time.Second)); ctx.Err() != nil {
			return s.killWorker()
		}
		if !s.config.IsStable {
			err = s.injectFault(ctx)
		}
	}
	return err
}

func (s *workerSlot) injectFault(ctx context.Context) error {
	worker, cell := []string{s.name}, getNames(s.cell.Replicas)
	defer s.network.setTwoWayDelay(worker, cell, 0)
	duration := drawDuration(s.random, 3*time.Second)
	switch pickElement(s.random, "crash", "pause", "lose replies", "delay replies", "delay requests") {
	case "crash":
		if err := s.killWorker(); err != nil {
			return err
		}
		return s.startWorker()
	case "pause":
		err := s.process.Pause()
		sleepUntilDone(ctx, duration)
		return errors.Join(err, s.process.Signal(syscall.SIGCONT))
	case "lose replies":
		s.network.setDelay(cell, worker, blockedDelay)
		defer s.network.resetConnections(s.name)
	case "delay replies":
		// The last renewal is acknowledged late, so a deadline that counts from its receipt is too late.
		s.network.setDelay(cell, worker, 400*time.Millisecond)
		sleepUntilDone(ctx, time.Second)
		s.network.setDelay(worker, cell, blockedDelay)
		duration += time.Second
	case "delay requests":
		s.network.setDelay(worker, shuffleElements(s.random, cell)[s.random.IntN(3):], blockedDelay)
	}
	sleepUntilDone(ctx, duration)
	return nil
}

func sleepUntilDone(ctx context.Context, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(timeout):
	}
}
