package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// A script that runs the tests in the background starts them with an ignored SIGINT, and nohup with an ignored
// SIGHUP, which "lock" would inherit. A child inherits no handler.
func init() {
	if wasInterruptIgnored {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGINT)
		wasInterruptIgnored = false
	}
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
}

// commandRunner runs client commands against one cell.
type commandRunner struct {
	t *testing.T
	// flags precede the arguments of every command.
	flags []string
	// attributes apply to the processes of start.
	attributes syscall.SysProcAttr
}

func startTestCell(t *testing.T, options celltest.Options) (*celltest.Cell, commandRunner) {
	t.Helper()
	cell := celltest.Start(t, options)
	return cell, commandRunner{t: t, flags: []string{"--endpoints=" + strings.Join(cell.Endpoints(), ",")}}
}

// startStableCell starts three replicas for a parallel test whose results depend on which one is the primary. A stall
// shorter than celltest.StableSilenceTimeout causes no election, and a stopped backup counts as reachable for twice
// that time.
func startStableCell(t *testing.T) (*celltest.Cell, commandRunner) {
	t.Helper()
	t.Parallel()
	return startTestCell(t, celltest.Options{})
}

func (r commandRunner) withFlags(flags ...string) commandRunner {
	return commandRunner{t: r.t, flags: slices.Concat(r.flags, flags)}
}

type commandResult struct {
	t              *testing.T
	arguments      []string
	exitCode       int
	stdout, stderr string
}

// runWithInput runs a command in this process.
func (r commandRunner) runWithInput(input string, arguments ...string) commandResult {
	var stdout, stderr strings.Builder
	exitCode := Run(celltest.NewContext(r.t), slices.Concat(r.flags, arguments), strings.NewReader(input), &stdout, &stderr)
	return commandResult{t: r.t, arguments: arguments, exitCode: exitCode, stdout: stdout.String(), stderr: stderr.String()}
}

func (r commandRunner) run(arguments ...string) commandResult {
	return r.runWithInput("", arguments...)
}

// runUntilOutcomeIsKnown is for a mutation that an access rule or a quota refuses. The cell stores no such result, so
// the outcome is unknown if an election or a slow disk made the gateway send a second copy.
func (r commandRunner) runUntilOutcomeIsKnown(input string, arguments ...string) (result commandResult) {
	r.t.Helper()
	celltest.WaitUntil(r.t, func() error {
		if result = r.runWithInput(input, arguments...); result.exitCode == exitOutcomeUnknown {
			return errors.New(result.stderr)
		}
		return nil
	})
	return result
}

// getOutput returns the standard output of a command that must succeed.
func (r commandRunner) getOutput(arguments ...string) string {
	r.t.Helper()
	return r.run(arguments...).requireExit(exitSuccess, "")
}

func (r commandRunner) putFile(path, content string, flags ...string) apijson.FileChange {
	r.t.Helper()
	return parseOutput[apijson.FileChange](r.t, r.runWithInput(content, append([]string{"put", path, "--json"}, flags...)...).requireExit(exitSuccess, ""))
}

func (r commandRunner) getLock(path string) apijson.Lock {
	r.t.Helper()
	return parseOutput[apijson.Lock](r.t, r.getOutput("locks", "show", path, "--json"))
}

// requireExit returns the standard output.
func (r commandResult) requireExit(expectedCode int, expectedMessage string) string {
	r.t.Helper()
	require.Equal(r.t, expectedCode, r.exitCode, "%q: %.2000s%s", r.arguments, r.stdout, r.stderr)
	require.Contains(r.t, r.stderr, expectedMessage, "%q", r.arguments)
	return r.stdout
}

func parseOutput[Result any](t *testing.T, output string) Result {
	t.Helper()
	var result Result
	require.NoError(t, json.Unmarshal([]byte(output), &result), output)
	return result
}

// commandProcess is a command that runs in its own process.
type commandProcess struct {
	*exec.Cmd
	t      *testing.T
	stdout *bufio.Reader
	stderr bytes.Buffer
}

func (r commandRunner) start(arguments ...string) *commandProcess {
	r.t.Helper()
	return r.startWithWrapper(nil, arguments...)
}

// startWithWrapper appends the command line of lockcell to wrapper, and starts the result.
func (r commandRunner) startWithWrapper(wrapper []string, arguments ...string) *commandProcess {
	r.t.Helper()
	binary := celltest.GetBinary(r.t)
	commandLine := slices.Concat(wrapper, []string{binary}, r.flags, arguments)
	reader, writer, err := os.Pipe()
	require.NoError(r.t, err)
	defer writer.Close()
	require.NoError(r.t, reader.SetReadDeadline(time.Now().Add(celltest.Timeout)))
	process := &commandProcess{t: r.t, stdout: bufio.NewReader(reader)}
	process.Cmd = exec.CommandContext(celltest.NewContext(r.t), commandLine[0], commandLine[1:]...)
	process.Env = append(os.Environ(), "BINARY="+binary)
	process.Stdout, process.Stderr, process.WaitDelay = writer, &process.stderr, time.Second
	// In the process group of the test, a stopped process would get SIGHUP and SIGCONT from the kernel
	// when the shell that started the test exits and orphans that group.
	process.SysProcAttr = &r.attributes
	process.SysProcAttr.Setpgid = true
	require.NoError(r.t, process.Start())
	r.t.Cleanup(func() {
		_ = process.Wait() // The end of the test has killed it, unless wait was called.
		require.NoError(r.t, reader.Close())
	})
	return process
}

func (p *commandProcess) readLine() string {
	p.t.Helper()
	line, err := p.stdout.ReadString('\n')
	if err != nil {
		stderr := p.wait().stderr
		p.t.Fatalf("read the output of %s: %v (%s)\n%s", p, err, p.ProcessState, stderr)
	}
	return strings.TrimSuffix(line, "\n")
}

func (p *commandProcess) wait() commandResult {
	_ = p.Wait() // The exit code has the result.
	exitCode := p.ProcessState.ExitCode()
	if p.ProcessState.String() == "signal: interrupt" { // A shell reports this code.
		exitCode = exitSignalBase + int(syscall.SIGINT)
	}
	return commandResult{t: p.t, arguments: p.Args, exitCode: exitCode, stderr: p.stderr.String()}
}

func (r commandRunner) waitForOutput(expected string, arguments ...string) commandResult {
	r.t.Helper()
	var result commandResult
	celltest.WaitUntil(r.t, func() error {
		if result = r.run(arguments...); !strings.Contains(result.stdout, expected) {
			return fmt.Errorf("the output of %q does not contain %q:\n%s%s", arguments, expected, result.stdout, result.stderr)
		}
		return nil
	})
	return result
}
