package groups

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxShardSettingsCount applies to all groups together, because one entry can delete them all.
const MaxShardSettingsCount = 65536

// shardSettings outlasts a resize, and has no effect while its index is beyond the shard count.
type shardSettings struct {
	// ExtraCost is the cost minus the default of 1.
	ExtraCost  uint32
	IsDisabled bool
}

func (s shardSettings) appendEncoded(buffer []byte) []byte {
	return codec.AppendNumbers(buffer, uint64(s.ExtraCost), codec.EncodeBool(s.IsDisabled))
}

func decodeShardSettings(record *codec.Decoder) shardSettings {
	return shardSettings{uint32(record.ReadNumber()), record.ReadNumber() != 0}
}

func (t *Table) setShardSettings(g *group, index uint32, settings shardSettings) {
	addedCount := uint64(storeShardRecord(t, g, tagShardSettings, g.shardSettings, index, settings))
	t.shardSettingsCount += addedCount
	t.tx.Header.StoredBytes += addedCount * g.getChargedBytes("")
}

func (t *Table) setShardCosts(g *group, costs []*wire.ShardCost) *wire.Error {
	changes := make(map[uint32]shardSettings, len(costs))
	for _, cost := range costs {
		changes[cost.Index] = shardSettings{
			ExtraCost: cost.Cost - 1, IsDisabled: g.shardSettings[cost.Index].IsDisabled,
		}
	}
	return t.changeShardSettings(g, changes)
}

func (t *Table) setShardDisabled(g *group, index uint32, isDisabled bool) *wire.Error {
	settings := shardSettings{ExtraCost: g.shardSettings[index].ExtraCost, IsDisabled: isDisabled}
	return t.changeShardSettings(g, map[uint32]shardSettings{index: settings})
}

// changeShardSettings makes all of changes, or none.
func (t *Table) changeShardSettings(g *group, changes map[uint32]shardSettings) *wire.Error {
	indexes := slices.Sorted(maps.Keys(changes))
	if err := g.checkShardIndex(indexes[len(indexes)-1]); err != nil {
		return err
	}
	var addedCount uint64
	for index, settings := range changes {
		_, isStored := g.shardSettings[index]
		addedCount += codec.EncodeBool(!isStored && settings != shardSettings{})
	}
	if addedCount > 0 {
		err := cmp.Or(t.checkGroupLimit(shardSettingsLimit, t.shardSettingsCount+addedCount, g,
			shardSettingsLimit.countUse(g)+addedCount),
			t.checkPlacementStorage(addedCount*g.getChargedBytes("")))
		if err != nil {
			return err
		}
	}
	for _, index := range indexes {
		t.setShardSettings(g, index, changes[index])
	}
	return nil
}

func (g *group) checkShardIndex(index uint32) *wire.Error {
	if index < g.ShardCount {
		return nil
	}
	return wire.NewError(wire.Code_INVALID_ARGUMENT, "the shard index is %d; shard group %q has indexes 0 to %d",
		index, g.path, g.ShardCount-1)
}
