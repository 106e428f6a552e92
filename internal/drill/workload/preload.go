package workload

import (
	"context"
	"fmt"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	maxPreloadBatchFiles = 125
	// maxPreloadBatchBytes ends a batch early. With one more file of the maximum size, the batch still
	// fits a 1 MiB request.
	maxPreloadBatchBytes = 512 << 10
	// bulkConcurrency is the number of preload transactions or audit pages in flight from all Hosts.
	bulkConcurrency = 32
)

func getBulkConcurrency(slice Slice) int { return max(bulkConcurrency/slice.Count, 1) }

// selectDatasetDirectories returns the indexes of the slice's directories of preloaded files.
func selectDatasetDirectories(environment *Environment, slice Slice) []int {
	return slice.selectIndexes((environment.PreloadedFileCount + filesPerDirectory - 1) / filesPerDirectory)
}

func (h *Host) preloadFiles(ctx context.Context, preload *Preload) error {
	if err := preload.Slice.validate(); err != nil {
		return err
	}
	// The top bit separates these streams from those of tasks.
	streamID := 1<<63 | uint64(preload.FirstIndex)<<24 | uint64(preload.Slice.Index)
	return h.createDataset(ctx, preload, &contentSource{seed: preload.Environment.Seed, streamID: streamID})
}

func (h *Host) createDataset(ctx context.Context, preload *Preload, contents *contentSource) error {
	directories := selectDatasetDirectories(&preload.Environment, preload.Slice)
	if len(directories) == 0 {
		return nil
	}
	return h.useClient(ctx, &preload.Environment, preload.Slice, 0, func(client Client) error {
		return runConcurrently(ctx, getBulkConcurrency(preload.Slice), directories, func(ctx context.Context, directoryIndex int) error {
			return createDatasetDirectory(ctx, client, preload, contents, directoryIndex)
		})
	})
}

func createDatasetDirectory(ctx context.Context, client Client, preload *Preload, contents *contentSource, directoryIndex int) error {
	firstIndex := max(directoryIndex*filesPerDirectory, preload.FirstIndex)
	endIndex := min((directoryIndex+1)*filesPerDirectory, preload.Environment.PreloadedFileCount)
	random := newRandom(preload.Environment.Seed, uint64(firstIndex))
	for index := firstIndex; index < endIndex; {
		files := make([]File, 0, maxPreloadBatchFiles)
		for batchBytes := 0; index < endIndex && len(files) < cap(files) && batchBytes < maxPreloadBatchBytes; index++ {
			content := contents.generateContent(drawFileSize(random))
			files = append(files, File{formatDatasetPath(preload.Environment.Prefix, index), content})
			batchBytes += len(content)
		}
		if err := client.CreateFiles(ctx, files); err != nil {
			return fmt.Errorf("preload %d files from %q: %w", len(files), files[0].Path, err)
		}
	}
	return nil
}

// audit does nothing for a system whose history is not checked.
func (h *Host) audit(ctx context.Context, audit *Audit) error {
	if err := audit.Slice.validate(); err != nil {
		return err
	}
	return h.useClient(ctx, &audit.Environment, audit.Slice, history.FlagAudit, func(client Client) error {
		auditor, isAuditor := client.(Auditor)
		if !isAuditor {
			return nil
		}
		start := clock.Now()
		if err := auditDataset(ctx, audit, client, auditor); err != nil {
			return fmt.Errorf("audit the preloaded files: %w", err)
		}
		revision, err := auditTasks(ctx, audit, auditor)
		if err != nil {
			return fmt.Errorf("audit the files and locks of the tasks: %w", err)
		}
		h.history.Write(&history.Record{Kind: history.KindAudit, Sent: start, Completed: clock.Now(), Revision: revision})
		return nil
	})
}

// auditDataset lists the slice's directories. A listing returns stored checksums, so one file of each
// directory is also read in full.
func auditDataset(ctx context.Context, audit *Audit, client Client, auditor Auditor) error {
	environment := &audit.Environment
	directories := selectDatasetDirectories(environment, audit.Slice)
	return runConcurrently(ctx, getBulkConcurrency(audit.Slice), directories, func(ctx context.Context, directoryIndex int) error {
		if _, err := auditor.ListFiles(ctx, formatDatasetDirectory(environment.Prefix, directoryIndex)); err != nil {
			return err
		}
		sampleIndex := directoryIndex*filesPerDirectory + newRandom(environment.Seed, uint64(directoryIndex)).IntN(filesPerDirectory)
		_, err := client.Get(ctx, formatDatasetPath(environment.Prefix, min(sampleIndex, environment.PreloadedFileCount-1)))
		return ignoreError(err, ErrNotFound) // The checker reports a missing file.
	})
}

// auditTasks returns the cell's revision. Only the first slice lists the files and locks of the tasks;
// the others list an empty directory.
func auditTasks(ctx context.Context, audit *Audit, auditor Auditor) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	directory := formatTasksDirectory(audit.Environment.Prefix)
	if audit.Slice.Index != 0 {
		return auditor.ListFiles(ctx, directory+"/empty")
	}
	if err := auditor.ListLocks(ctx, directory); err != nil {
		return 0, err
	}
	return auditor.ListFiles(ctx, directory)
}
