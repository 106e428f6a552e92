package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
)

// getVariableName returns the environment variable of a flag: LOCKCELL_DATA_DIR for "data-dir".
func getVariableName(flagName string) string {
	return "LOCKCELL_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// applyEnvironment sets each flag that is absent from the command line from its environment
// variable. An empty variable counts as unset. --help and --version have no variable, because
// container images commonly define LOCKCELL_VERSION for another purpose.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(flag.Name)
		// An environment file with CRLF line endings leaves a carriage return in each value.
		value := strings.TrimSpace(os.Getenv(variable))
		if flag.Changed || value == "" || flag.Name == "help" || flag.Name == "version" {
			return
		}
		if err := flags.Set(flag.Name, value); err != nil {
			failures = append(failures, fmt.Errorf("environment variable %s: %w", variable, err))
		}
	})
	return errors.Join(failures...)
}
