package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func registerCountFlag(flags *pflag.FlagSet, setting **uint32, name string, minimum uint64, usage string) {
	flags.Func(name, usage, func(text string) error {
		count, err := strconv.ParseUint(text, 10, 32)
		if err != nil || count < minimum || count > wire.MaxShardCount {
			return fmt.Errorf("expected a decimal integer from %d to %d", minimum, wire.MaxShardCount)
		}
		*setting = new(uint32(count))
		return nil
	})
}

func registerDelayFlag(flags *pflag.FlagSet, settingMs **uint32, name, usage string) {
	flags.Func(name, usage, func(text string) error {
		delay, err := time.ParseDuration(text)
		if err != nil || delay < 0 || delay.Milliseconds() > wire.MaxGroupDelayMs {
			return fmt.Errorf("expected a duration such as 500ms or 5s, of at most %v", wire.MaxGroupDelayMs*time.Millisecond)
		}
		*settingMs = new(uint32(delay.Milliseconds()))
		return nil
	})
}

// registerShardCountFlag returns the settings in which the flags of a command store their values.
func registerShardCountFlag(flags *pflag.FlagSet) *apijson.GroupSettings {
	settings := new(apijson.GroupSettings)
	registerCountFlag(flags, &settings.ShardCount, "count", 1, "the `number` of shards")
	return settings
}

func registerGroupSettingFlags(flags *pflag.FlagSet) *apijson.GroupSettings {
	settings := registerShardCountFlag(flags)
	registerCountFlag(flags, &settings.MaxShardsPerWorker, "max-shards-per-worker", 0, "leave shards unowned rather than give a worker more than this `number` (initially 32768)")
	registerCountFlag(flags, &settings.MaxConcurrentMoves, "max-concurrent-moves", 1, "start no move while this `number` are in progress (default: 2% of the shards, at least 256)")
	registerDelayFlag(flags, &settings.StartDelayMs, "start-delay", "a starting fleet gets shards once no worker has joined for this `duration` (initially 3s)")
	registerDelayFlag(flags, &settings.RebalanceDelayMs, "rebalance-delay", "shards move for balance once no worker has joined or left for this `duration` (initially 5s)")
	registerDelayFlag(flags, &settings.ReleaseTimeoutMs, "release-timeout", "a move is reported as stuck after this `duration` (initially 30s)")
	registerDelayFlag(flags, &settings.PrepareTimeoutMs, "prepare-timeout", "the next owner of a shard must prepare within this `duration` (initially 30s)")
	return settings
}

func (i *invocation) changeGroup(change *wire.ChangeGroup) error {
	return addGroupHint(i.changeSettings(&wire.Request{Operation: &wire.Request_ChangeGroup{ChangeGroup: change}}))
}

// newShardCountCommand returns command, which executes action with settings and requires --count.
func newShardCountCommand(command *cobra.Command, action wire.ChangeGroup_Action, settings *apijson.GroupSettings) *cobra.Command {
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		if settings.ShardCount == nil {
			return newUsageError("--count is required")
		}
		return i.changeGroup(&wire.ChangeGroup{Action: action, Path: arguments[0], Settings: settings.BuildMessage()})
	})
}

func newCreateGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create GROUP --count N", Short: "Create a group at a path", Args: cobra.ExactArgs(1),
		Example: "  lockcell shards create /dispatch --count 20000",
	}
	return newShardCountCommand(command, wire.ChangeGroup_CREATE, registerGroupSettingFlags(command.Flags()))
}

func newResizeGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resize GROUP --count N", Short: "Change the number of shards while the workers run", Args: cobra.ExactArgs(1),
		Long: "Change the number of shards while the workers run. A lower count revokes the shards from index N on.",
	}
	return newShardCountCommand(command, wire.ChangeGroup_CONFIGURE, registerShardCountFlag(command.Flags()))
}

func newConfigureGroupCommand() *cobra.Command {
	command := &cobra.Command{Use: "configure GROUP", Short: "Change the settings of a group", Args: cobra.ExactArgs(1)}
	settings := registerGroupSettingFlags(command.Flags())
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		if settings.BuildMessage() == nil {
			return newUsageError("expected at least one setting, such as --max-concurrent-moves")
		}
		return i.changeGroup(&wire.ChangeGroup{Action: wire.ChangeGroup_CONFIGURE, Path: arguments[0], Settings: settings.BuildMessage()})
	})
}

func newRemoveGroupCommand() *cobra.Command {
	command := &cobra.Command{Use: "rm GROUP", Aliases: []string{"remove"}, Short: "Delete a group that has no worker", Args: cobra.ExactArgs(1)}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		err := i.changeGroup(&wire.ChangeGroup{Action: wire.ChangeGroup_DELETE, Path: arguments[0]})
		if getErrorCode(err) == wire.Code_FAILED_PRECONDITION {
			return addHint(err, "Stop the workers first; 'lockcell shards show' lists them.")
		}
		return err
	})
}

