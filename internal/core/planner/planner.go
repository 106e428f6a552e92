// Package planner decides which worker of a shard group gets which shard.
//
// The primary runs it outside the state machine and proposes its commands, which the state machine validates. Each
// round of planning follows from the replicated state alone, so a command may be lost or repeated, a new primary
// continues where the old one stopped, and the policy may differ between versions. It reads no clock and has no
// goroutine, and equal states in equal order give equal commands.
package planner

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxAssignmentsPerPlan limits the commands of one call of Plan, for which other requests wait, unless SetRoundTrip
// raises that limit. With fast commits, twice as many made a first assignment no faster, and the p99 1.5 times as long.
const MaxAssignmentsPerPlan = 512

const (
	// replanInterval is the time on the lease clock after which an unchanged group is planned again, because one of its
	// delays may have passed, or its last command was lost or refused.
	replanInterval = 200 * time.Millisecond
	// replanIntervalPerWorker lengthens that for a large group, until one of the instants of getNextRoundTime.
	replanIntervalPerWorker = 64 * time.Microsecond
	// maxRoundAge bounds how long the rest of a round delays more urgent assignments, such as those after a crash.
	maxRoundAge = 4 * time.Second
	// roundTripPerAssignment is about twice the time in which a member applies one assignment.
	roundTripPerAssignment = 7 * time.Microsecond
)

// Planner holds a copy of the groups of one state machine. The zero value is ready for use.
type Planner struct {
	machine  *state.Machine
	groups   map[string]*group
	versions []state.GroupVersion
	// nextIndex rotates through versions, so that a busy group does not delay the others.
	nextIndex  int
	hasBacklog bool
	// extraBudget is added to MaxAssignmentsPerPlan.
	extraBudget int
	// sentEpochs holds the epochs of the last requests, by path.
	sentEpochs map[string]uint64
}

// Plan returns AssignShards requests with a limited number of assignments in all. The caller proposes
// them and calls Plan again once they are answered or applied, after a pause unless HasBacklog is true.
//
// The first call for a machine reads every shard. A later call continues a round, or takes time in proportion to the
// workers of the changed groups and to the changed shards. Plan may run concurrently with machine.Apply.
func (p *Planner) Plan(machine *state.Machine) (requests []*wire.Request) {
	p.updateGroups(machine)
	clear(p.sentEpochs)
	position, budget, hasRevocations := machine.Position(), MaxAssignmentsPerPlan+p.extraBudget, false
	for remaining := len(p.versions); remaining > 0 && budget > 0; remaining-- {
		p.nextIndex = (p.nextIndex + 1) % len(p.versions)
		current := p.versions[p.nextIndex]
		g := p.groups[current.Path]
		if !g.canContinueRound(current, position) {
			g.unsent = nil
			if g.Version == current.Version && position.LeaseClock < g.nextRoundAt || !g.update(machine) {
				continue
			}
			g.unsent = planRound(g, min(budget, MaxAssignmentsPerPlan))
			g.roundTerm, current = position.Term, g.GroupVersion
			g.nextRoundAt = g.getNextRoundTime()
		}
		if count := min(len(g.unsent), budget); count > 0 {
			requests = append(requests, &wire.Request{Operation: &wire.Request_AssignShards{
				AssignShards: &wire.AssignShards{Path: g.Path, Epoch: current.Epoch, Assignments: g.unsent[:count]},
			}})
			hasRevocations = hasRevocations || g.unsent[count-1].Action == wire.ShardAssignment_REVOKE
			g.unsent, g.sentEpoch, budget = g.unsent[count:], current.Epoch, budget-count
			p.sentEpochs[g.Path] = current.Epoch
		}
	}
	// A revoked shard is unserved until its release has been applied, so revocations must not outrun the releases.
	p.hasBacklog = budget <= p.extraBudget && !hasRevocations
	return requests
}

// SetRoundTrip reports how long the previous commands took until they were applied. One command is in flight at a time,
// so a long round trip needs larger ones for the same rate.
func (p *Planner) SetRoundTrip(roundTrip time.Duration) {
	count := min(int(roundTrip/roundTripPerAssignment), wire.MaxAssignmentsPerCommand)
	p.extraBudget = max(count-MaxAssignmentsPerPlan, 0)
}

// canContinueRound reports whether the previous command of a round has been applied, and neither an operator nor another
// primary has changed the group.
func (g *group) canContinueRound(current state.GroupVersion, position state.Position) bool {
	return len(g.unsent) > 0 && current.Epoch != g.sentEpoch && current.SettingsVersion == g.SettingsVersion &&
		position.Term == g.roundTerm && position.LeaseClock < g.LeaseClock+maxRoundAge
}

// getNextRoundTime follows a round. It returns when the next one is due if the group does not change.
func (g *group) getNextRoundTime() time.Duration {
	dueAt := g.LeaseClock + time.Duration(len(g.Workers))*replanIntervalPerWorker
	include := func(instant time.Duration) {
		if instant > g.LeaseClock {
			dueAt = min(dueAt, instant)
		}
	}
	include(g.GrantsBeginAt)
	include(g.MembershipChangedAt + g.RebalanceDelay)
	for index := range g.Workers {
		include(g.Workers[index].UnresponsiveAt)
	}
	if len(g.unsent) > 0 { // The commands may be lost or refused.
		dueAt = 0
	}
	return max(dueAt, g.LeaseClock+replanInterval)
}

// AreRequestsApplied reports whether the machine has applied every request of the last call of Plan, with an effect.
func (p *Planner) AreRequestsApplied() bool {
	p.versions = p.machine.AppendGroupVersions(p.versions[:0])
	return !slices.ContainsFunc(p.versions, func(current state.GroupVersion) bool {
		epoch, isSent := p.sentEpochs[current.Path]
		return isSent && current.Epoch == epoch
	})
}

// HasBacklog reports whether the last call of Plan made at least MaxAssignmentsPerPlan assignments, none of which
// ended a prepared move.
func (p *Planner) HasBacklog() bool { return p.hasBacklog }

// updateGroups makes p.groups hold exactly the groups of p.versions. It replaces the copy of a group that has shrunk,
// to free its memory.
func (p *Planner) updateGroups(machine *state.Machine) {
	if p.machine != machine {
		*p = Planner{machine: machine, groups: map[string]*group{}, sentEpochs: map[string]uint64{}}
	}
	p.versions = machine.AppendGroupVersions(p.versions[:0])
	for _, current := range p.versions {
		if g := p.groups[current.Path]; g == nil || g.shards.GetCount() > 2*int(current.IndexLimit) {
			p.groups[current.Path] = newGroup(current.Path)
		}
	}
	if previous := p.groups; len(previous) > len(p.versions) {
		p.groups = make(map[string]*group, len(p.versions))
		for _, current := range p.versions {
			p.groups[current.Path] = previous[current.Path]
		}
	}
}
