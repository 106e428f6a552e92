package replica

import (
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// readIncarnations returns consensus.StoredState.Incarnations.
func readIncarnations(log raftlog.Log, appliedIndex uint64) (incarnations []*peerwire.Admission, err error) {
	for index := appliedIndex + 1; index <= log.LastIndex(); {
		entries, err := log.Entries(index, log.LastIndex()+1, replayBatchBytes)
		if err != nil {
			return nil, fmt.Errorf("read the log from index %d: %w", index, err)
		}
		for _, entry := range entries {
			if incarnation := entrydata.DecodeIncarnation(entry); incarnation != nil {
				incarnations = append(incarnations, incarnation)
			}
		}
		index += uint64(len(entries))
	}
	return incarnations, nil
}

// maybeRevokeRecord keeps the continuity record of a superseded replica from verifying its next start.
func (c *Core) maybeRevokeRecord() {
	if errors.Is(c.StopReason(), consensus.ErrSuperseded) {
		c.log.updateRecord(func(record *continuity.Record) { record.IsComplete = false })
	}
}
