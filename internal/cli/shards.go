package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newShardsCommand() *cobra.Command {
	return newCommandGroup("shards", "Divide shards among workers",
		newCreateGroupCommand(), newListGroupsCommand(), newShowGroupCommand(), newListOwnersCommand(), newRemoveGroupCommand(),
		newResizeGroupCommand(), newConfigureGroupCommand(), newCordonCommand(), newUncordonCommand(), newPinCommand(), newUnpinCommand(),
		newSetCostCommand(), newDisableShardCommand(), newEnableShardCommand(), newRunShardsCommand())
}

func addGroupHint(err error) error {
	if getErrorCode(err) == wire.Code_NOT_FOUND {
		return addHint(err, "'lockcell shards ls' lists the groups, and 'lockcell shards create GROUP --count N' creates one.")
	}
	return err
}

func newListGroupsCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls [PATH]", Aliases: []string{"list"}, Short: "List the groups at and below a path", Args: cobra.MaximumNArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		path := append(arguments, "/")[0]
		return listing[apijson.GroupSummary]{
			field: "groups",
			buildRequest: func(pageToken string) *wire.Request {
				return &wire.Request{Operation: &wire.Request_ListGroups{ListGroups: &wire.ListGroups{Path: path, PageToken: pageToken}}}
			},
			convertPage: func(response *wire.Response) ([]apijson.GroupSummary, string) {
				return apijson.NewGroupList(response).Groups, response.GetGroups().GetNextPageToken()
			},
			header: []any{"GROUP", "SHARDS", "UNSERVED", "UNOWNED", "MOVING", "STUCK", "WORKERS", "FAILING"},
			printItem: func(p *printer, group apijson.GroupSummary) {
				p.printRow(group.Path, *group.ShardCount, group.UnservedCount, group.UnownedCount, group.MovingCount, group.StuckCount,
					group.WorkerCount, group.FailingWorkerCount)
			},
		}.printAll(i)
	})
}

func newListOwnersCommand() *cobra.Command {
	command := &cobra.Command{Use: "owners GROUP", Short: "List the shards that have an owner", Args: cobra.ExactArgs(1)}
	listsAll := command.Flags().Bool("all", false, "also list the shards without an owner")
	listsUnserved := command.Flags().Bool("unserved", false, "list the shards that are unowned or failing, or whose owner is unresponsive")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		filter := wire.ListShards_OWNED
		switch {
		case *listsAll && *listsUnserved:
			return newUsageError("--all and --unserved exclude each other")
		case *listsAll:
			filter = wire.ListShards_ALL
		case *listsUnserved:
			filter = wire.ListShards_UNSERVED
		}
		return addGroupHint(listing[apijson.ShardOwner]{
			field: "owners",
			buildRequest: func(pageToken string) *wire.Request {
				list := &wire.ListShards{Path: arguments[0], PageToken: pageToken, Filter: filter}
				return &wire.Request{Operation: &wire.Request_ListShards{ListShards: list}}
			},
			convertPage: func(response *wire.Response) ([]apijson.ShardOwner, string) {
				return apijson.NewShardList(response).Owners, response.GetShards().GetNextPageToken()
			},
			header:    []any{"INDEX", "WORKER", "SESSION", "SEQUENCER", "COST", "STATE", "VALUE", "MOVE", "LAST FAILURE"},
			printItem: printShard,
		}.printAll(i))
	})
}

func printShard(p *printer, shard apijson.ShardOwner) {
	state := formatStates("", namedState{shard.State, true}, namedState{"moving", shard.Revoked}, namedState{"stuck", shard.Stuck})
	move := shard.MoveReason
	if shard.NextWorkerName != "" {
		move = strings.TrimSpace(move + " to " + shard.NextWorkerName)
	}
	p.printRow(shard.Index, shard.WorkerName, shard.SessionID, shard.Sequencer, shard.Cost, state, shard.Value, move, shard.LastFailure)
}

func newShowGroupCommand() *cobra.Command {
	command := &cobra.Command{Use: "show GROUP", Short: "Show the settings, workers, cordons and pins of a group", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		group, err := i.readGroup(arguments[0])
		if err != nil {
			return err
		}
		return i.printResult(group, func() { printGroup(i.printer, group) })
	})
}

// readGroup returns the first page of the group at path, with the workers of all pages.
func (i *invocation) readGroup(path string) (group *apijson.Group, err error) {
	for pageToken := ""; group == nil || pageToken != ""; {
		response, err := i.execute(&wire.Request{Operation: &wire.Request_GetGroup{GetGroup: &wire.GetGroup{Path: path, PageToken: pageToken}}})
		if err != nil {
			return nil, addGroupHint(err)
		}
		if page := apijson.NewGroupPage(response); group == nil {
			group = &page.Group
		} else {
			group.Workers = append(group.Workers, page.Workers...)
		}
		pageToken = response.GetGroup().GetNextPageToken()
	}
	return group, nil
}

