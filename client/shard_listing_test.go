package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestListingCombinesPagesWithTheEventsDuringItsLoad(t *testing.T) {
	newEvent := func(eventType EventType, index int, sequencer Sequencer, revision Revision) Event {
		return Event{
			Type: eventType, Path: wire.GetShardPath("/g", uint32(index)), ShardIndex: index, Sequencer: sequencer,
			Revision: revision,
		}
	}
	listing := shardListing{path: "/g"}
	listing.addPage(Page[ShardOwner]{
		Entries: []ShardOwner{{Index: 0, Sequencer: 2}, {Index: 1, Sequencer: 3}}, NextPageToken: "2", Revision: 10,
	}, 4)
	require.False(t, listing.applyEvents([]Event{
		newEvent(LockAcquired, 0, 1, 9), newEvent(LockReleased, 1, 3, 11), newEvent(LockAcquired, 2, 4, 12),
	}))
	require.False(t, listing.isComplete())
	// Shard 2 has been released again when its page is read.
	listing.addPage(Page[ShardOwner]{Entries: []ShardOwner{{Index: 3, Sequencer: 6}}, Revision: 15}, 4)
	require.False(t, listing.applyEvents([]Event{
		newEvent(LockAcquired, 3, 5, 13), newEvent(LockAcquired, 1, 7, 14),
	}))
	require.True(t, listing.isComplete())
	require.EqualValues(t, 14, listing.revision)
	require.Nil(t, listing.getOwner(2))
	for index, expected := range map[int]Sequencer{0: 2, 1: 7, 3: 6} {
		require.Equal(t, expected, listing.getOwner(index).Sequencer)
	}
	require.True(t, listing.applyEvents([]Event{{Type: GroupChanged, Path: "/g/shards", ShardCount: 5, Revision: 16}}))
}

func TestListingTakesEachShardFromTheFirstOfTheOverlappingPages(t *testing.T) {
	listing := shardListing{path: "/g"}
	require.Equal(t, []string{"0"}, listing.listNextPageTokens())
	listing.addPage(Page[ShardOwner]{Entries: []ShardOwner{{Index: 0}}, NextPageToken: "1", Revision: 10}, 2500)
	require.Equal(t, []string{"1", "1001", "2001"}, listing.listNextPageTokens())

	listing.addPage(Page[ShardOwner]{Entries: []ShardOwner{{Index: 1}}, NextPageToken: "1500", Revision: 14}, 2500)
	listing.addPage(Page[ShardOwner]{
		Entries: []ShardOwner{{Index: 1499}, {Index: 1500}}, NextPageToken: "2200", Revision: 12,
	}, 2500)
	require.Nil(t, listing.getOwner(1499), "the shard was released at revision 13")
	require.NotNil(t, listing.getOwner(1500))
	require.True(t, listing.includesEvent(&Event{ShardIndex: 1499, Revision: 13}))
	require.False(t, listing.includesEvent(&Event{ShardIndex: 1500, Revision: 13}))
	require.Equal(t, []string{"2200"}, listing.listNextPageTokens())
}

func TestListingOfASparseGroupReadsOnePageAtATime(t *testing.T) {
	listing := shardListing{path: "/g"}
	listing.addPage(Page[ShardOwner]{Entries: []ShardOwner{{Index: 0}, {Index: 5}}, NextPageToken: "10"}, 100_000)
	require.Equal(t, []string{"10"}, listing.listNextPageTokens())
}
