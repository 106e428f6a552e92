package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// getVariableName returns the environment variable of a flag: LOCKCELL_DATA_DIR for "data-dir".
func getVariableName(flagName string) string {
	return "LOCKCELL_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// guardFlagNames are the flags whose empty variable is an error, because ignoring it would make a
// conditional write unconditional or execute a repeated one twice.
var guardFlagNames = []string{"if-revision", "request-id"}

// commandLineOnlyAnnotation marks a flag that has no environment variable.
const commandLineOnlyAnnotation = "lockcell_command_line_only"

// applyEnvironment sets each flag that is absent from the command line from its environment
// variable. An empty variable counts as unset, except for guardFlagNames. --help and --version have no
// variable, because container images commonly define LOCKCELL_VERSION for another purpose.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(flag.Name)
		value, isDefined := os.LookupEnv(variable)
		// An environment file with CRLF line endings leaves a carriage return in each value.
		value = strings.TrimSpace(value)
		isSet := value != "" || isDefined && slices.Contains(guardFlagNames, flag.Name)
		_, isCommandLineOnly := flag.Annotations[commandLineOnlyAnnotation]
		if flag.Changed || !isSet || isCommandLineOnly || flag.Name == "help" || flag.Name == "version" {
			return
		}
		if err := flags.Set(flag.Name, value); err != nil {
			failures = append(failures, fmt.Errorf("environment variable %s: %w", variable, err))
		}
	})
	return errors.Join(failures...)
}
