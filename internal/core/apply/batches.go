// Package apply turns committed entries into what clients may see, for voters and subscribers alike. It passes the
// entries to the state machine, remembers the state checksums, and withholds each output until its checksum is
// confirmed. It knows nothing of Raft or of peers: its caller supplies the entries and the confirmations.
package apply

import (
	"fmt"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// Batches applies batches to machine, and blocks. The output has the results for the router with gatewayNonce.
func Batches(machine *state.Machine, batches []*logwire.CommittedBatch, gatewayNonce uint64) (*state.Output, error) {
	var entries []state.Entry
	for _, batch := range batches {
		for _, committed := range batch.Entries {
			entries = append(entries, state.Entry{
				Index: committed.Index, Term: committed.Term,
				EncodedBody: committed.Payload, Metadata: committed.Configuration,
			})
		}
	}
	output, err := machine.Apply(entries, gatewayNonce)
	if err != nil {
		return nil, fmt.Errorf("apply the entries from index %d: %w", entries[0].Index, err)
	}
	return &output, nil
}
