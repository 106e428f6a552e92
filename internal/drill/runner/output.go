package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/report"
)

const (
	// localDataDirectory holds the replicas' data while a run on one machine lasts.
	localDataDirectory      = "data"
	maxConcurrentFetchCount = 32
	// workerExitTimeout bounds the time that a worker process takes to complete its history.
	workerExitTimeout = 2 * time.Minute
)

// prepareOutputDirectory creates and locks directory and removes the results of an earlier run. It
// deletes nothing in a directory that has no run.json, or other files among those results.
func prepareOutputDirectory(directory string) (lock io.Closer, err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another drill is using the output directory %s: %w", directory, err)
	} else {
		err = removeEarlierResults(directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// generatedPathPattern matches what a run creates in the subdirectories of its output directory.
var generatedPathPattern = regexp.MustCompile(`^(data/data-\d+|history/worker-\d+\.history|logs/(r\d+|r\d+-proxy|worker-\d+)\.log|profiles/\d+-r\d+\.\w+)$`)

func removeEarlierResults(directory string) error {
	_, loadErr := history.LoadRun(directory)
	names := slices.Concat(agent.ResultDirectories, []string{localDataDirectory, report.JSONFileName, report.HTMLFileName, history.RunFileName})
	for _, name := range names {
		if path := findForeignPath(directory, name, loadErr == nil); path != "" {
			return fmt.Errorf("%s exists and is not from an earlier drill: select another output directory", path)
		}
	}
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// findForeignPath returns the path of name in directory, or of an entry in it, that no run created, or "".
func findForeignPath(directory, name string, hasEarlierRun bool) string {
	path := filepath.Join(directory, name)
	if _, err := os.Lstat(path); err == nil && !hasEarlierRun {
		return path
	}
	entries, _ := os.ReadDir(path) // A directory that cannot be read cannot be emptied either.
	for _, entry := range entries {
		if !generatedPathPattern.MatchString(name + "/" + entry.Name()) {
			return filepath.Join(path, entry.Name())
		}
	}
	return ""
}

// collectResults completes the histories, ends all processes and copies the result files. An
// interrupted run skips it, in order to exit at once.
func (r *Runner) collectResults(ctx context.Context) error {
	r.recorder.recordEnd()
	if ctx.Err() != nil {
		return nil
	}
	stopCtx, cancel := context.WithTimeout(ctx, workerExitTimeout)
	defer cancel()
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
	return errors.Join(stopErr, fetchErr)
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
