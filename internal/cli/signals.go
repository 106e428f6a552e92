package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/protocol/wire"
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

// runUnlessInterrupted calls action, which a signal abandons. It also returns the cause of ctx if a signal was sent before
// action returned, but has not yet cancelled ctx: Ctrl-C ends the input of a pipeline too.
func runUnlessInterrupted(ctx context.Context, action func()) error {
	// The runtime passes on pending signals in the order of their numbers, so this one follows SIGINT and SIGTERM.
	const barrierSignal = syscall.SIGWINCH
	signals, finished := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	defer signal.Stop(signals)
	go func() {
		defer close(finished)
		action()
	}()
	select {
	case <-finished:
		handlePendingSignals()
		signal.Notify(signals, barrierSignal)
		if syscall.Kill(os.Getpid(), barrierSignal) == nil && <-signals != barrierSignal {
			<-ctx.Done()
		}
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// ignoreTermination returns nil if SIGTERM caused err by cancelling ctx. That is how a service manager stops a command
// that has no other end, and it counts any other exit code than 0 as a failure.
func ignoreTermination(ctx context.Context, err error) error {
	if interruption := findInterruption(ctx, err); interruption != nil && interruption.signal == syscall.SIGTERM {
		return nil
	}
	return err
}

// findInterruption returns nil unless a signal caused err by cancelling ctx. A request or a wait that is cut short is
// unavailable, and may name the timeout or the failed attempt that came just before the signal.
func findInterruption(ctx context.Context, err error) *signalError {
	interruption, isSignal := errors.AsType[*signalError](context.Cause(ctx))
	if isSignal && (errors.Is(err, context.Canceled) || errors.Is(err, interruption) || getErrorCode(err) == wire.Code_UNAVAILABLE) {
		return interruption
	}
	return nil
}

// wasInterruptIgnored is read before newSignalContext installs its handler.
var wasInterruptIgnored = signal.Ignored(syscall.SIGINT)

// restoreIgnoredSignals lets a child process inherit the ignored SIGINT and SIGQUIT with which a script
// starts a background command. The Go runtime records only the former.
func restoreIgnoredSignals() {
	if wasInterruptIgnored {
		signal.Ignore(syscall.SIGINT, syscall.SIGQUIT)
	}
}

// maybeRaiseInterrupt ends this process with SIGINT if that signal cancelled ctx and caused exitCode. A shell
// reports the same status for both, but after a normal exit it continues its script or loop despite Ctrl-C.
func maybeRaiseInterrupt(ctx context.Context, exitCode int) {
	interruption, ok := errors.AsType[*signalError](context.Cause(ctx))
	if ok && interruption.signal == syscall.SIGINT && exitCode == exitSignalBase+int(syscall.SIGINT) {
		signal.Reset(syscall.SIGINT)
		_ = raiseSignal(syscall.SIGINT) // Otherwise the caller exits with exitCode.
	}
}
