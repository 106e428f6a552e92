package backup

import (
	"fmt"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/core/lineage"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const restoreBatchBytes = 1 << 20

// SafeGrantDelay outlasts every lease and lock-delay that the old cell can have granted.
const SafeGrantDelay = wire.MaxSessionLease + wire.MaxLockDelay

// RestoreOptions must be equal on all replicas of the new cell.
type RestoreOptions struct {
	// GrantDelay is the minimum time for which the new cell grants no lock.
	GrantDelay time.Duration
	// MinGeneration is a lower bound of the new cell's generation.
	MinGeneration uint64
	// IsCopy makes the new cell unrelated to the saved one, so that no running client moves to it.
	IsCopy bool
}

// Restore creates the data directory of one replica of a new cell from a backup file. It returns
// datadir.ErrNotEmpty unless dataDirectory is absent or empty, and on failure leaves it so.
func Restore(r io.Reader, dataDirectory string, options RestoreOptions) (Summary, error) {
	var summary Summary
	err := datadir.CreateWithState(dataDirectory, datadir.Options{}, func(store kv.Store) (err error) {
		if summary, err = copyRecords(r, store); err != nil {
			return err
		}
		summary.Generation, err = predictGeneration(store, options)
		if err != nil {
			return err
		}
		restore := lineage.Restore{
			VoterIDs: summary.voterIDs, LineageIDs: summary.lineageIDs,
			MinGeneration: options.MinGeneration, IsCopy: options.IsCopy,
		}
		effectiveDelay, err := replica.DetachState(store, restore, options.GrantDelay)
		if err != nil {
			return err
		}
		summary.GrantDelayMs = effectiveDelay.Milliseconds()
		if _, err := state.Open(store); err != nil {
			return fmt.Errorf("open the restored state: %w", err)
		}
		return nil
	})
	return summary, err
}

// predictGeneration returns the generation that the new cell gets unless its replicas know a later cell.
func predictGeneration(store kv.Reader, options RestoreOptions) (uint64, error) {
	position, err := state.ReadPosition(store)
	if err != nil {
		return 0, err
	}
	timeUnixUs := uint64(max(time.Now().UnixMicro(), 0))
	proposal := generation.Proposal{
		TimeUnixUs: timeUnixUs, EarlierGeneration: position.InferGeneration(timeUnixUs),
		MinGeneration: options.MinGeneration, IsRestored: true, IsCopy: options.IsCopy,
	}
	predicted, _, err := generation.Choose(proposal)
	if err == nil {
		return predicted, nil
	}
	if next := proposal.EarlierGeneration + 1; options.MinGeneration <= next {
		return next, nil // `lockcell init` reports the limit, because only its --floor can lift that.
	}
	return 0, fmt.Errorf("%w, after a restore without --after-generation", err)
}

func copyRecords(r io.Reader, store kv.Store) (Summary, error) {
	batch, batchBytes := store.NewBatch(), 0
	summary, err := scanFile(r, func(key, value []byte) (err error) {
		batch.Set(key, value)
		if batchBytes += len(key) + len(value) + 1; batchBytes >= restoreBatchBytes {
			err = batch.Commit(0)
			batch, batchBytes = store.NewBatch(), 0
		}
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	return summary, batch.Commit(0)
}
