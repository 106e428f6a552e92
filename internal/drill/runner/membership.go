package runner

import (
	"context"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// administerCell repeats an operator's request about member until the primary accepts it.
func (c *cell) administerCell(ctx context.Context, action wire.Administer_Action, member *replica) error {
	return waitUntil(ctx, stepTimeout, strings.ToLower(action.String())+" "+member.Name, func(ctx context.Context) error {
		return c.sendAdministration(ctx, action, member)
	})
}

func (c *cell) sendAdministration(ctx context.Context, action wire.Administer_Action, member *replica) error {
	primary, err := c.findPrimary(ctx)
	if err == nil {
		_, err = callAgent(ctx, primary.machine, agent.Administer, agent.AdministerRequest{Replica: primary.Name, Action: action, Member: member.Member})
	}
	return err
}

func (c *cell) removeMember(ctx context.Context, target script.Target) error {
	targets, err := c.resolveTargets(ctx, target)
	if err != nil {
		return err
	}
	c.recorder.printEvent("remove member %s", targets[0].Name)
	fault := history.Fault{Kind: history.FaultRemove, Start: clock.Now()}
	if err := c.changeMembership(ctx, wire.Administer_REMOVE_MEMBER, targets[0]); err != nil {
		return err
	}
	return c.injectFault(ctx, targets[0], fault, agent.ActionKill, stateRemoved)
}

func (c *cell) addMembers(ctx context.Context, selectors []script.Target) error {
	targets, err := c.resolveRepairTargets(ctx, stateRemoved, selectors)
	if err != nil {
		return err
	}
	for _, r := range targets {
		c.recorder.printEvent("add member %s", r.Name)
		if !r.IsGatewayOnly {
			addition := history.Addition{Replica: r.Name, Start: clock.Now()}
			c.recorder.update(func(run *history.Run) { run.Additions = append(run.Additions, addition) })
		}
		if err := c.restartReplicas(ctx, []*replica{r}, script.DiskEmpty); err != nil {
			return err
		}
		if err := c.changeMembership(ctx, wire.Administer_ADD_MEMBER, r); err != nil {
			return err
		}
	}
	return nil
}

func (c *cell) transferPrimary(ctx context.Context) error {
	targets, err := c.resolveTargets(ctx, script.TargetPrimary, script.TargetBackup)
	if err != nil {
		return err
	}
	previous, next := targets[0], targets[1]
	c.recorder.printEvent("transfer the primary role from %s to %s", previous.Name, next.Name)
	fault := history.Fault{Kind: history.FaultTransfer, Replicas: []string{previous.Name}, Start: clock.Now()}
	if err := c.requestTransfer(ctx, previous, next); err != nil {
		return err
	}
	c.recorder.recordRepair(c.recorder.recordFault(fault))
	return nil
}

// requestTransfer insists on next unless its link to previous is degraded while that of another backup is
// not. The silence timeout follows the majority, so the cell can rightly treat such a backup as unreachable.
func (c *cell) requestTransfer(ctx context.Context, previous, next *replica) error {
	unaffected := c.selectReplicas(func(r *replica) bool {
		return r != previous && c.isVoter(r) && c.isAvailable(r) &&
			c.linkRules.GetCondition(previous.Name, r.Name) == network.Condition{} && c.linkRules.GetCondition(r.Name, previous.Name) == network.Condition{}
	})
	if len(unaffected) > 0 && !slices.Contains(unaffected, next) {
		// The only attempt must not fail on a connection to an earlier process of the primary.
		if err := c.administerCell(ctx, wire.Administer_LIST_MEMBERS, next); err != nil {
			return err
		}
		err := c.sendAdministration(ctx, wire.Administer_TRANSFER_PRIMARY, next)
		if err == nil {
			return nil
		}
		c.recorder.printEvent("transfer to %s instead, because the transfer over the degraded link to %s failed: %v", unaffected[0].Name, next.Name, err)
		next = unaffected[0]
	}
	return c.administerCell(ctx, wire.Administer_TRANSFER_PRIMARY, next)
}
