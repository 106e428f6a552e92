package driver

import (
	"context"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Watch is a call with a series of responses.
type Watch struct {
	driver *Driver
	scope  context.Context
	cancel context.CancelCauseFunc
	call   *clientcore.Call
	signal <-chan struct{}
}

// StartWatch starts request, unless ctx has ended. The watch lasts until scope ends. The caller must call Close.
func (d *Driver) StartWatch(ctx, scope context.Context, request *wire.Request) *Watch {
	w := &Watch{driver: d}
	w.scope, w.cancel = context.WithCancelCause(scope)
	w.call, w.signal = d.startCall(ctx, w.scope, request)
	return w
}

// Receive returns the next batch. One goroutine at a time may call it. After ctx has ended, the watch stays
// usable with another context.
func (w *Watch) Receive(ctx context.Context) (*wire.WatchBatch, *clientcore.Failure) {
	for {
		if batch, failure := w.poll(getStopCause(ctx, w.scope)); batch != nil || failure != nil {
			return batch, failure
		}
		waitForSignal(ctx, w.scope, w.signal)
	}
}

func (w *Watch) poll(stopCause error) (*wire.WatchBatch, *clientcore.Failure) {
	now := w.driver.lock()
	defer w.driver.unlock()
	if stopCause != nil {
		return nil, &clientcore.Failure{Outcome: clientcore.NotExecuted, Reply: w.call.LastError(), Cause: stopCause}
	}
	if batch := w.driver.pool.TakeBatch(w.call, now); batch != nil {
		return batch, nil
	}
	return nil, w.call.Failure
}

// Close ends the watch. Receive then fails with cause.
func (w *Watch) Close(cause error) {
	w.cancel(cause)
	w.driver.cancelCall(w.call, cause)
}
