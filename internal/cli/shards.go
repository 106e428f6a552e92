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
		newRunShardsCommand())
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
			header: []any{"GROUP", "SHARDS", "UNOWNED", "MOVING", "STUCK", "WORKERS", "FAILING"},
			printItem: func(p *printer, group apijson.GroupSummary) {
				p.printRow(group.Path, *group.ShardCount, group.UnownedCount, group.MovingCount, group.StuckCount, group.WorkerCount, group.FailingWorkerCount)
			},
		}.printAll(i)
	})
}

func newListOwnersCommand() *cobra.Command {
	command := &cobra.Command{Use: "owners GROUP", Short: "List the owner of each shard that has one", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		return addGroupHint(listing[apijson.ShardOwner]{
			field: "owners",
			buildRequest: func(pageToken string) *wire.Request {
				return &wire.Request{Operation: &wire.Request_ListShards{ListShards: &wire.ListShards{Path: arguments[0], PageToken: pageToken}}}
			},
			convertPage: func(response *wire.Response) ([]apijson.ShardOwner, string) {
				return apijson.NewShardList(response).Owners, response.GetShards().GetNextPageToken()
			},
			header: []any{"INDEX", "WORKER", "SESSION", "SEQUENCER", "STATE", "VALUE"},
			printItem: func(p *printer, owner apijson.ShardOwner) {
				state := formatStates("owned", namedState{"moving", owner.Revoked}, namedState{"stuck", owner.Stuck})
				p.printRow(owner.Index, owner.WorkerName, owner.SessionID, owner.Sequencer, state, owner.Value)
			},
		}.printAll(i))
	})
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
	p.printRow("unowned:", describeUnownedShards(group))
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
	for _, name := range group.CordonedNames {
		p.printRow("cordoned:", name)
	}
	for _, pin := range group.Pins {
		p.printRow("pinned:", fmt.Sprintf("shard %d to %s", pin.Index, pin.WorkerName))
	}
	if len(group.Workers) > 0 {
		p.printLine("")
		p.printRow("WORKER", "SESSION", "WEIGHT", "SHARDS", "MOVING", "STATE", "VALUE", "LAST FAILURE")
	}
	for _, worker := range group.Workers {
		state := formatStates("active", namedState{"cordoned", worker.Cordoned}, namedState{"leaving", worker.Leaving},
			namedState{"stuck", worker.StuckCount > 0}, namedState{"failing", worker.Failing})
		p.printRow(worker.Name, worker.SessionID, worker.Weight, worker.ShardCount, worker.MovingCount, state, worker.Value, worker.LastFailure)
	}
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
