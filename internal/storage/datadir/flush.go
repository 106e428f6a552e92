package datadir

import (
	"math/rand/v2"

	"github.com/rookline/lockcell/internal/base/memory"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// FlushState makes every batch durable whose Commit returned before the call.
func (d *Directory) FlushState() error { return d.state.Load().Flush() }

// DeferPeriodicFlush applies to the current state.
func (d *Directory) DeferPeriodicFlush(isDeferred bool) {
	d.state.Load().Buffered().DeferPeriodicFlush(isDeferred)
}

// NewFlushedView returns the state as of the last flush.
func (d *Directory) NewFlushedView() kv.View { return d.state.Load().NewView() }

// An enlarged write buffer is flushed at a 128th of the memory, within these bounds.
const (
	flushThresholdMemoryDivisor = 128
	maxFlushThresholdBytes      = 128 << 20
	flushJitterDivisor          = 3
)

// EnlargeWriteBuffer makes the flushes of the current and of later states rarer, so that more writes of one key share
// a record. It costs memory, and time after a crash. journal/decisions/log-cost.md has the measurements.
func (d *Directory) EnlargeWriteBuffer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.flushThresholdBytes = int(min(memory.ReadLimitBytes()/flushThresholdMemoryDivisor, maxFlushThresholdBytes))
	// All members apply the same log, so with one threshold they would all flush at once.
	d.flushThresholdBytes -= rand.IntN(d.flushThresholdBytes/flushJitterDivisor + 1)
	d.state.Load().Buffered().RaiseFlushThreshold(d.flushThresholdBytes)
}
