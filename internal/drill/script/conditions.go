package script

import (
	"errors"
	"time"
)

const (
	// MinSlowPeriod is the shortest SlowNode.Period.
	MinSlowPeriod = 10 * time.Millisecond
	maxRate       = 1_000_000_000_000
)

// Commands that slow members down until Heal.
type (
	// DelayZones delays the traffic between two zones, in each direction. The zones may be equal.
	DelayZones struct {
		Zones [2]string
		Delay DurationRange
	}
	// LimitLink limits all that each target sends. A rate of 0 is no limit.
	LimitLink struct {
		Targets                          []Target
		BytesPerSecond, PacketsPerSecond int
	}
	// LimitDisk limits what each target writes durably. A rate of 0 is no limit.
	LimitDisk struct {
		Targets                        []Target
		BytesPerSecond, SyncsPerSecond int
	}
	// SlowNode lets each target run for only Percent of each Period.
	SlowNode struct {
		Targets []Target
		Percent int
		Period  time.Duration
	}
)

func parseDelayZones(a *arguments) any {
	takeZone := func(name string) string {
		zone := a.takePositional(name)
		return zone.withText(zone.toLowerCase()).parseName()
	}
	command := DelayZones{Zones: [2]string{takeZone("ZONE"), takeZone("the second ZONE")}}
	delay := a.takePositional("MS")
	command.Delay = delay.parseDurationRange()
	if command.Delay.Max == 0 {
		delay.rejectValue("at least 1")
	}
	return command
}

func parseLimitLink(a *arguments) any {
	command := LimitLink{Targets: a.takePositional("TARGET").parseTargets()}
	command.BytesPerSecond, command.PacketsPerSecond = takeRates(a, "packets")
	return command
}

func parseLimitDisk(a *arguments) any {
	command := LimitDisk{Targets: a.takePositional("TARGET").parseTargets()}
	command.BytesPerSecond, command.SyncsPerSecond = takeRates(a, "syncs")
	return command
}

// takeRates returns the options bytes and countKey, of which one may be absent.
func takeRates(a *arguments, countKey string) (bytesPerSecond, countPerSecond int) {
	takeRate := func(key string) int {
		if _, isSet := a.options[key]; !isSet {
			return 0
		}
		return a.takeOption(key, "").parseInteger(1, maxRate)
	}
	bytesPerSecond, countPerSecond = takeRate("bytes"), takeRate(countKey)
	if a.finish() == nil && bytesPerSecond == 0 && countPerSecond == 0 {
		a.recordError(errors.New("at least one of bytes and " + countKey + " is required"))
	}
	return bytesPerSecond, countPerSecond
}

func parseSlowNode(a *arguments) any {
	command := SlowNode{
		Targets: a.takePositional("TARGET").parseTargets(), Percent: a.takePositional("PERCENT").parseInteger(1, 99),
	}
	period := a.takeOption("period", "100")
	command.Period = period.parseDuration()
	if command.Period < MinSlowPeriod {
		period.rejectValue("at least " + MinSlowPeriod.String())
	}
	return command
}

// ListTargets returns the targets of a command that acts on running members, and otherwise nil.
func ListTargets(command any) []Target {
	switch command := command.(type) {
	case StopNode:
		return command.Targets
	case PauseNode:
		return command.Targets
	case ProfileNode:
		return command.Targets
	case Partition:
		return command.Targets
	case DegradeLink:
		return command.Targets
	case LimitLink:
		return command.Targets
	case LimitDisk:
		return command.Targets
	case SlowNode:
		return command.Targets
	}
	return nil
}
