package script

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/workload"
)

// maxReplicaCount limits the members of the cell, gateway-only ones included.
const maxReplicaCount = 255

const (
	commandTaskName       = "command"
	maxCopyCount          = 1000
	maxFileCount          = 1_000_000_000
	maxFaultedWorkerCount = 1_000_000
	maxRouterCount        = 1000
	maxKibibytesPerSecond = 100_000_000
	defaultWaitTimeoutMS  = "60000"
	repairUsage           = "[all|last|NAME[,NAME...]]"
	linksUsage            = "[oneway=in|out] [clients=keep|cut]"
)

// ProfileKinds lists the values of ProfileNode.Kind.
var ProfileKinds = []string{"cpu", "heap", "allocs", "trace"}

var burstKinds = []string{"read", "write", "acquire", "contend", "watch", "reconnect", "stop", "start"}

type stepSyntax struct {
	usage string
	parse func(*arguments) any
}

var syntaxByKeyword = map[string]stepSyntax{
	"startnodes": {"N", func(a *arguments) any {
		return StartNodes{Count: a.takePositional("N").parseInteger(1, maxReplicaCount)}
	}},
	"startgateways": {"N [wait=true|false]", func(a *arguments) any {
		return StartGateways{
			Count:           a.takePositional("N").parseInteger(0, maxReplicaCount),
			WaitsUntilReady: a.takeOption("wait", "true").parseChoice("true", "false") == "true",
		}
	}},
	"startstandbys": {"N", func(a *arguments) any {
		return StartStandbys{Count: a.takePositional("N").parseInteger(1, maxReplicaCount)}
	}},
	"promote": {"[planned=true|false] [grant_delay=MS]", func(a *arguments) any {
		return Promote{
			IsPlanned:  a.takeOption("planned", "false").parseChoice("true", "false") == "true",
			GrantDelay: a.takeOption("grant_delay", "0").parseDuration(),
		}
	}},
	"stopnode": {"TARGET[,TARGET...] [mode=kill|term|silent]", func(a *arguments) any {
		return StopNode{
			Targets: a.takePositional("TARGET").parseTargets(),
			Mode:    StopMode(a.takeOption("mode", "kill").parseChoice("kill", "term", "silent")),
		}
	}},
	"revivenode": {repairUsage + " [disk=keep|reboot|empty|old|rollback|corrupt]", func(a *arguments) any {
		return ReviveNode{
			Targets: takeRepairTargets(a),
			Disk: Disk(
				a.takeOption("disk", "keep").parseChoice("keep", "reboot", "empty", "old", "rollback", "corrupt")),
		}
	}},
	"pausenode":       {"TARGET[,TARGET...] [MS]", parsePauseNode},
	"resumenode":      {repairUsage, func(a *arguments) any { return ResumeNode{Targets: takeRepairTargets(a)} }},
	"removenode":      {"TARGET", func(a *arguments) any { return RemoveNode{Target: a.takePositional("TARGET").parseTarget()} }},
	"addnode":         {repairUsage, func(a *arguments) any { return AddNode{Targets: takeRepairTargets(a)} }},
	"transferprimary": {"", func(*arguments) any { return TransferPrimary{} }},
	"profilenode": {"TARGET[,TARGET...] MS [kind=" + strings.Join(ProfileKinds, "|") + "]", func(a *arguments) any {
		return ProfileNode{
			Targets:  a.takePositional("TARGET").parseTargets(),
			Duration: a.takePositional("MS").parseDuration(),
			Kind:     a.takeOption("kind", "cpu").parseChoice(ProfileKinds...),
		}
	}},
	"limitcpu": {"PERCENT [measure=MS]", func(a *arguments) any {
		return LimitCPU{
			Percent:         a.takePositional("PERCENT").parseInteger(1, 10_000),
			MeasurementTime: a.takeOption("measure", "10000").parseDuration(),
		}
	}},
	"unlimitcpu": {"", func(*arguments) any { return LimitCPU{} }},
	"waitprimary": {"[timeout=MS]", func(a *arguments) any {
		return WaitPrimary{Timeout: a.takeOption("timeout", defaultWaitTimeoutMS).parseDuration()}
	}},
	"waithealthy": {"[timeout=MS]", func(a *arguments) any {
		return WaitHealthy{Timeout: a.takeOption("timeout", defaultWaitTimeoutMS).parseDuration()}
	}},

	"partition":   {"TARGET[,TARGET...] " + linksUsage, func(a *arguments) any { return Partition{Links: takeLinks(a)} }},
	"degradelink": {"TARGET[,TARGET...] [delay=MS] [loss=PERCENT] [bandwidth=KIB_PER_SECOND] " + linksUsage, parseDegradeLink},
	"delayzones":  {"ZONE ZONE MS", parseDelayZones},
	"limitlink":   {"TARGET[,TARGET...] [bytes=PER_SECOND] [packets=PER_SECOND]", parseLimitLink},
	"limitdisk":   {"TARGET[,TARGET...] [bytes=PER_SECOND] [syncs=PER_SECOND]", parseLimitDisk},
	"slownode":    {"TARGET[,TARGET...] PERCENT [period=MS]", parseSlowNode},
	"heal":        {"", func(*arguments) any { return Heal{} }},

	"do":    {"TASK N [OPTION=VALUE...]", func(a *arguments) any { return parseTask(a, false) }},
	"spawn": {"TASK N [OPTION=VALUE...]", func(a *arguments) any { return parseTask(a, true) }},
	"join":  {"", func(*arguments) any { return Join{} }},
	"preloadfiles": {"N", func(a *arguments) any {
		return PreloadFiles{Count: a.takePositional("N").parseInteger(0, maxFileCount)}
	}},
	"stopworkers": {"N|all [task=command]", func(a *arguments) any {
		return FaultWorkers{Kind: workload.FaultCrash, Count: takeWorkerCount(a), SelectsOnlyCopies: takeCopyFilter(a)}
	}},
	"pauseworkers": {"N|all MS [task=command]", func(a *arguments) any {
		return FaultWorkers{
			Kind: workload.FaultPause, Count: takeWorkerCount(a), Duration: a.takePositional("MS").parseDurationRange(), SelectsOnlyCopies: takeCopyFilter(a),
		}
	}},
	"disconnectworkers": {"N|all [MS]", func(a *arguments) any {
		return FaultWorkers{Kind: workload.FaultDisconnect, Count: takeWorkerCount(a), Duration: takeFaultDuration(a)}
	}},
	"burst": {strings.Join(burstKinds, "|"), func(a *arguments) any {
		return Burst{workload.Burst{Kind: workload.BurstKind(a.takePositional("the kind").parseChoice(burstKinds...))}}
	}},
	"replaceshardworkers": {"MS [first=start|stop]", func(a *arguments) any {
		return ChangeGroups{workload.GroupChange{
			ReplacementDuration: max(a.takePositional("MS").parseDuration(), time.Nanosecond),
			StopsFirst:          a.takeOption("first", "start").parseChoice("start", "stop") == "stop",
		}}
	}},
	"stopshardworkers": {"N", func(a *arguments) any {
		return ChangeGroups{workload.GroupChange{CrashCount: a.takePositional("N").parseInteger(1, maxFaultedWorkerCount)}}
	}},
	"breakshardworkers": {"N", func(a *arguments) any {
		return ChangeGroups{workload.GroupChange{MisbehavingCount: a.takePositional("N").parseInteger(1, maxFaultedWorkerCount)}}
	}},
	"breakshards": {"N", func(a *arguments) any {
		return ChangeGroups{workload.GroupChange{FailingShardCount: a.takePositional("N").parseInteger(1, workload.MaxShardCount)}}
	}},
	"routeshards": {"N", func(a *arguments) any {
		return ChangeGroups{workload.GroupChange{RouterCount: a.takePositional("N").parseInteger(1, maxRouterCount)}}
	}},
	"skewshardcosts":  {"", func(*arguments) any { return ChangeGroups{workload.GroupChange{SkewsCosts: true}} }},
	"cordonshardzone": {"", func(*arguments) any { return ChangeGroups{workload.GroupChange{CordonsZone: true}} }},
	"waitshards": {"[timeout=MS]", func(a *arguments) any {
		timeout := max(a.takeOption("timeout", "3m").parseDuration(), time.Nanosecond)
		return ChangeGroups{workload.GroupChange{AwaitsConvergence: true, ConvergenceTimeout: timeout}}
	}},
	"resizeshards": {"N", func(a *arguments) any {
		return ChangeGroups{workload.GroupChange{ShardCount: a.takePositional("N").parseInteger(1, workload.MaxShardCount)}}
	}},

	"repeat":     {"N [interval=MS] [until=healthy]", parseRepeat},
	"choose":     {"", func(*arguments) any { return Choose{} }},
	"if":         {"VALUE ==|!= VALUE[,VALUE...]", parseCondition},
	"wait":       {"MS", func(a *arguments) any { return Wait{Duration: a.takePositional("MS").parseDurationRange()} }},
	"starttimer": {"NAME", func(a *arguments) any { return StartTimer{Name: a.takePositional("NAME").parseName()} }},
	"stoptimer":  {"NAME", func(a *arguments) any { return StopTimer{Name: a.takePositional("NAME").parseName()} }},
	"set":        {"NAME VALUE [choices=VALUE,VALUE...]", parseAssignment},
	"expect":     {"METRIC <|<=|==|!=|>=|> VALUE [* METRIC]", parseExpectation},
}

