package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestUnverifiedGenerationStopsOnlyARestoreThatDoesNotExceedIt(t *testing.T) {
	n := newBackup(t)
	n.restored = &peerwire.Configuration{}
	n.recordUnverifiedGeneration("g1", 1)
	n.recordUnverifiedGeneration("g2", 0)
	genesis, request := &peerwire.Genesis{StateFormat: wire.StateFormat6}, &peerwire.Genesis{TimeUnixUs: 1}
	require.Contains(t, n.chooseGeneration(genesis, request).GetMessage(), "gateway g1")

	n.restored.MinGeneration = 2
	require.Nil(t, n.chooseGeneration(genesis, request))
	n.restored.MinGeneration, n.now = 0, n.now+memberReportLifetime
	require.Nil(t, n.chooseGeneration(genesis, request), "the gateway has stopped")
	require.EqualValues(t, 1, genesis.Generation)
}
