package server

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	defaultScrubDelay    = 15 * time.Minute
	defaultScrubInterval = 24 * time.Hour
	// The pass over the records sleeps for scrubPause after each scrubChunkBytes, which limits it to 128 MiB/s.
	// A slower pass would keep obsolete files on the disk for longer.
	scrubChunkBytes = 128 << 10
	scrubPause      = time.Millisecond
)

// scrubRequests merges the requests that arrive during one scrub.
type scrubRequests struct {
	wakeups      chan struct{}
	latestNumber atomic.Uint64
}

// RequestScrub implements node.Workers.
func (e *engine) RequestScrub(number uint64) {
	e.scrubs.latestNumber.Store(number)
	wakeup.Notify(e.scrubs.wakeups)
}

// runRequestedScrubs serves a repair, which waits for the result.
func (e *engine) runRequestedScrubs() {
	// Damage that an earlier start found may be gone. The release of the oldest format may have spread damage to a majority.
	machine := e.server.machine.Load()
	if position := machine.Position(); machine.Damage() != nil || position.Index != 0 && position.Format == wire.OldestStateFormat {
		wakeup.Notify(e.scrubs.wakeups)
	}
	for {
		select {
		case <-e.scrubs.wakeups:
			e.scrubState(e.directory.VerifyState)
		case <-e.ctx.Done():
			return
		}
	}
}

// runPeriodicScrubs looks for damage that no request meets, which could otherwise accumulate on a majority.
// The delays are random, so that replicas that started together do not scrub together.
func (e *engine) runPeriodicScrubs() {
	shortDelay := cmp.Or(e.server.config.ScrubDelay, defaultScrubDelay)
	for delay := shortDelay; clock.Sleep(e.ctx, clock.AddJitter(delay)) == nil; {
		if delay = shortDelay; e.scrubState(e.directory.ScrubState) {
			delay = cmp.Or(e.server.config.ScrubInterval, defaultScrubInterval)
		}
	}
}

// scrubState verifies the blocks and then the records. The core learns of damage from the machine.
func (e *engine) scrubState(verifyBlocks func(context.Context) error) (isIntact bool) {
	s, startedAt := e.server, time.Now()
	number, machine := e.scrubs.latestNumber.Load(), s.machine.Load()
	err := machine.Scrub(func() error {
		err := datadir.ClassifyReadError(e.ctx, s.config.DataDirectory, s.config.Storage, verifyBlocks(e.ctx))
		if errors.Is(err, kv.ErrCorrupt) && !errors.Is(err, kv.ErrInconsistent) {
			err = e.repairDataFiles(machine, err)
		}
		if err != nil {
			return err
		}
		return e.verifyRecords(machine)
	})
	switch {
	case err == nil:
		s.logger.Info("the scrub found no damage", "duration", time.Since(startedAt))
		e.postToCore(func(core *replica.Core) { core.PassScrub(number) })
	case e.ctx.Err() != nil, errors.Is(err, datadir.ErrClosed): // The engine stops, or a snapshot has replaced the state.
	default:
		s.logger.Error("the scrub failed", "cause", err)
		s.metrics.storageFailures.Inc()
	}
	return err == nil
}

func (e *engine) verifyRecords(machine *state.Machine) error {
	chunkBytes := 0
	return machine.VerifyRecords(func(key, value []byte) error {
		if chunkBytes += len(key) + len(value); chunkBytes < scrubChunkBytes {
			return nil
		}
		pause := time.Duration(chunkBytes/scrubChunkBytes) * scrubPause
		chunkBytes %= scrubChunkBytes
		return clock.Sleep(e.ctx, pause)
	})
}

// repairDataFiles ends the damage of cause if no other voter can, and it affects no live record, as after an overwrite.
// Otherwise its error wraps cause.
func (e *engine) repairDataFiles(machine *state.Machine, cause error) error {
	if lacksIntactPeer, _ := callCore(e, (*replica.Core).LacksIntactPeer); !lacksIntactPeer {
		return cause
	}
	if err := e.verifyRecords(machine); err != nil {
		return errors.Join(err, cause)
	}
	// The rewrite drops a record only once its replacement is flushed.
	if mayFlush, _ := callCore(e, func(core *replica.Core) bool { return !core.KeepsFlushedState() }); mayFlush {
		_ = e.directory.FlushState() // An error stops the store, so the rewrite returns it.
	}
	if err := cmp.Or(e.directory.RewriteDamagedFiles(e.ctx), e.directory.VerifyState(e.ctx)); err != nil {
		return errors.Join(err, cause)
	}
	e.server.logger.Warn("rewrote damaged data files whose live records are intact", "cause", cause)
	e.server.metrics.storageFailures.Inc()
	return nil
}

// readFailure is a failed read from the store of machine.
type readFailure struct {
	machine *state.Machine
	cause   error
}

// collectDamage runs on the log writer, which waits for each installation of a snapshot, so e.machine belongs to the current store.
func (e *engine) collectDamage() error {
	if len(e.readFailures) == 0 {
		if cause := e.directory.TakeReadFailure(); cause != nil {
			e.readFailures <- readFailure{e.machine, cause}
		}
	}
	return e.directory.SaveDamage(e.machine.Damage())
}

// classifyReadFailures leaves a failed checksum or a bad sector to the repair of damaged records, because
// other voters may have one too. Any other failure stops the engine.
func (e *engine) classifyReadFailures() {
	for {
		select {
		case failure := <-e.readFailures:
			err := datadir.ClassifyReadError(e.ctx, e.server.config.DataDirectory, e.server.config.Storage, failure.cause)
			if failure.machine.RecordDamage(err); !replica.IsDataLoss(err) {
				e.stop(err)
			}
		case <-e.ctx.Done():
			return
		}
	}
}
