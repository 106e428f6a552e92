package replica

import (
	"fmt"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const replayBatchBytes = 8 << 20

// ReplayLog applies the log of source up to lastIndex to store, committed or not, and skips
// membership changes. No replica may start on store afterwards. If the log does not continue from the
// state, which alignLog would repair, nothing is applied.
func ReplayLog(store kv.Store, source Disk, lastIndex uint64) error {
	identity, err := decodeIdentity(source.Identity())
	if err != nil {
		return err
	}
	machine, err := state.Open(store)
	if err != nil {
		return fmt.Errorf("open the state: %w", err)
	}
	if err := applyGenesis(machine, identity); err != nil {
		return err
	}
	log := source.Log()
	if term, _ := log.Term(machine.Position().Index); term != machine.Position().Term {
		return nil
	}
	for machine.Position().Index < lastIndex {
		entries, err := log.Entries(machine.Position().Index+1, lastIndex+1, replayBatchBytes)
		if err != nil {
			return fmt.Errorf("read the log after index %d: %w", machine.Position().Index, err)
		}
		batch := &logwire.CommittedBatch{}
		for _, entry := range entries {
			batch.Entries = append(
				batch.Entries,
				logwire.CommittedEntry{
					Index:   entry.GetIndex(),
					Term:    entry.GetTerm(),
					Payload: entrydata.GetPayload(entry),
				},
			)
		}
		if _, err := apply.Batches(machine, []*logwire.CommittedBatch{batch}, 0); err != nil {
			return err
		}
	}
	return nil
}
