package eventrecord

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

var testKey = codec.BuildNumberKey(nil, codec.KindWatchHistory, 1)

func drawMessages(random *rand.Rand, count int) (messages []*wire.Event) {
	numbers := []uint64{0, 1, 1 << 50, 1<<50 + 300, 1 << 63, math.MaxUint64}
	for index := range count {
		message := &wire.Event{
			Type: wire.Event_FILE_DELETED, Cause: wire.Event_SESSION_EXPIRED, Revision: 1<<50 + uint64(index/3),
			Path: fmt.Sprint([]string{"", "/a", "/b", "/a/b", "/c", "/d"}[random.IntN(6)], "/", random.IntN(100)),
		}
		if random.IntN(3) > 0 {
			message.Type, message.Mode = wire.Event_SHARD_GRANTED, wire.LockMode(random.IntN(2))
			message.Sequencer, message.SessionId = numbers[random.IntN(6)], numbers[random.IntN(6)]
			if random.IntN(2) > 0 {
				message.Group = &wire.GroupEvent{Index: 7, ShardCount: 9, WorkerName: "w", Value: []byte("v")}
			}
		}
		messages = append(messages, message)
	}
	return messages
}

func buildRecord(messages []*wire.Event, isCompact bool) (b *Builder, stored []byte) {
	b = new(Builder)
	for _, message := range messages {
		event := &Event{
			Type: message.Type, Cause: message.Cause, Mode: message.Mode, Revision: message.Revision,
			Sequencer: message.Sequencer, SessionID: message.SessionId,
		}
		event.Directory, event.Name = SplitPath([]byte(message.Path))
		b.Append(event, isCompact)
		if group := message.Group; group != nil {
			b.AppendGroupFields(group.Index, group.ShardCount, group.WorkerName, group.Value)
		}
	}
	stored = b.AppendStored(nil)
	return b, binary.BigEndian.AppendUint32(stored, codec.ComputeRecordChecksum(testKey, stored))
}

func TestBothLayoutsKeepEveryField(t *testing.T) {
	for seed := range uint64(200) {
		messages := drawMessages(rand.New(rand.NewPCG(seed, 0)), 1+int(seed))
		var plainBytes int
		for _, isCompact := range []bool{false, true} {
			b, stored := buildRecord(messages, isCompact)
			parsed, err := Parse(testKey, stored)
			require.NoError(t, err)
			require.Equal(t, b.CopyRecord(), parsed)
			require.Equal(t, messages, List{parsed}.NewMessages())
			require.GreaterOrEqual(t, b.GetPlainBytes(), plainBytes)
			plainBytes = b.GetPlainBytes()
		}
	}
}

func TestSliceHasTheDirectoriesOfEarlierEvents(t *testing.T) {
	messages := drawMessages(rand.New(rand.NewPCG(1, 0)), 40)
	b, _ := buildRecord(messages, true)
	record := b.CopyRecord()
	var offsets []uint32
	for event := range record.IterateEvents() {
		offsets = append(offsets, event.Offset)
	}
	require.Equal(t, messages[20:30], List{record.Slice(offsets[20], offsets[30], 10)}.NewMessages())
}

func TestParseRejectsEveryChangedBit(t *testing.T) {
	_, stored := buildRecord(drawMessages(rand.New(rand.NewPCG(1, 0)), 20), true)
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := Parse(testKey, damaged)
		require.ErrorIs(t, err, kv.ErrCorrupt, "bit %d", bit)
	}
}