func newCordonCommand() *cobra.Command {
	return newCordonChangeCommand(wire.ChangeGroup_CORDON, &cobra.Command{
		Use: "cordon GROUP {WORKER | --label KEY=VALUE}", Short: "Move every shard away from the workers with a name or a label",
		Long:    "Move every shard away from the workers with a name or a label. The cordon also applies to those that join later.",
		Example: "  lockcell shards cordon /dispatch --label zone=a",
	})
}

func newUncordonCommand() *cobra.Command {
	command := &cobra.Command{Use: "uncordon GROUP {WORKER | --label KEY=VALUE}", Short: "Remove a cordon"}
	return newCordonChangeCommand(wire.ChangeGroup_UNCORDON, command)
}

func newCordonChangeCommand(action wire.ChangeGroup_Action, command *cobra.Command) *cobra.Command {
	command.Args = cobra.RangeArgs(1, 2)
	labels := command.Flags().StringArray("label", nil, "select the workers with the label `KEY=VALUE`")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		change, workerNames := &wire.ChangeGroup{Action: action, Path: arguments[0]}, arguments[1:]
		switch {
		case len(workerNames)+len(*labels) != 1:
			return newUsageError("expected either WORKER or one --label")
		case len(workerNames) == 1:
			change.WorkerName = workerNames[0]
		default:
			change.Label = (*labels)[0]
		}
		return i.changeWorkerRule(change)
	})
}

func newPinCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "pin GROUP INDEX WORKER", Short: "Assign a shard to the worker with a name", Args: cobra.ExactArgs(3),
		Long: "Assign shard INDEX to the worker with the name WORKER. While it is absent or cordoned, the shard is assigned like any other.",
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		index, err := parseShardIndex(arguments[1])
		if err != nil {
			return err
		}
		return i.changeWorkerRule(&wire.ChangeGroup{Action: wire.ChangeGroup_PIN, Path: arguments[0], Index: index, WorkerName: arguments[2]})
	})
}

func newUnpinCommand() *cobra.Command {
	return newShardIndexCommand(wire.ChangeGroup_UNPIN, &cobra.Command{Use: "unpin GROUP INDEX", Short: "Remove a pin"})
}

func newDisableShardCommand() *cobra.Command {
	command := &cobra.Command{Use: "disable GROUP INDEX", Short: "Leave a shard without an owner, and raise no alert for it"}
	return newShardIndexCommand(wire.ChangeGroup_DISABLE, command)
}

func newEnableShardCommand() *cobra.Command {
	return newShardIndexCommand(wire.ChangeGroup_ENABLE, &cobra.Command{Use: "enable GROUP INDEX", Short: "Assign a disabled shard again"})
}

func newShardIndexCommand(action wire.ChangeGroup_Action, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(2)
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		index, err := parseShardIndex(arguments[1])
		if err != nil {
			return err
		}
		return i.changeGroup(&wire.ChangeGroup{Action: action, Path: arguments[0], Index: index})
	})
}

func newSetCostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set-cost GROUP INDEX COST [INDEX COST]...", Short: "Set the work of shards, relative to the others", Args: cobra.MinimumNArgs(3),
		Long:    "Set the work of shards, relative to the others. The default cost is 1, and the shares of the workers are sums of costs.",
		Example: "  lockcell shards set-cost /dispatch 7 50",
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		change := &wire.ChangeGroup{Action: wire.ChangeGroup_SET_COSTS, Path: arguments[0]}
		for pair := range slices.Chunk(arguments[1:], 2) {
			if len(pair) == 1 {
				return newUsageError("INDEX %q has no COST", pair[0])
			}
			index, err := parseShardIndex(pair[0])
			if err != nil {
				return err
			}
			cost, failure := apijson.ParseInteger("COST", pair[1], 1, wire.MaxShardCost)
			if failure != nil {
				return convertFailure(failure)
			}
			change.Costs = append(change.Costs, &wire.ShardCost{Index: index, Cost: uint32(cost)})
		}
		return i.changeGroup(change)
	})
}

func parseShardIndex(text string) (uint32, error) {
	index, failure := apijson.ParseInteger("INDEX", text, 0, wire.MaxShardCount-1)
	return uint32(index), convertFailure(failure)
}

// changeWorkerRule executes change, and prints a note if no worker has its name or label, which may be misspelled.
func (i *invocation) changeWorkerRule(change *wire.ChangeGroup) error {
	path, name, label := change.Path, change.WorkerName, change.Label
	if name == "" && label == "" {
		return newUsageError("WORKER is empty")
	}
	if err := i.changeGroup(change); err != nil || i.isJSON {
		return err
	}
	selection := fmt.Sprintf("named %q", name)
	isSelected := func(worker apijson.Worker) bool { return worker.Name == name }
	if key, value, isLabel := strings.Cut(label, "="); isLabel {
		selection = fmt.Sprintf("with the label %q", label)
		isSelected = func(worker apijson.Worker) bool { return worker.Labels[key] == value }
	}
	group, err := i.readGroup(path)
	if err == nil && !slices.ContainsFunc(group.Workers, isSelected) {
		i.printNote("group %q has no worker %s now; the change applies when one joins", path, selection)
	}
	return nil
}
