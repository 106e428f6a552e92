package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	maxConcurrentFetchCount = 32
	// workerExitTimeout bounds the time that a worker process takes to complete its history.
	workerExitTimeout = 2 * time.Minute
)

// collectResults completes the histories, ends all processes and copies the result files. An
// interrupted run skips it, in order to exit at once.
func (r *Runner) collectResults(ctx context.Context) error {
	r.recorder.recordEnd()
	if ctx.Err() != nil {
		return nil
	}
	stopCtx, cancel := context.WithTimeout(ctx, workerExitTimeout)
	defer cancel()
	usageErr := r.collectUsage(ctx)
	stopErr := r.workers.stopProcesses(stopCtx)
	if r.config.Inventory != nil {
		r.recorder.printEvent("collecting the results of %d agents", len(r.machines))
	}
	permits := semaphore.NewWeighted(maxConcurrentFetchCount)
	fetchErr := runOnAll(r.machines, func(m *machine) error {
		if err := permits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer permits.Release(1)
		return m.fetchResults(ctx, r.config.OutputDirectory)
	})
	r.recorder.update(func(run *history.Run) { run.Files = r.workers.describeFiles() })
	return errors.Join(usageErr, stopErr, fetchErr)
}

func (m *machine) fetchResults(ctx context.Context, outputDirectory string) error {
	paths, err := callAgent(ctx, m, agent.FinishRun, control.Empty{})
	if err != nil || m.isLocal {
		return err
	}
	if err := m.sampleClock(ctx, clockBurstSampleCount); err != nil {
		return err
	}
	for index, path := range paths {
		if !filepath.IsLocal(path) || !slices.Contains(agent.ResultDirectories, filepath.Dir(path)) {
			return fmt.Errorf("agent %s lists the invalid result file %q", m.Address, path)
		}
		if err := m.fetchFile(ctx, index, filepath.Join(outputDirectory, path)); err != nil {
			return fmt.Errorf("fetch %s: %w", path, err)
		}
	}
	m.stopHeartbeats()
	return nil
}

func (m *machine) fetchFile(ctx context.Context, fileIndex int, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	var block []byte
	for offset := int64(0); offset == 0 || len(block) == agent.ResultBlockBytes; offset += agent.ResultBlockBytes {
		compressed, err := callAgent(ctx, m, agent.ReadResult, agent.ReadResultRequest{FileIndex: fileIndex, Offset: offset})
		if err != nil {
			return err
		}
		if block, err = s2.Decode(block, compressed); err != nil {
			return err
		}
		if _, err := file.Write(block); err != nil {
			return err
		}
	}
	return file.Close()
}
