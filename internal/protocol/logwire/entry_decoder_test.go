package logwire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func encodeSampleEntry() []byte {
	transaction := &wire.Transaction{
		Conditions: []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: "/lock", Value: 7}},
		Operations: []*wire.FileOperation{
			{Kind: wire.FileOperation_PUT, Path: "/a", Content: []byte("content")},
			{Path: "/b"},
		},
	}
	batch := &CommandBatch{GatewayNonce: 9, Commands: []*Command{
		{
			Token: 1,
			Request: &wire.Request{
				Id:        &wire.RequestId{Key: "key"},
				Operation: &wire.Request_Transaction{Transaction: transaction},
			},
		},
		{
			Caller:  &Caller{Principal: "p"},
			Request: &wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: "/l", Wait: true}}},
		},
		{
			Request: &wire.Request{
				SessionSecret: []byte("secret"),
				Operation:     &wire.Request_Release{Release: &wire.Release{Path: "/l", Sequencer: 7}},
			},
		},
		{
			Request: &wire.Request{
				Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: []uint64{1, 2}}},
			},
		},
	}}
	return wire.AppendMessage(
		nil,
		&Entry{ClockAdvanceNs: 5, Batches: slices.Repeat([]*CommandBatch{batch}, 3), StateFormat: 4},
	)
}

// Each changed bit adds, removes, repeats or truncates some field, so a message that keeps an earlier value differs.
func TestEntryDecoderMatchesTheGeneratedCode(t *testing.T) {
	var decoder EntryDecoder
	sample := encodeSampleEntry()
	for bitIndex := range 8 * len(sample) {
		encoded := bytes.Clone(sample)
		encoded[bitIndex/8] ^= 1 << (bitIndex % 8)
		expected := new(Entry)
		if expected.UnmarshalVTUnsafe(encoded) != nil {
			_, err := decoder.Decode(encoded)
			require.Error(t, err, "bit %d", bitIndex)
			continue
		}
		actual, err := decoder.Decode(encoded)
		require.NoError(t, err, "bit %d", bitIndex)
		require.Equal(t, wire.AppendMessage(nil, expected), wire.AppendMessage(nil, actual), "bit %d", bitIndex)
	}
}
