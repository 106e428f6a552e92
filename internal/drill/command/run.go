package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/drills"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/runner"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
)

const (
	defaultOutputParent = "drill-output"
	// maxRandomSeed keeps a generated seed short enough to type.
	maxRandomSeed = 1_000_000_000
)

type runFlags struct {
	runner.Config
	assignments              []string
	systemName               string
	inventoryPath, tokenPath string
	isDryRun                 bool
	existingCell             existingCellFlags
}

func newRunCommand(config Config) *cobra.Command {
	flags := runFlags{systemName: config.Systems[0].Name()}
	flags.LocalAgent.Systems = config.Systems
	command := &cobra.Command{
		Use:   "run SCRIPT [flags] [-- COMMAND...]",
		Short: "Execute a drill script, check its history and print the verdict",
		Long: "Execute a drill script, check its history and print the verdict.\n\n" +
			"SCRIPT is a file or the name of a standard drill (see \"drill ls\"). The exit status is 0 only if the\n" +
			"script completed, no promise was violated, every expectation held, and the run has the evidence for that.\n\n" +
			"A step \"spawn command N\" runs N copies of COMMAND on this machine, as workers of the drill's cell.",
		Example: "  lockcell drill run failover\n  lockcell drill run rookline --set workers=300 --set fault=pause\n" +
			"  lockcell drill run my.drill -- ./worker --verbose",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) != 1 && command.ArgsLenAtDash() != 1 {
				return errors.New(`expected SCRIPT, and optionally "--" and a command`)
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			flags.Command = arguments[1:]
			return flags.runDrill(command, config, arguments[0])
		},
	}
	set := command.Flags()
	set.Uint64Var(&flags.Seed, "seed", 0, "seed of all random choices and file contents (default: random)")
	set.StringArrayVar(&flags.assignments, "set", nil, "`NAME=VALUE` overrides a variable of the script; repeatable")
	set.StringVar(&flags.OutputDirectory, "output-dir", "", "`directory` for the reports, history and logs (default: a new one in "+defaultOutputParent+")")
	set.StringVar(&flags.inventoryPath, "inventory", "", "`file` that lists the agents of a run on several machines")
	set.StringVar(&flags.tokenPath, "token-file", "", "`file` with the secret of the agents")
	set.StringVar(&flags.LocalAgent.ServerExecutable, "server-binary", "", serverBinaryUsage)
	set.DurationVar(&flags.ScriptTimeout, "script-timeout", 0, "fail the script after this time and report the history so far (default: no limit)")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "only validate the script, variables and inventory")
	if len(config.Systems) > 1 {
		set.StringVar(&flags.systemName, "system", flags.systemName, "`name` of the system under test")
	}
	flags.existingCell.register(set)
	return command
}

func (f *runFlags) runDrill(command *cobra.Command, config Config, scriptName string) error {
	if !command.Flags().Changed("seed") {
		f.Seed = rand.Uint64N(maxRandomSeed)
	}
	f.Progress = command.OutOrStdout()
	if err := f.resolveFlags(config, scriptName); err != nil {
		return config.WrapInputError(err)
	}
	drill, err := runner.New(f.Config)
	if err != nil {
		return config.WrapInputError(err)
	}
	if f.isDryRun {
		printScript(command, f.Script)
		return nil
	}
	fmt.Fprintf(f.Progress, "Drill %s, seed %d\n", scriptName, f.Seed)
	if err := errors.Join(drill.Run(command.Context()), context.Cause(command.Context())); err != nil {
		return err
	}
	return checkHistory(command, f.OutputDirectory)
}

// printScript prints the steps that remain after variables and conditionals are resolved.
func printScript(command *cobra.Command, drill *script.Script) {
	for step := range drill.AllSteps() {
		fmt.Fprintf(command.OutOrStdout(), "%4d  %s\n", step.Line, step.Text)
	}
	for _, e := range drill.Expectations {
		fmt.Fprintf(command.OutOrStdout(), "%4d  expect %s\n", e.Line, e.DescribeCondition())
	}
}

func (f *runFlags) resolveFlags(config Config, scriptName string) (err error) {
	if f.System, err = system.Find(config.Systems, f.systemName); err != nil {
		return err
	}
	if f.Script, err = loadScript(scriptName, f.assignments); err != nil {
		return err
	}
	if f.ExternalCell, err = f.existingCell.loadCell(); err != nil {
		return err
	}
	if f.OutputDirectory == "" {
		name := strings.TrimSuffix(filepath.Base(scriptName), drills.Extension)
		f.OutputDirectory = filepath.Join(defaultOutputParent, fmt.Sprintf("%s-%s-%d", name, time.Now().Format("20060102-150405"), f.Seed))
	}
	if f.OutputDirectory, err = filepath.Abs(f.OutputDirectory); err != nil {
		return err
	}
	if f.inventoryPath != "" {
		return f.loadInventory()
	}
	return resolveExecutables(&f.LocalAgent)
}

func loadScript(name string, assignments []string) (*script.Script, error) {
	overrides := map[string]string{}
	for _, assignment := range assignments {
		variable, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("--set is %q, expected NAME=VALUE", assignment)
		}
		overrides[strings.ToLower(variable)] = value
	}
	if info, err := os.Stat(name); errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir() {
		source, err := drills.Read(name)
		if err != nil {
			return nil, fmt.Errorf("there is no such script file, and %w", err)
		}
		return script.Parse(name, bytes.NewReader(source), overrides)
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return script.Parse(name, file, overrides)
}

func (f *runFlags) loadInventory() error {
	file, err := os.Open(f.inventoryPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if f.Inventory, err = runner.ParseInventory(f.inventoryPath, file); err != nil {
		return err
	}
	if f.LocalAgent.ServerExecutable != "" {
		return errors.New("with --inventory, pass --server-binary to the agents")
	}
	if err := checkKeyMayBeSent(f.ExternalCell); err != nil {
		return err
	}
	if f.tokenPath == "" {
		return errors.New("--inventory needs --token-file, with the token of the agents")
	}
	f.AgentTLS, err = control.LoadTLSConfig(f.tokenPath)
	return err
}
