package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/drill/script"
)

var filterByGroup = map[script.Target]func(*replica) bool{
	script.TargetAll:      func(*replica) bool { return true },
	script.TargetGateways: func(r *replica) bool { return r.IsGatewayOnly },
	script.TargetStandbys: func(r *replica) bool { return r.IsStandby },
}

// resolveTargets returns distinct replicas, in the order of targets. It resolves the targets that
// denote one particular replica first, so that a random choice does not take that replica.
func (c *cell) resolveTargets(ctx context.Context, targets ...script.Target) ([]*replica, error) {
	if targets[0] == script.TargetZone {
		return c.resolveZone(ctx)
	}
	if isSelected := filterByGroup[targets[0]]; isSelected != nil {
		return c.selectReplicas(func(r *replica) bool {
			return r.hasState(stateRunning, statePaused) && isSelected(r)
		}), nil
	}
	selected := make([]*replica, len(targets))
	passByTarget := map[script.Target]int{script.TargetBackup: 1, script.TargetAny: 2, script.TargetGateway: 3}
	for pass := range len(passByTarget) + 1 {
		for index, target := range targets {
			if passByTarget[target] != pass {
				continue
			}
			resolved, err := c.resolveTarget(ctx, target, selected)
			if err != nil {
				return nil, err
			}
			if slices.Contains(selected, resolved) {
				return nil, fmt.Errorf("two targets denote replica %s", resolved.Name)
			}
			selected[index] = resolved
		}
	}
	c.lastTarget = selected[len(selected)-1]
	return selected, nil
}

func (c *cell) resolveTarget(ctx context.Context, target script.Target, excluded []*replica) (*replica, error) {
	switch target {
	case script.TargetPrimary:
		return c.waitForPrimary(ctx, stepTimeout)
	case script.TargetBackup:
		// Without a primary, as after the loss of a majority, every running replica qualifies.
		primary, _ := c.findPrimary(ctx)
		return c.selectRandomReplica(target, append(slices.Clip(excluded), primary))
	case script.TargetAny, script.TargetGateway:
		return c.selectRandomReplica(target, excluded)
	case script.TargetNext:
		c.nextTargetIndex++
		voters := c.selectReplicas(c.isVoter)
		return voters[(c.nextTargetIndex-1)%len(voters)], nil
	case script.TargetLast:
		if c.lastTarget == nil {
			return nil, errors.New("target last: no earlier step selected a replica")
		}
		return c.lastTarget, nil
	}
	return c.selectReplicas(func(r *replica) bool { return r.Name == string(target) })[0], nil
}

// selectRandomReplica returns a running voter or, for script.TargetGateway, gateway-only member: if possible one that no partition cuts off.
func (c *cell) selectRandomReplica(target script.Target, excluded []*replica) (*replica, error) {
	for _, isEligible := range []func(*replica) bool{c.isAvailable, func(r *replica) bool { return r.hasState(stateRunning) }} {
		candidates := c.selectReplicas(func(r *replica) bool {
			hasRole := r.IsGatewayOnly && target == script.TargetGateway || c.isVoter(r) && target != script.TargetGateway
			return hasRole && isEligible(r) && !slices.Contains(excluded, r)
		})
		if len(candidates) > 0 {
			return candidates[c.random.IntN(len(candidates))], nil
		}
	}
	return nil, fmt.Errorf("no running replica matches the target %s", target)
}

// isAvailable reports whether r is running and the network connects it to a majority of the voters.
func (c *cell) isAvailable(r *replica) bool {
	memberCount, connectedCount := 0, 0
	for _, peer := range c.replicas {
		if !c.isVoter(peer) || peer.hasState(stateRemoved) {
			continue
		}
		memberCount++
		if !c.linkRules.GetCondition(r.Name, peer.Name).IsDropping && !c.linkRules.GetCondition(peer.Name, r.Name).IsDropping {
			connectedCount++
		}
	}
	return r.hasState(stateRunning) && connectedCount > memberCount/2
}

// resolveRepairTargets returns replicas in state. Without targets, it returns the one that has been in state longest.
func (c *cell) resolveRepairTargets(ctx context.Context, state replicaState, targets []script.Target) ([]*replica, error) {
	candidates := c.selectReplicas(func(r *replica) bool { return r.hasState(state) })
	switch {
	case slices.Contains(targets, script.TargetAll):
		return candidates, nil
	case len(candidates) == 0:
		return nil, fmt.Errorf("no replica is %s", state)
	case len(targets) == 0:
		return []*replica{slices.MinFunc(candidates, func(a, b *replica) int {
			_, first := a.getState()
			_, second := b.getState()
			return cmp.Compare(first, second)
		})}, nil
	}
	selected, err := c.resolveTargets(ctx, targets...)
	for _, r := range selected {
		if !slices.Contains(candidates, r) {
			return nil, fmt.Errorf("replica %s is not %s", r.Name, state)
		}
	}
	return selected, err
}
