package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestSilentMemberDelaysTheUpgrade(t *testing.T) {
	c := &Core{primary: newPrimary(2, time.Hour), now: time.Hour}
	c.primary.upgrade.supportedByName["r2"] = formatReport{state.FormatVersion, c.now}
	require.EqualValues(t, state.FormatVersion, c.getSupportedFormat("r2"))
	c.now += 2 * time.Second
	require.EqualValues(t, wire.CommonStateFormat, c.getSupportedFormat("r2"))
}
