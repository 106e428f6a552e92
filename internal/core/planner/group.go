package planner

import "github.com/rookline/lockcell/internal/core/state"

// setKind classifies a shard. Its assignee is its successor or else, unless it is revoked, its owner.
type setKind uint64

const (
	// unused shards have an index beyond the shard count and no assignee. They are in no set.
	unused setKind = iota
	// surplus shards have such an index and an assignee.
	surplus
	// active shards are held by a worker or by nobody.
	active
	// external shards are held by a session that is not a worker, so their assignee may wait indefinitely.
	external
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
	shards []shard
	// sets holds slices, whose order does not depend on the iteration order of a map.
	sets map[setKey][]uint32
	// flagged holds the shards that are revoked or failed.
	flagged                          map[uint32]struct{}
	externalClaimCount, surplusCount int
	// workerBuffer is the memory of round.workers.
	workerBuffer []worker
}

func newGroup(path string) *group {
	g := &group{sets: map[setKey][]uint32{}, flagged: map[uint32]struct{}{}}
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

func (g *group) setShard(index uint32, view state.ShardView) {
	for int(index) >= len(g.shards) {
		g.shards = append(g.shards, shard{})
	}
	s := &g.shards[index]
	if s.ShardView == view {
		return
	}
	if s.HasExternalClaim {
		g.externalClaimCount--
	}
	if s.ShardView = view; s.HasExternalClaim {
		g.externalClaimCount++
	}
	if s.IsRevoked || s.IsFailed {
		g.flagged[index] = struct{}{}
	} else {
		delete(g.flagged, index)
	}
	g.classifyShard(index)
}

func (s *shard) getAssignee() uint64 {
	if s.Successor != 0 || s.IsRevoked {
		return s.Successor
	}
	return s.Owner
}

// needsRevocation reports whether another assignment of s starts a move.
func (s *shard) needsRevocation() bool { return s.Owner != 0 && !s.IsRevoked }

// classifyShard moves a shard to the set to which it belongs.
func (g *group) classifyShard(index uint32) {
	s := &g.shards[index]
	key := setKey{s.getAssignee(), active}
	switch {
	case index >= g.ShardCount && key.assignee == 0:
		key = setKey{kind: unused}
	case index >= g.ShardCount:
		key.kind = surplus
	case s.Sequencer != 0 && s.Owner == 0:
		key.kind = external
	}
	if key == s.set {
		return
	}
	if s.set.kind == surplus {
		g.surplusCount--
	}
	if key.kind == surplus {
		g.surplusCount++
	}
	if members := g.sets[s.set]; len(members) > 1 {
		last := members[len(members)-1]
		members[s.position], g.shards[last].position = last, s.position
		g.sets[s.set] = members[:len(members)-1]
	} else {
		delete(g.sets, s.set)
	}
	if s.set, s.position = key, len(g.sets[key]); key.kind != unused {
		g.sets[key] = append(g.sets[key], index)
	}
}
