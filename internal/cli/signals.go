package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// signalError is the cause of a context that a signal cancelled.
type signalError struct {
	signal syscall.Signal
}

func (e *signalError) Error() string { return "interrupted by " + unix.SignalName(e.signal) }

// newSignalContext returns a context that the first SIGINT or SIGTERM cancels with a signalError.
// A second signal has its default action, so it ends a command that is slow to shut down.
func newSignalContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		defer signal.Stop(signals)
		select {
		case received := <-signals:
			number, _ := received.(syscall.Signal)
			cancel(&signalError{signal: number})
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}