func printGroup(p *printer, group *apijson.Group) {
	p.printRow("group:", group.Path)
	p.printRow("shards:", *group.ShardCount)
	p.printRow("unserved:", describeUnservedShards(group))
	p.printRow("unowned:", describeUnownedShards(group))
	if group.DisabledCount > 0 {
		p.printRow("disabled:", group.DisabledCount)
	}
	p.printRow("preparing:", group.PreparingCount)
	p.printRow("moving:", fmt.Sprintf("%d (%d stuck)", group.MovingCount, group.StuckCount))
	if group.ExternalCount > 0 {
		p.printRow("claimed by other sessions:", group.ExternalCount)
	}
	p.printRow("workers:", fmt.Sprintf("%d (%d failing)", group.WorkerCount, group.FailingWorkerCount))
	if limit := *group.MaxShardsPerWorker; limit > 0 {
		p.printRow("max shards per worker:", limit)
	}
	p.printRow("max concurrent moves:", *group.MaxConcurrentMoves)
	p.printRow("start delay:", time.Duration(*group.StartDelayMs)*time.Millisecond)
	p.printRow("rebalance delay:", time.Duration(*group.RebalanceDelayMs)*time.Millisecond)
	p.printRow("release timeout:", time.Duration(*group.ReleaseTimeoutMs)*time.Millisecond)
	p.printRow("prepare timeout:", time.Duration(*group.PrepareTimeoutMs)*time.Millisecond)
	for _, label := range group.CordonedLabels {
		p.printRow("cordoned label:", label)
	}
	for _, name := range group.CordonedNames {
		p.printRow("cordoned:", name)
	}
	for _, pin := range group.Pins {
		p.printRow("pinned:", fmt.Sprintf("shard %d to %s", pin.Index, pin.WorkerName))
	}
	if len(group.Workers) > 0 {
		p.printLine("")
		p.printRow("WORKER", "SESSION", "WEIGHT", "SHARDS", "COST", "MOVING", "STATE", "LABELS", "VALUE", "LAST FAILURE")
	}
	for _, worker := range group.Workers {
		state := formatStates("active", namedState{"cordoned", worker.Cordoned}, namedState{"leaving", worker.Leaving},
			namedState{"stuck", worker.StuckCount > 0}, namedState{"failing", worker.Failing}, namedState{"unresponsive", worker.Unresponsive})
		labels, _ := wire.FormatLabels(worker.Labels) // The cell has validated them.
		p.printRow(worker.Name, worker.SessionID, worker.Weight, worker.ShardCount, worker.Cost, worker.MovingCount, state,
			strings.Join(labels, ","), worker.Value, worker.LastFailure)
	}
}

func describeUnservedShards(group *apijson.Group) string {
	if group.UnservedCount <= group.UnownedCount {
		return fmt.Sprint(group.UnownedCount)
	}
	unresponsiveCount := group.UnservedCount - group.UnownedCount - group.FailingShardCount
	return fmt.Sprintf("%d (%d failing, %d with an unresponsive owner; 'lockcell shards owners --unserved' lists them)",
		group.UnservedCount, group.FailingShardCount, unresponsiveCount)
}

// describeUnownedShards returns their number and, if the group shows one, the reason.
func describeUnownedShards(group *apijson.Group) string {
	var eligibleCount uint64
	for _, worker := range group.Workers {
		if !worker.Cordoned && !worker.Leaving {
			eligibleCount++
		}
	}
	switch count, limit := fmt.Sprint(group.UnownedCount), uint64(*group.MaxShardsPerWorker); {
	case group.UnownedCount == 0:
		return count
	case eligibleCount == 0:
		return count + " (no worker can take them)"
	case limit > 0 && eligibleCount*limit < uint64(*group.ShardCount):
		return count + " (add workers, or raise --max-shards-per-worker)"
	case group.Starting:
		return count + " (the group is starting)"
	default:
		return count
	}
}

type namedState struct {
	name  string
	isSet bool
}

// formatStates returns the names of the states that are set, or defaultName if none is.
func formatStates(defaultName string, states ...namedState) string {
	var names []string
	for _, state := range states {
		if state.isSet {
			names = append(names, state.name)
		}
	}
	if len(names) == 0 {
		return defaultName
	}
	return strings.Join(names, ",")
}
