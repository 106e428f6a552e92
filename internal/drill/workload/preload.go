package workload

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/base/clock"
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

// selectBlocks returns the indexes of the slice's blocks of filesPerDirectory files.
func selectBlocks(fileCount int, slice Slice) []int {
	return slice.selectIndexes((fileCount + filesPerDirectory - 1) / filesPerDirectory)
}

// fileRange describes new files with the reference size distribution.
type fileRange struct {
	firstIndex, endIndex int
	formatPath           func(index int) string
	contents             *contentSource
	createdCount         *atomic.Int64
}

func (h *Host) preloadFiles(ctx context.Context, preload *Preload) error {
	if err := preload.Slice.validate(); err != nil {
		return err
	}
	// The top bit separates these streams from those of tasks.
	streamID := 1<<63 | uint64(preload.FirstIndex)<<24 | uint64(preload.Slice.Index)
	return h.createFileRange(ctx, &preload.Environment, preload.Slice, &fileRange{
		firstIndex:   preload.FirstIndex,
		endIndex:     preload.Environment.PreloadedFileCount,
		formatPath:   func(index int) string { return formatDatasetPath(preload.Environment.Prefix, index) },
		contents:     &contentSource{seed: preload.Environment.Seed, streamID: streamID},
		createdCount: &h.preloadedFileCount,
	})
}

// createFiles creates the slice's share of fileCount files of the task.
func (r *taskRun) createFiles(ctx context.Context, fileCount int, formatPath func(index int) string) error {
	files := &fileRange{endIndex: fileCount, formatPath: formatPath, contents: r.contents, createdCount: new(atomic.Int64)}
	return r.host.createFileRange(ctx, &r.Environment, r.Slice, files)
}

func (h *Host) createFileRange(ctx context.Context, environment *Environment, slice Slice, files *fileRange) error {
	blocks := selectBlocks(files.endIndex, slice)
	if len(blocks) == 0 {
		return nil
	}
	return h.useClient(ctx, environment, slice, 0, func(client Client) error {
		return runConcurrently(ctx, getBulkConcurrency(slice), blocks, func(ctx context.Context, blockIndex int) error {
			return files.createBlock(ctx, client, blockIndex)
		})
	})
}

func (f *fileRange) createBlock(ctx context.Context, client Client, blockIndex int) error {
	firstIndex := max(blockIndex*filesPerDirectory, f.firstIndex)
	endIndex := min((blockIndex+1)*filesPerDirectory, f.endIndex)
	random := newRandom(f.contents.seed, uint64(firstIndex))
	for index := firstIndex; index < endIndex; {
		files := make([]File, 0, maxPreloadBatchFiles)
		for batchBytes := 0; index < endIndex && len(files) < cap(files) && batchBytes < maxPreloadBatchBytes; index++ {
			content := f.contents.generateContent(drawFileSize(random))
			files = append(files, File{f.formatPath(index), content})
			batchBytes += len(content)
		}
		if err := client.CreateFiles(ctx, files); err != nil {
			return fmt.Errorf("create %d files from %q: %w", len(files), files[0].Path, err)
		}
		f.createdCount.Add(int64(len(files)))
	}
	return nil
}

// runAudit does nothing for a system whose history is not checked.
func (h *Host) runAudit(ctx context.Context, audit *Audit) error {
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
		h.history.Write(&history.Record{
			Kind: history.KindAudit, Sent: start, Completed: clock.Now(), Revision: revision, Value: uint64(audit.Slice.Count),
		})
		return nil
	})
}

// auditDataset lists the slice's directories. A listing returns stored checksums, so one file of each
// directory is also read in full.
func auditDataset(ctx context.Context, audit *Audit, client Client, auditor Auditor) error {
	environment := &audit.Environment
	directories := selectBlocks(environment.PreloadedFileCount, audit.Slice)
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
	directory := formatTasksDirectory(audit.Environment.Prefix)
	if audit.Slice.Index != 0 {
		return auditor.ListFiles(ctx, directory+"/empty")
	}
	if _, err := auditor.ListLocks(ctx, directory); err != nil {
		return 0, err
	}
	return auditor.ListFiles(ctx, directory)
}
