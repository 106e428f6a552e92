package lockcellsystem

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/server/localcell"
)

// optionType is the set of values that a serve option accepts.
type optionType struct {
	description string
	pattern     *regexp.Regexp
}

var (
	durationType = optionType{"a duration such as 80ms", regexp.MustCompile(`^(0|[0-9]{1,9}(\.[0-9]+)?(us|ms|s|m|h))$`)}
	integerType  = optionType{"an integer", regexp.MustCompile(`^[0-9]{1,18}$`)}
)

func newChoiceType(choices ...string) optionType {
	return optionType{"one of " + strings.Join(choices, ", "), regexp.MustCompile("^(" + strings.Join(choices, "|") + ")$")}
}

// serveOptions lists the only settings of a replica that a script can change, as serve.NAME. It must
// hold no flag that takes a path or an address.
var serveOptions = map[string]optionType{
	"silence-timeout":     durationType,
	"master-lease":        durationType,
	"heartbeat-interval":  durationType,
	"max-silence-timeout": durationType,
	"log-retention-bytes": integerType,
	"max-connections":     integerType,
	"max-watches":         integerType,
	"log-level":           newChoiceType("debug", "info", "warn", "error"),

	"gogc":       integerType,
	"gomaxprocs": integerType,
	"gomemlimit": integerType,
}

// runtimeOptions are the serveOptions that are environment variables of the Go runtime, not flags.
var runtimeOptions = []string{"gogc", "gomaxprocs", "gomemlimit"}

func applyOptions(config *localcell.ProcessConfig, options map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(options)) {
		value := options[name]
		switch expected, exists := serveOptions[name]; {
		case !exists:
			return fmt.Errorf("unknown option serve.%s: expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(serveOptions)), ", "))
		case !expected.pattern.MatchString(value):
			return fmt.Errorf("option serve.%s is %q, expected %s", name, value, expected.description)
		case slices.Contains(runtimeOptions, name):
			config.Environment = append(config.Environment, strings.ToUpper(name)+"="+value)
		default:
			config.Arguments = append(config.Arguments, "--"+name+"="+value)
		}
	}
	return nil
}
