package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeSampleEntry() []byte {
	transaction := &Transaction{
		Conditions: []*Condition{{Kind: Condition_SEQUENCER, Path: "/lock", Value: 7}},
		Operations: []*FileOperation{{Kind: FileOperation_PUT, Path: "/a", Content: []byte("content")}, {Path: "/b"}},
	}
	batch := &CommandBatch{GatewayNonce: 9, Commands: []*Command{
		{Token: 1, Request: &Request{Id: &RequestId{Key: "key"}, Operation: &Request_Transaction{Transaction: transaction}}},
		{Caller: &Caller{Principal: "p"}, Request: &Request{Operation: &Request_Acquire{Acquire: &Acquire{Path: "/l", Wait: true}}}},
		{Request: &Request{SessionSecret: []byte("secret"), Operation: &Request_Release{Release: &Release{Path: "/l", Sequencer: 7}}}},
		{Request: &Request{Operation: &Request_RenewSessions{RenewSessions: &RenewSessions{SessionIds: []uint64{1, 2}}}}},
	}}
	return AppendMessage(nil, &Entry{ClockAdvanceNs: 5, Batches: slices.Repeat([]*CommandBatch{batch}, 3), StateFormat: 4})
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
		require.Equal(t, AppendMessage(nil, expected), AppendMessage(nil, actual), "bit %d", bitIndex)
	}
}
