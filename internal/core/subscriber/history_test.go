package subscriber

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func TestSubscriberFollowsOnlyALaterGenerationOfItsCell(t *testing.T) {
	original := &peerwire.Genesis{CellId: 1}
	restored := &peerwire.Genesis{CellId: 2, Generation: 1, AncestorIds: []uint64{1}}
	unrelated := &peerwire.Genesis{CellId: 3, Generation: 2}
	receive := func(own, offered *peerwire.Genesis, minGeneration uint64) error {
		c := &Core{identity: &peerwire.Identity{Genesis: own}, minGeneration: minGeneration, stream: stream{nonce: 1}}
		c.Step("voter", &peerwire.PeerMessage{
			CellId: offered.CellId, ParentStatus: &peerwire.ParentStatus{SubscriberNonce: 1, Genesis: offered},
		})
		return c.StopReason()
	}
	require.ErrorIs(t, receive(original, restored, 0), consensus.ErrLogConflict)
	require.NoError(t, receive(restored, original, 1))
	require.NoError(t, receive(original, unrelated, 0))

	var adoption *consensus.AdoptionError
	require.ErrorAs(t, receive(nil, restored, 1), &adoption)
	require.Same(t, restored, adoption.Identity.Genesis)
	require.NoError(t, receive(nil, original, 1), "an emptied subscriber has returned to the replaced cell")
}
