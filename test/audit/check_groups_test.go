package audit

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shardOwner has the worker's slot as its Name, and its process as its Value.
type shardOwner struct {
	Name, Value string
	Sequencer   uint64
}

type shardTable struct {
	ShardCount int
	Owners     map[int]shardOwner
}

func (t shardTable) isEqual(other shardTable) bool {
	return t.ShardCount == other.ShardCount && maps.Equal(t.Owners, other.Owners)
}

type groupChecker struct {
	violations map[string][]string
	// tables[i] is what a router must show from revisions[i] on.
	revisions []uint64
	tables    []shardTable
	// grants holds the events of type lock_acquired by sequencer.
	grants map[uint64]event
}

// checkGroupHistory returns messages by rule.
func checkGroupHistory(history []*record) map[string][]string {
	c := &groupChecker{violations: map[string][]string{}, grants: map[uint64]event{}, revisions: []uint64{0}, tables: []shardTable{{}}}
	recordsByKind := map[string][]*record{}
	for _, r := range history {
		recordsByKind[r.Kind] = append(recordsByKind[r.Kind], r)
	}
	for _, r := range recordsByKind[kindEventLog] {
		c.replayEvents(r.Events)
	}
	c.checkHolds(recordsByKind[kindShardHold])
	c.checkTables(recordsByKind[kindShardTable])
	return c.violations
}

func (c *groupChecker) checkRule(rule string, isSatisfied bool, evidence ...any) {
	if !isSatisfied {
		c.violations[rule] = append(c.violations[rule], fmt.Sprintf("%+v", evidence))
	}
}

// replayEvents takes the events since the creation of the group, or since a restore.
func (c *groupChecker) replayEvents(events []event) {
	owners, shardCount, newestSequencer := map[int]shardOwner{}, 0, uint64(0)
	for _, e := range events {
		switch e.Type {
		case "group_changed":
			shardCount = e.ShardCount
		case "lock_acquired":
			c.checkRule("a shard is granted only while it is free", owners[e.ShardIndex] == shardOwner{}, e)
			c.checkRule("sequencers rise", e.Sequencer > newestSequencer, e)
			owners[e.ShardIndex], c.grants[e.Sequencer], newestSequencer = shardOwner{e.WorkerName, e.Value, e.Sequencer}, e, e.Sequencer
		case "lock_released":
			delete(owners, e.ShardIndex)
		case "shard_granted":
			c.checkRule("an index is below the shard count", e.ShardIndex < shardCount, e)
		}
		visible := maps.Clone(owners)
		maps.DeleteFunc(visible, func(index int, _ shardOwner) bool { return index >= shardCount })
		c.revisions, c.tables = append(c.revisions, e.Revision), append(c.tables, shardTable{shardCount, visible})
	}
}

// getHoldEnd returns the time until which a worker relied on its shard, or could have if it was killed.
func getHoldEnd(hold *record) time.Duration {
	if hold.End == 0 {
		return hold.ValidUntil
	}
	return min(hold.End, hold.ValidUntil)
}

func (c *groupChecker) checkHolds(holds []*record) {
	previousHolds := map[int]*record{}
	for _, hold := range holds {
		grant := c.grants[hold.Sequencer]
		c.checkRule("a worker serves only its grants", grant.Path == hold.Path && grant.ShardIndex == hold.ShardIndex && grant.Value == hold.Worker, hold, grant)
		c.checkRule("an index is below the shard count", hold.ShardIndex < grant.ShardCount, hold, grant)
		if previous := previousHolds[hold.ShardIndex]; previous != nil {
			c.checkRule("a shard has one owner at a time", getHoldEnd(previous) <= hold.Start, previous, hold)
			c.checkRule("sequencers rise", previous.Sequencer <= hold.Sequencer, previous, hold)
		}
		previousHolds[hold.ShardIndex] = hold
	}
}

func (c *groupChecker) checkTables(tables []*record) {
	previousRevisions := map[string]uint64{}
	for _, actual := range tables {
		expected := c.tables[sort.Search(len(c.revisions), func(index int) bool { return c.revisions[index] > actual.Revision })-1]
		c.checkRule("a table shows the group at its revision", expected.isEqual(*actual.Table), actual, expected)
		c.checkRule("a table's revision rises", actual.Revision > previousRevisions[actual.Worker], actual)
		previousRevisions[actual.Worker] = actual.Revision
	}
}

func TestGroupCheckerReportsEachViolation(t *testing.T) {
	const path = groupPath + "/shards/0"
	for rule, corruptHistory := range map[string]func([]*record){
		"a shard is granted only while it is free": func(h []*record) { h[0].Events[2].Type = "waiter_removed" },
		"an index is below the shard count":        func(h []*record) { h[0].Events[3].ShardCount = 0 },
		"a shard has one owner at a time":          func(h []*record) { h[1].End = 0 },
		"sequencers rise":                          func(h []*record) { h[1].Worker, h[1].Sequencer, h[2].Worker, h[2].Sequencer = "b", 2, "a", 1 },
		"a worker serves only its grants":          func(h []*record) { h[2].Worker = "a" },
		"a table shows the group at its revision":  func(h []*record) { h[3].Revision = 3 },
	} {
		history := []*record{
			{Kind: kindEventLog, reply: reply{Events: []event{
				{Type: "group_changed", Revision: 1, ShardCount: 1},
				{Type: "lock_acquired", Revision: 2, ShardCount: 1, Path: path, Value: "a", claim: claim{Sequencer: 1}},
				{Type: "lock_released", Revision: 3},
				{Type: "lock_acquired", Revision: 3, ShardCount: 1, Path: path, Value: "b", claim: claim{Sequencer: 2}},
			}}},
			{Kind: kindShardHold, Worker: "a", Start: 1, End: 2, request: request{Path: path, Sequencer: 1}, reply: reply{ValidUntil: 9}},
			{Kind: kindShardHold, Worker: "b", Start: 3, request: request{Path: path, Sequencer: 2}, reply: reply{ValidUntil: 9}},
			{Kind: kindShardTable, reply: reply{Revision: 2, Table: &shardTable{1, map[int]shardOwner{0: {Value: "a", Sequencer: 1}}}}},
		}
		require.Empty(t, checkGroupHistory(history))
		corruptHistory(history)
		require.Equal(t, []string{rule}, slices.Collect(maps.Keys(checkGroupHistory(history))))
	}
}
