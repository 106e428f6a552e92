package runner

import (
	"context"
	"strings"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/wire"
)

// administerCell repeats an operator's request about member until the primary accepts it.
func (c *cell) administerCell(ctx context.Context, action wire.Administer_Action, member *replica) error {
	return waitUntil(ctx, stepTimeout, strings.ToLower(action.String())+" "+member.Name, func(ctx context.Context) error {
		primary, err := c.findPrimary(ctx)
		if err == nil {
			_, err = callAgent(ctx, primary.machine, agent.Administer, agent.AdministerRequest{Replica: primary.Name, Action: action, Member: member.Member})
		}
		return err
	})
}

func (c *cell) removeMember(ctx context.Context, target script.Target) error {
	targets, err := c.resolveTargets(ctx, target)
	if err != nil {
		return err
	}
	c.recorder.printEvent("remove member %s", targets[0].Name)
	fault := history.Fault{Kind: history.FaultRemove, Start: clock.Now()}
	if err := c.administerCell(ctx, wire.Administer_REMOVE_MEMBER, targets[0]); err != nil {
		return err
	}
	return c.injectFault(ctx, targets[0], fault, agent.ActionKill, stateRemoved)
}

func (c *cell) addMembers(ctx context.Context, all bool) error {
	for _, r := range c.selectByState(stateRemoved, all) {
		c.recorder.printEvent("add member %s", r.Name)
		if err := c.restartReplicas(ctx, []*replica{r}, script.DiskEmpty); err != nil {
			return err
		}
		if err := c.administerCell(ctx, wire.Administer_ADD_MEMBER, r); err != nil {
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
	if err := c.administerCell(ctx, wire.Administer_TRANSFER_PRIMARY, next); err != nil {
		return err
	}
	c.recorder.recordRepair(c.recorder.recordFault(fault))
	return nil
}
