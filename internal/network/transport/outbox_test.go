package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func TestRenewalPassesALargeWrite(t *testing.T) {
	var outbox Outbox
	for _, message := range []*peerwire.PeerMessage{
		{CommandBatch: make([]byte, 1<<20), CommandRange: &peerwire.CommandRange{IsLarge: true}},
		{CommandBatch: []byte("renewal")},
	} {
		outbox.Append(ChooseLane(message), message, message.SizeVT())
	}
	fragments, _ := outbox.takeFragments(true)
	require.Contains(t, string(fragments[LaneGateway]), "renewal")
}