func parsePauseNode(a *arguments) any {
	command := PauseNode{Targets: a.takePositional("TARGET").parseTargets(), Duration: takeFaultDuration(a)}
	if command.Targets[0] == TargetZone && command.Duration.Max == 0 {
		a.recordError(errors.New("the target zone needs MS, because its workers resume only by themselves"))
	}
	return command
}

// takeRepairTargets returns the optional targets of a step that ends a fault. A role selects only running replicas.
func takeRepairTargets(a *arguments) []Target {
	if len(a.positional) == 0 {
		return nil
	}
	value := a.takePositional("TARGET")
	targets := value.parseTargets()
	for _, target := range targets {
		if !target.isName() && target != TargetAll && target != TargetLast {
			value.rejectValue("all, last or replica names such as r1")
		}
	}
	return targets
}

// takeFaultDuration returns an optional duration, or zero if it is absent.
func takeFaultDuration(a *arguments) DurationRange {
	if len(a.positional) == 0 {
		return DurationRange{}
	}
	value := a.takePositional("MS")
	duration := value.parseDurationRange()
	if duration.Min == 0 {
		value.rejectValue("at least 1")
	}
	return duration
}

func takeWorkerCount(a *arguments) int {
	if a.takeKeyword("all") {
		return workload.AllWorkers
	}
	return a.takePositional("N").parseInteger(1, maxFaultedWorkerCount)
}

