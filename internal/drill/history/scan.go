package history

import (
	"context"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// cancellationCheckRecords is how many records Scan reads between checks of its context.
const cancellationCheckRecords = 4096

// Visitor receives the records of whole files, one file after another, on one goroutine.
type Visitor interface {
	// Visit receives record number recordIndex of Run.Files[fileIndex], with its times converted
	// to the runner's clock. It must not retain record.
	Visit(fileIndex, recordIndex int, record *Record)
}

// Scan reads the history files of run in parallel, with one visitor from newVisitor for each
// goroutine. It returns at least one visitor, and one error for each file that it could not read to
// its end.
func Scan[V Visitor](ctx context.Context, directory string, run *Run, newVisitor func() V) ([]V, []error) {
	visitors := make([]V, max(1, min(runtime.GOMAXPROCS(0), len(run.Files))))
	errorByFile := make([]error, len(run.Files))
	var startedCount atomic.Int64
	var group sync.WaitGroup
	for index := range visitors {
		visitors[index] = newVisitor()
		group.Go(func() {
			for {
				fileIndex := int(startedCount.Add(1)) - 1
				if fileIndex >= len(run.Files) {
					return
				}
				errorByFile[fileIndex] = scanFile(ctx, directory, run.Files[fileIndex], fileIndex, visitors[index])
			}
		})
	}
	group.Wait()
	var failures []error
	for _, err := range errorByFile {
		if err != nil {
			failures = append(failures, err)
		}
	}
	return visitors, failures
}

func scanFile(ctx context.Context, directory string, file File, fileIndex int, visitor Visitor) error {
	recordIndex := 0
	return ReadFile(filepath.Join(directory, file.Path), func(record *Record) error {
		if recordIndex%cancellationCheckRecords == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		for _, reading := range [...]*time.Duration{&record.Intended, &record.Sent, &record.Completed} {
			if *reading != 0 {
				*reading += file.ClockOffset
			}
		}
		visitor.Visit(fileIndex, recordIndex, record)
		recordIndex++
		return nil
	})
}
