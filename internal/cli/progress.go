package cli

import (
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"
)

const progressInterval = time.Second

// newProgressLimiter returns a limiter whose first action is after interval, so a short job prints nothing.
func newProgressLimiter(interval time.Duration) *rate.Sometimes {
	limiter := &rate.Sometimes{Interval: interval}
	limiter.Do(func() {})
	return limiter
}

// newBackupProgress returns a function that prints a note for each progressInterval that passes.
func newBackupProgress(output *printer, verb string) func(doneBytes, totalBytes uint64) {
	notes := newProgressLimiter(progressInterval)
	return func(doneBytes, totalBytes uint64) {
		notes.Do(func() {
			if totalBytes < doneBytes {
				output.printNote("%s %d MiB", verb, doneBytes>>20)
			} else {
				output.printNote("%s %d of about %d MiB", verb, doneBytes>>20, totalBytes>>20)
			}
		})
	}
}

// progressReader reports the bytes read so far, and fails once its context is done.
type progressReader struct {
	ctx                   context.Context
	source                io.Reader
	report                func(doneBytes, totalBytes uint64)
	readBytes, totalBytes uint64
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, err
	}
	count, err := r.source.Read(buffer)
	r.readBytes += uint64(count)
	r.report(r.readBytes, r.totalBytes)
	return count, err
}
