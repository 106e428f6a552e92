package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
)

const statusTimeout = 2 * time.Second

// observeStatus returns an error only if a process exited by itself.
func (r *replica) observeStatus(ctx context.Context) (Observation, error) {
	var observation Observation
	switch process := r.process.Load(); {
	case process == nil || process.HasExited():
		observation.Problem = "the process is not running"
	case process.isPaused.Load():
		observation.Problem = "the process is paused"
	default:
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		status, err := r.admin.GetStatus(ctx)
		if err != nil {
			status = system.Status{Problem: err.Error()}
		}
		observation = Observation{Status: status, ProcessID: process.ID()}
	}
	observation.Time = clock.Now()
	wallClockOffset := time.Now().UnixNano() - int64(observation.Time)
	election := &observation.Election
	for _, instant := range []*int64{&election.LastHeartbeat, &election.Suspected, &election.LeaseEnded, &election.Elected, &election.FirstCommit} {
		if *instant != 0 {
			*instant -= wallClockOffset
		}
	}
	return observation, r.checkUnexpectedExit()
}

// sampleResources leaves out whatever it cannot read, since the process can exit at any time.
func (r *replica) sampleResources(ctx context.Context) history.ResourceSample {
	process := r.process.Load()
	if process == nil || process.HasExited() {
		return history.ResourceSample{}
	}
	proc, err := procfs.NewProc(process.ID())
	if err != nil {
		return history.ResourceSample{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return history.ResourceSample{}
	}
	sample := history.ResourceSample{
		Replica: r.listen.Name, ProcessID: process.ID(), Time: clock.Now(),
		CPU: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: uint64(stat.ResidentMemory()),
		DiskBytes: measureDirectoryBytes(r.getDataDirectory()),
	}
	if packets, err := r.packets.readCounts(proc); err == nil {
		sample.ReceivedPackets, sample.SentPackets = packets.received, packets.sent
	}
	if descriptorCount, err := proc.FileDescriptorsLen(); err == nil {
		sample.Descriptors = uint64(descriptorCount)
	}
	if admin, isSupported := r.admin.(system.ProfilingAdmin); isSupported && !process.isPaused.Load() {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		usage, _ := admin.ReadUsage(ctx)
		sample.Goroutines, sample.HeapBytes, sample.StoredBytes = usage.GoroutineCount, usage.HeapBytes, usage.StoredBytes
		sample.SentBytesByPeer = usage.SentBytesByPeer
	}
	return sample
}

func measureDirectoryBytes(directory string) (totalBytes uint64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			totalBytes += uint64(info.Size())
		}
		return nil
	})
	return totalBytes
}

func (r *replica) captureProfile(ctx context.Context, request ProfileRequest) error {
	admin, isSupported := r.admin.(system.ProfilingAdmin)
	if !isSupported || !slices.Contains(script.ProfileKinds, request.Kind) {
		return fmt.Errorf("system %s has no profile of kind %q", r.run.system.Name(), request.Kind)
	}
	path, err := r.run.prepareResultPath(profileDirectory, fmt.Sprintf("%d-%s.%s", request.Number, r.listen.Name, request.Kind))
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := errors.Join(admin.WriteProfile(ctx, file, request.Kind, request.Duration), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
