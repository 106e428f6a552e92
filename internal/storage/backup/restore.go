package backup

import (
	"fmt"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const restoreBatchBytes = 1 << 20

// SafeGrantDelay outlasts every lease and lock-delay that the old cell can have granted.
const SafeGrantDelay = wire.MaxSessionLease + wire.MaxLockDelay

// Restore creates the data directory of one replica of a new cell from a backup file. It returns
// datadir.ErrNotEmpty unless dataDirectory is absent or empty, and on failure leaves it so.
// The new cell grants no lock for at least grantDelay.
func Restore(r io.Reader, dataDirectory string, grantDelay time.Duration) (Summary, error) {
	var summary Summary
	err := datadir.CreateWithState(dataDirectory, datadir.Options{}, func(store kv.Store) (err error) {
		if summary, err = copyRecords(r, store); err != nil {
			return err
		}
		if err := state.PrepareRestore(store); err != nil {
			return err
		}
		effectiveDelay, err := state.DelayGrants(store, grantDelay)
		if err != nil {
			return err
		}
		if err := state.SetMetadata(store, consensus.EncodeRestoredConfiguration(summary.voterIDs, summary.lineageIDs)); err != nil {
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
