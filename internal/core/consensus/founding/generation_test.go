package founding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus/directory"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestUnverifiedGenerationStopsOnlyARestoreThatDoesNotExceedIt(t *testing.T) {
	const expiresAt = time.Second
	restored := &peerwire.Configuration{}
	f := New(Options{Restored: restored}, &directory.Directory[struct{}]{})
	f.RecordSubscription("g1", &peerwire.Subscription{UnverifiedGeneration: 1}, 0, expiresAt)
	f.RecordSubscription("g2", &peerwire.Subscription{}, 0, expiresAt)
	genesis, request := &peerwire.Genesis{StateFormat: wire.StateFormat6}, &peerwire.Genesis{TimeUnixUs: 1}
	require.Contains(t, f.chooseGeneration(genesis, request, 0).GetMessage(), "gateway g1")

	restored.MinGeneration = 2
	require.Nil(t, f.chooseGeneration(genesis, request, 0))
	restored.MinGeneration = 0
	require.Nil(t, f.chooseGeneration(genesis, request, expiresAt), "the gateway has stopped")
	require.EqualValues(t, 1, genesis.Generation)
}
