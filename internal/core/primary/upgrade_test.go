package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestSilentMemberDelaysTheUpgrade(t *testing.T) {
	p := &Proposer{term: newTermState(2, time.Hour, budget.Estimate{}), now: time.Hour}
	p.term.upgrade.supportedByName["r2"] = formatReport{state.FormatVersion, p.now}
	require.EqualValues(t, state.FormatVersion, p.getSupportedFormat("r2"))
	p.now += 2 * time.Second
	require.EqualValues(t, wire.CommonStateFormat, p.getSupportedFormat("r2"))
}

func TestSubscriberBlocksAFormatThatItLacks(t *testing.T) {
	position := &state.Position{}
	position.Format, position.OldestSubscriber = state.FormatVersion-1, "s1"
	p := &Proposer{node: &consensus.Node{}, position: position, term: newTermState(2, time.Hour, budget.Estimate{})}
	position.SubscriberFormat = state.FormatVersion
	require.EqualValues(t, state.FormatVersion, p.getUpgradeFormat())

	position.SubscriberFormat--
	require.Zero(t, p.getUpgradeFormat())
	status := &wire.ReplicaStatus{}
	p.AddUpgradeCondition(status)
	require.Contains(t, status.String(), "until these members run this release: s1")
}
