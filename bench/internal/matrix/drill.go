package matrix

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/report"
)

// interruptTimeout is how long an interrupted drill may take to clean up.
const interruptTimeout = time.Minute

// drill is one call of "drill run". It runs in its own process, so that its memory is freed afterwards.
type drill struct {
	script      []byte
	assignments []string
	timeout     time.Duration
}

// outcome is what a drill left behind, whether or not its script completed.
type outcome struct {
	directory string
	run       *history.Run
	report    *report.Report
}

func (t *trial) newDrillCommand(
	ctx context.Context, d drill, scriptPath string, arguments ...string,
) (*exec.Cmd, error) {
	arguments = append([]string{
		"drill", "run", scriptPath, "--system", t.variant.getSystem(), "--seed", strconv.FormatUint(t.seed, 10),
	}, arguments...)
	if t.inventory != "" {
		arguments = append(arguments, "--inventory", t.inventory, "--token-file", t.tokenPath)
	}
	usesTLS := "tls=" + strconv.FormatBool(t.variant.getSystem() == lockcellSystem)
	assignments := slices.Concat([]string{usesTLS}, d.assignments, t.assignments, t.variant.listAssignments())
	for _, assignment := range assignments {
		arguments = append(arguments, "--set", assignment)
	}
	executable, err := os.Executable()
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = interruptTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command, err
}

func (t *trial) validateDrill(ctx context.Context, d drill) error {
	command, err := t.newDrillCommand(ctx, d, "/dev/stdin", "--dry-run")
	if err != nil {
		return err
	}
	var message bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(d.script), &message
	if err := command.Run(); err != nil {
		return fmt.Errorf("validate the drill of %s: %w: %s", t.variant, err, bytes.TrimSpace(message.Bytes()))
	}
	return nil
}

// runDrill returns an error only if there is no report. A system that collapses is a result.
func (t *trial) runDrill(ctx context.Context, d drill) (*outcome, error) {
	directory, err := os.MkdirTemp(t.outputDirectory,
		fmt.Sprintf("%s-%s-", time.Now().Format("150405"), t.variant.getSystem()))
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(directory+".drill", d.script, 0o644); err != nil {
		return nil, err
	}
	log, err := os.Create(directory + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command, err := t.newDrillCommand(ctx, d, directory+".drill", "--output-dir", directory,
		"--script-timeout", d.timeout.String())
	if err != nil {
		return nil, err
	}
	command.Stdout, command.Stderr = log, log
	exitErr := command.Run()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	result, err := loadOutcome(directory)
	if err != nil {
		return nil, fmt.Errorf("the drill left no report, see %s: %w", log.Name(), errors.Join(exitErr, err))
	}
	if !t.keepsHistory && (result.report.Passed || !result.report.Checked) {
		for _, file := range result.run.Files {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, file.Path)))
		}
	}
	return result, err
}

func loadOutcome(directory string) (result *outcome, err error) {
	result = &outcome{directory: directory}
	result.run, err = history.LoadRun(directory)
	if err != nil {
		return nil, err
	}
	encoded, err := os.ReadFile(filepath.Join(directory, report.JSONFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &result.report)
	}
	return result, err
}

func (o *outcome) hasTimer(name string) bool {
	_, exists := o.report.Timers[name]
	return exists
}
