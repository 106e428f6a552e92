package planner

import (
	"time"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// setKind classifies a shard. Its assignee is its successor or else, unless it is revoked, its owner.
type setKind uint64

const (
	// unused shards have no assignee and need none: they are disabled, beyond the shard count, or held by a session
	// that is not a worker. They are in no set.
	unused setKind = iota
	// surplus shards are disabled or beyond the shard count, and have an assignee.
	surplus
	// active shards are all others.
	active
)

// setKey names a set of shards. assignee is 0 for those without an assignee.
type setKey struct {
	assignee uint64
	kind     setKind
}

type shard struct {
	state.ShardView
	// The shard is at sets[set][position].
	set      setKey
	position int
}

// group is a copy of a group, indexed so that a round visits only the shards that it may move.
type group struct {
	state.GroupView
	// shards grows by pages. Copying one slice of a million shards would make the garbage collector stall consensus.
	shards slab.Slab[shard]
	// sets holds slices, whose order does not depend on the iteration order of a map.
	sets map[setKey][]uint32
	// flagged holds the shards that are revoked, being prepared or held externally, or that have failed. irregular
	// holds only the last two kinds.
	flagged, irregular shardSet
	// revocable holds the shards for which needsRevocation is true. A drain visits all its shards in each round.
	revocable    shardSet
	surplusCount int
	// extraCosts holds the sum of ExtraCost over the active shards of each assignee, unless that is 0.
	extraCosts     map[uint64]int
	totalExtraCost int
	// workerBuffer is the memory of round.workers.
	workerBuffer []worker
	// unsent is the rest of the latest round, which was planned in roundTerm. Its previous command had sentEpoch.
	unsent               []*wire.ShardAssignment
	roundTerm, sentEpoch uint64
	// nextRoundAt is on the lease clock.
	nextRoundAt time.Duration
}

func newGroup(path string) *group {
	g := &group{sets: map[setKey][]uint32{}, extraCosts: map[uint64]int{}}
	g.Path = path
	return g
}

// update reports whether g is now a state of machine.
func (g *group) update(machine *state.Machine) bool {
	previousCount := g.ShardCount
	isCurrent := machine.UpdateGroupView(&g.GroupView, g.setShard)
	for index := min(previousCount, g.ShardCount); index < max(previousCount, g.ShardCount); index++ {
		g.classifyShard(index)
	}
	return isCurrent
}

func (g *group) getShard(index uint32) *shard { return g.shards.Get(slab.Reference(index + 1)) }

func (g *group) setShard(index uint32, view state.ShardView) {
	for int(index) >= g.shards.GetCount() {
		g.shards.Allocate()
	}
	s := g.getShard(index)
	if s.ShardView == view {
		return
	}
	g.addExtraCost(s.set, int(view.ExtraCost)-int(s.ExtraCost))
	s.ShardView = view
	isIrregular := s.IsFailed || s.Failure.ExpiresAt != 0 || s.isHeldExternally()
	g.revocable.setMembership(index, s.needsRevocation())
	g.irregular.setMembership(index, isIrregular)
	g.flagged.setMembership(index, isIrregular || s.IsRevoked || s.isPreparing())
	g.classifyShard(index)
}

func (g *group) addExtraCost(set setKey, extraCost int) {
	if set.kind != active || extraCost == 0 {
		return
	}
	g.totalExtraCost += extraCost
	g.extraCosts[set.assignee] += extraCost
	if g.extraCosts[set.assignee] == 0 {
		delete(g.extraCosts, set.assignee)
	}
}

func (s *shard) getCost() int { return 1 + int(s.ExtraCost) }

// isPreparing reports whether s has a successor, and an owner that has not been asked to release it.
func (s *shard) isPreparing() bool { return s.Preparation.Revision != 0 && s.needsRevocation() }

// isHeldExternally reports whether a session that is not a worker holds the lock of s.
func (s *shard) isHeldExternally() bool { return s.Sequencer != 0 && s.Owner == 0 }

func (s *shard) getAssignee() uint64 {
	if s.Successor != 0 || s.IsRevoked {
		return s.Successor
	}
	return s.Owner
}

// needsRevocation reports whether another assignment of s starts a move.
func (s *shard) needsRevocation() bool { return s.Owner != 0 && !s.IsRevoked }

// isRemoved reports whether a shard is disabled or beyond the shard count.
func (g *group) isRemoved(index uint32) bool {
	return index >= g.ShardCount || g.getShard(index).IsDisabled
}

// classifyShard moves a shard to the set to which it belongs.
func (g *group) classifyShard(index uint32) {
	s := g.getShard(index)
	key := setKey{s.getAssignee(), active}
	isRemoved := g.isRemoved(index)
	switch {
	case key.assignee == 0 && (isRemoved || s.isHeldExternally()):
		key.kind = unused
	case isRemoved:
		key.kind = surplus
	}
	if key == s.set {
		return
	}
	g.addExtraCost(s.set, -int(s.ExtraCost))
	g.addExtraCost(key, int(s.ExtraCost))
	if s.set.kind == surplus {
		g.surplusCount--
	}
	if key.kind == surplus {
		g.surplusCount++
	}
	if members := g.sets[s.set]; len(members) > 1 {
		last := members[len(members)-1]
		members[s.position], g.getShard(last).position = last, s.position
		g.sets[s.set] = members[:len(members)-1]
	} else {
		delete(g.sets, s.set)
	}
	s.set, s.position = key, len(g.sets[key])
	if key.kind != unused {
		g.sets[key] = append(g.sets[key], index)
	}
}
