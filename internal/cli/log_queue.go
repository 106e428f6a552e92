package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/base/logqueue"
)

// logFlushTimeout bounds the wait for standard error at exit.
const logFlushTimeout = 2 * time.Second

// catchBrokenPipe keeps the Go runtime from ending the process at a write to a closed pipe on descriptor 1 or 2.
// A child inherits no handler.
func catchBrokenPipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// queueStandardError keeps command running when its standard error is blocked or closed.
func queueStandardError(command *cobra.Command) *logqueue.Writer {
	catchBrokenPipe()
	queue := logqueue.New(command.ErrOrStderr())
	command.SetErr(queue)
	return queue
}

// flushStandardError writes the lines that remain after queueStandardError, even if ctx has ended.
func flushStandardError(ctx context.Context, command *cobra.Command) {
	if queue, isQueued := command.ErrOrStderr().(*logqueue.Writer); isQueued {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), logFlushTimeout)
		defer cancel()
		queue.Flush(ctx)
	}
}
