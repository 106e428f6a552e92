package datadir

import "github.com/rookline/lockcell/internal/storage/kv"

// FlushState makes every batch durable whose Commit returned before the call.
func (d *Directory) FlushState() error { return d.state.Load().Flush() }

// DeferPeriodicFlush applies to the current state.
func (d *Directory) DeferPeriodicFlush(isDeferred bool) {
	d.state.Load().Buffered().DeferPeriodicFlush(isDeferred)
}

// NewFlushedView returns the state as of the last flush.
func (d *Directory) NewFlushedView() kv.View { return d.state.Load().NewView() }
