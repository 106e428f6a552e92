package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A variable reaches every command of a script, a container or a "lockcell lock". A flag therefore has one only if it
// is listed here, and no variable may have two meanings. Every flag of "serve" has one, except oneTimeFlagNames.
var (
	// commonVariableFlags have the same meaning in every command that has them.
	commonVariableFlags = []string{
		"endpoints", "zone", "tls-ca", "tls-cert", "tls-key", "insecure", "timeout", "json", "dry-run",
	}

	variableFlagsByCommand = map[string][]string{
		"put":            {"lock", "sequencer", "request-id", "if-revision", "if-absent", "if-exists"},
		"rm":             {"lock", "sequencer", "request-id", "if-revision"},
		"txn":            {"lock", "sequencer", "request-id"},
		"import":         {"lock", "sequencer", "atomic"},
		"revert":         {"lock", "sequencer", "atomic"},
		"export":         {"from-backup"},
		"ls":             {"long", "recursive"},
		"watch":          {"after-revision", "count", "locks"},
		"mirror":         {"once", "retention", "world-readable"},
		"lock":           {"lease", "value", "lock-delay", "session-name", "try"},
		"shards run":     {"lease", "value", "weight"},
		"init":           {"floor"},
		"dev":            {"base-port", "replicas"},
		"backup extract": {"data-dir"},
		"backup restore": {"data-dir", "grant-delay", "after-generation"},
		"cert create-ca": {"ca-dir"},
		"cert issue":     {"ca-dir"},
		"drill agent":    {"token-file", "server-binary", "listen", "replica-ports"},
		"drill run":      {"token-file", "server-binary", "inventory", "output-dir", "script-timeout", "seed", "set"},
	}

	// guardFlagNames are the flags whose empty variable is an error, because ignoring it would make a
	// conditional write unconditional or execute a repeated one twice.
	guardFlagNames = []string{"if-revision", "lock", "sequencer", "request-id"}

	// oneTimeFlagNames override a safety check for one start. In an environment file they would apply to every later one.
	oneTimeFlagNames = []string{"confirm-copied-data", "confirm-disputed-state"}
)

// insecureClientVariable passes --insecure to the clients in a COMMAND. LOCKCELL_INSECURE would also open its replicas to all users.
const insecureClientVariable = "LOCKCELL_INSECURE_CLIENT"

// getVariableName returns the environment variable of a flag: LOCKCELL_DATA_DIR for "data-dir".
func getVariableName(flagName string) string {
	return "LOCKCELL_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// getCommandName returns the path of command without the program name, such as "shards run".
func getCommandName(command *cobra.Command) string {
	return strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")
}

func hasVariable(command *cobra.Command, flagName string) bool {
	commandName := getCommandName(command)
	switch {
	case commandName == "serve":
		return flagName != "help" && !slices.Contains(oneTimeFlagNames, flagName)
	case commandName == "lock" && flagName == "timeout": // It limits the wait for the lock, not a request.
		return false
	default:
		return slices.Contains(commonVariableFlags, flagName) || slices.Contains(variableFlagsByCommand[commandName], flagName)
	}
}

// describeVariables adds the variable of each flag of command to its help text.
func describeVariables(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if hasVariable(command, flag.Name) {
			flag.Usage += " [$" + getVariableName(flag.Name) + "]"
		}
	})
}

// applyEnvironment sets each flag that is absent from the command line from its environment
// variable. An empty variable counts as unset, except for guardFlagNames.
func applyEnvironment(command *cobra.Command) error {
	var failures []error
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		value, isDefined := readVariable(flag)
		isSet := value != "" || isDefined && slices.Contains(guardFlagNames, flag.Name)
		if flag.Changed || !isSet || !hasVariable(command, flag.Name) {
			return
		}
		if err := command.Flags().Set(flag.Name, value); err != nil {
			failures = append(failures, fmt.Errorf("environment variable %s: %w", getVariableName(flag.Name), err))
		}
	})
	return errors.Join(failures...)
}

// readVariable keeps the spaces of a string, which may be a path or an ID. It removes only the carriage return that an
// environment file with CRLF line endings leaves in each value.
func readVariable(flag *pflag.Flag) (value string, isDefined bool) {
	value, isDefined = os.LookupEnv(getVariableName(flag.Name))
	if flag.Value.Type() == "string" {
		return strings.TrimSuffix(value, "\r"), isDefined
	}
	return strings.TrimSpace(value), isDefined
}
