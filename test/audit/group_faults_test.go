package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const exitCodeLockLost = 9

// groupSlot runs one shard worker at a time. All have the name of the slot.
type groupSlot struct {
	*workerSlot
	binary, python string
	faults         []string
}

func getSlotName(processName string) string { return strings.Split(processName, ".")[0] }

func (s *groupSlot) startProcess() error {
	s.startCount++
	s.config.Name = fmt.Sprintf("%s.%d", s.name, s.startCount)
	encoded, encodeErr := json.Marshal(s.config)
	executable, err := os.Executable()
	if err := errors.Join(encodeErr, err); err != nil {
		return err
	}
	command := map[string][]string{
		interfaceGo:     {executable},
		interfacePython: {s.python, "-B", "../../clients/python/tests/audit_worker.py", string(encoded)},
		interfaceCommand: {
			s.binary, "shards", "run", groupPath, "--endpoints", strings.Join(s.config.ClientAddresses, ","), "--timeout", "10m",
			"--name", s.name, "--value", s.config.Name, "--lease", s.config.Lease.String(), "--", executable,
		},
	}[s.config.GroupInterface]
	s.process, err = localcell.StartProcess(localcell.ProcessConfig{
		Executable: command[0], Arguments: command[1:], LogPath: s.getLogPath(),
		Environment: []string{workerVariable + "=" + string(encoded), "PYTHONPATH=../../clients/python/src"},
	})
	return err
}

// restartIfExited accepts only the exit of a "lockcell shards run" that has lost its session.
func (s *groupSlot) restartIfExited() error {
	if !s.process.HasExited() {
		return nil
	}
	if exit, hasCode := errors.AsType[*exec.ExitError](s.process.Wait()); !hasCode || exit.ExitCode() != exitCodeLockLost {
		return errors.Join(fmt.Errorf("worker %s exited: %s", s.config.Name, localcell.ReadLogTail(s.getLogPath())), s.process.Wait())
	}
	return s.startProcess()
}

func (s *groupSlot) injectGroupFault(ctx context.Context) error {
	sleepUntilDone(ctx, drawDuration(s.random, 6*time.Second))
	if err := s.restartIfExited(); err != nil || ctx.Err() != nil {
		return err
	}
	worker, cell := []string{s.name}, getNames(s.cell.Replicas)
	defer s.network.setTwoWayDelay(worker, cell, 0)
	duration := drawDuration(s.random, 2*groupLease)
	switch pickElement(s.random, s.faults...) {
	case "crash":
		return errors.Join(s.process.Kill(), s.startProcess())
	case "replace":
		previous, name := s.process, s.config.Name
		err := errors.Join(s.startProcess(), previous.Signal(syscall.SIGTERM))
		select {
		case <-previous.Exited():
			return err
		case <-time.After(celltest.Timeout):
			return errors.Join(fmt.Errorf("worker %s did not exit after SIGTERM", name), previous.Kill())
		}
	case "pause":
		if s.process.Pause() == nil { // It fails if the process has exited.
			sleepUntilDone(ctx, duration)
		}
		return s.process.Signal(syscall.SIGCONT)
	case "lose replies":
		s.network.setDelay(cell, worker, blockedDelay)
		defer s.network.resetConnections(s.name)
	case "partition":
		s.network.setTwoWayDelay(worker, cell, blockedDelay)
	}
	sleepUntilDone(ctx, duration)
	return nil
}

// changeGroup never cordons the first slot, so that every shard can have an owner.
// It revokes only sessions that expire soon.
func (f *groupFixture) changeGroup(ctx context.Context) error {
	operator, random := f.operator, f.operatorRandom
	group, err := operator.GetGroup(ctx, groupPath)
	if err != nil {
		return err
	}
	name, index := formatSlotName(1+random.IntN(len(f.slots)-1)), random.IntN(min(group.ShardCount, 4))
	switch pickElement(random, "resize", "resize", "resize", "cordon", "uncordon", "uncordon", "uncordon", "pin", "pin", "unpin", "revoke") {
	case "resize":
		return operator.ResizeGroup(ctx, groupPath, 1+random.IntN(maxShardCount))
	case "cordon":
		return operator.CordonWorker(ctx, groupPath, name)
	case "uncordon":
		return operator.UncordonWorker(ctx, groupPath, name)
	case "pin":
		return operator.PinShard(ctx, groupPath, index, name)
	case "revoke":
		slot := pickElement(random, f.slots...)
		workerIndex := slices.IndexFunc(group.Workers, func(w client.WorkerInfo) bool { return w.Name == slot.name })
		if workerIndex >= 0 && slot.config.Lease == groupLease {
			err = operator.RevokeSession(ctx, group.Workers[workerIndex].SessionID)
		}
		if errors.Is(err, client.ErrSessionExpired) {
			return nil
		}
		return err
	default:
		return operator.UnpinShard(ctx, groupPath, index)
	}
}