// takeLinks reads oneway=true as oneway=out, and clients=true as clients=cut.
func takeLinks(a *arguments) Links {
	targets := a.takePositional("TARGET").parseTargets()
	direction := a.takeOption("oneway", "false").parseChoice("in", "out", "true", "false")
	if _, isSet := a.options["clients"]; isSet && targets[0] == TargetZone {
		a.recordError(errors.New("option clients does not apply to the target zone, which always includes its workers"))
	}
	clients := a.takeOption("clients", "keep").parseChoice("keep", "cut", "true", "false")
	return Links{
		Targets: targets, Inbound: direction == "in" || direction == "false", Outbound: direction != "in",
		IncludesClients: clients == "cut" || clients == "true",
	}
}

func parseDegradeLink(a *arguments) any {
	command := DegradeLink{
		Links:          takeLinks(a),
		Delay:          a.takeOption("delay", "0").parseDurationRange(),
		LossPercent:    a.takeOption("loss", "0").parseInteger(0, 99),
		BytesPerSecond: a.takeOption("bandwidth", "0").parseInteger(0, maxKibibytesPerSecond) << 10,
	}
	if a.finish() == nil && command.Delay.Max == 0 && command.LossPercent == 0 && command.BytesPerSecond == 0 {
		a.recordError(errors.New("at least one of delay, loss and bandwidth must be above 0"))
	}
	return command
}

func parseTask(a *arguments, isBackground bool) any {
	if a.takeKeyword(commandTaskName) {
		return parseCommandTask(a, isBackground)
	}
	name, workerCount := a.takePositional("TASK").text, a.takePositional("N").parseInteger(1, math.MaxInt32)
	task, err := workload.ParseTask(name, workerCount, a.options, isBackground)
	a.recordError(err)
	clear(a.options)
	if task.Pin != "" {
		argument{a, "pin", task.Pin}.parseTarget()
	}
	return RunTask{Task: task, IsBackground: isBackground}
}

func parseCommandTask(a *arguments, isBackground bool) RunCommand {
	command := RunCommand{
		Count: a.takePositional("N").parseInteger(1, maxCopyCount), IsBackground: isBackground,
		Timeout: a.takeOption("timeout", defaultWaitTimeoutMS).parseDuration(),
	}
	if _, isSet := a.options["restart"]; isSet && isBackground {
		command.RestartDelay = max(a.takeOption("restart", "").parseDuration(), time.Nanosecond)
	}
	return command
}

func takeCopyFilter(a *arguments) bool {
	return a.takeOption("task", "any").parseChoice("any", commandTaskName) == commandTaskName
}

func parseExpectation(a *arguments) any {
	var expectation Expectation
	expectation.Metric = a.takePositional("METRIC").text
	expectation.Operator = a.takePositional("the operator").parseChoice("<", "<=", "==", "!=", ">=", ">")
	value := a.takePositional("VALUE")
	if a.takeKeyword("*") {
		expectation.Reference = a.takePositional("the second METRIC").text
	}
	duration, err := time.ParseDuration(value.toLowerCase())
	if err == nil && expectation.Reference == "" && strings.Contains(expectation.Metric, "_ms") {
		expectation.Value = float64(duration) / float64(time.Millisecond)
	} else if expectation.Value, err = strconv.ParseFloat(value.text, 64); err != nil || math.IsNaN(expectation.Value) || math.IsInf(expectation.Value, 0) {
		value.rejectValue("a number")
	}
	return expectation
}
