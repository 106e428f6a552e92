package administration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestGroupChangeNamesItsTarget(t *testing.T) {
	for request, expected := range map[*wire.ChangeGroup][]any{
		{Action: wire.ChangeGroup_CORDON, Label: "zone=a"}:                                  {"label", "zone=a"},
		{Action: wire.ChangeGroup_DISABLE, Index: 3}:                                        {"index", uint32(3)},
		{Action: wire.ChangeGroup_ENABLE}:                                                   {"index", uint32(0)},
		{Action: wire.ChangeGroup_SET_COSTS, Costs: []*wire.ShardCost{{Index: 1, Cost: 5}}}: {"costs", "1=5"},
	} {
		require.Subset(t, describeGroupChange(request).Arguments, expected)
	}
}
