package command_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// startShellDrill runs shellText as the command. Its $0 is the lockcell binary, and $1 an empty directory.
func startShellDrill(t *testing.T, scriptText, shellText string, flags ...string) *drillProcess {
	t.Helper()
	return startRunner(t, scriptText, append(flags, "--", "sh", "-c", shellText, celltest.GetBinary(t), t.TempDir())...)
}

func (p *drillProcess) readCommandLog(index int) string {
	content, err := os.ReadFile(filepath.Join(p.directory, fmt.Sprintf("logs/command-%d.log", index)))
	require.NoError(p.t, err)
	return string(content)
}

// waitForFirstCopy makes a "do command 1" step wait until copy 0 has created $1/ready, and removes that file.
const waitForFirstCopy = `if [ $LOCKCELL_WORKER_INDEX != 0 ]; then until rm "$1/ready" 2>/dev/null; do sleep 0.05; done; exit; fi` + "\n"

func TestCopiesReachCellWithTheirEnvironment(t *testing.T) {
	t.Parallel()
	tokenPath := writeFile(t, strings.Repeat("t", 32))
	_, address := startAgent(t, tokenPath)
	for _, flags := range [][]string{nil, {"--set", "tls=true", "--inventory", writeFile(t, "replica "+address), "--token-file", tokenPath}} {
		runner := startShellDrill(t, "startnodes 1; do command 2",
			`path=/team/$LOCKCELL_WORKER_INDEX; echo "$path at $LOCKCELL_HTTP_ENDPOINTS" | "$0" put $path && "$0" get $path`, flags...)
		result := runner.requireVerdict(report.VerdictPassed)
		require.Equal(t, 2, result.Command.Succeeded)
		require.Contains(t, runner.readCommandLog(1), "/team/1 at 127.0.0.1:")
		require.Contains(t, runner.readOutput(), "2 copies of the command succeeded; the run has no evidence for P1, P2, P3")
	}
}

func TestFailingCopyFailsTheDrill(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ steps, shellText, expectedStatus string }{
		{"do command 1", "exit 3", "exit status 3"},
		{"do command 1 timeout=100", "sleep 600", "no exit within the timeout of 100ms"},
		{"spawn command 1; do command 1", waitForFirstCopy + `trap "exit 4" TERM; touch "$1/ready"; while :; do sleep 0.05; done`, "exit status 4"},
		{"spawn command 1; do command 1", waitForFirstCopy + `sh -c 'trap "exit 5" TERM; touch "$0/ready"; while :; do sleep 0.05; done' "$1"; exit $?`, "exit status 5"},
	} {
		runner := startShellDrill(t, "startnodes 1; "+c.steps, c.shellText)
		require.Equal(t, 1, runner.requireVerdict(report.VerdictFailed).Command.Failed)
		require.Contains(t, runner.readOutput(), "FAILED: copy 0 of the command failed: "+c.expectedStatus+", see logs/command-0.log")
	}
}

func TestWrapperWithAnExitTrapHidesNoFailure(t *testing.T) {
	t.Parallel()
	runner := startShellDrill(t, "startnodes 1; spawn command 1; do command 1", waitForFirstCopy+`export worker='trap "echo failing; exit 5" TERM; touch "$0/ready"; while :; do sleep 0.05; done'
		exec bash -c 'trap wait EXIT; sh -c "$worker" "$0" & wait $!' "$1"`)
	hasFailed := runner.Wait() != nil
	require.Contains(t, runner.readCommandLog(0), "failing")
	knownissue.ExpectFailure(t, "fleets-4", hasFailed)
}

func TestUnexpectedExitOfCopyEndsTheDrill(t *testing.T) {
	t.Parallel()
	runner := startShellDrill(t, "startnodes 1; spawn command 1 restart=1; wait 10m", "sleep 600 &")
	require.Equal(t, "unexpected exit status 0", runner.requireVerdict(report.VerdictFailed).Command.Exits[0].Status)
	require.Empty(t, runner.listDescendants())
}

func TestCrashedCopyIsReplacedOnRequest(t *testing.T) {
	t.Parallel()
	const shellText = waitForFirstCopy + `echo started; touch "$1/ready"; exec sleep 600`
	runner := startShellDrill(t, "startnodes 1; spawn read 9; spawn command 1 restart=1; do command 1; stopworkers 1 task=command; do command 1", shellText)
	result := runner.requireVerdict(report.VerdictPassed)
	require.Equal(t, []int{3, 1, 1}, []int{result.Command.Succeeded, result.Command.Killed, int(result.WorkerCrashes)})
	require.Equal(t, 2, strings.Count(runner.readCommandLog(0), "started\n"))

	startShellDrill(t, "startnodes 1; spawn command 1; stopworkers all", shellText).requireVerdict(report.VerdictInconclusive)
}

func TestFaultsReachDescendantsOfCopy(t *testing.T) {
	t.Parallel()
	for duration, expectedState := range map[string]string{"10m": "T", "1ms": "S"} {
		runner := startShellDrill(t, "startnodes 1; spawn command 1; do command 1; pauseworkers 1 "+duration+"; wait 200; wait 10m",
			waitForFirstCopy+`setsid sh -c 'touch "$0/ready"; sleep 600; echo detached' "$1" & wait`)
		runner.waitForOutput("> wait 10m")
		celltest.WaitUntil(t, func() error {
			for commandLine, process := range runner.listDescendants() {
				if stat, _ := process.Stat(); strings.HasPrefix(commandLine, "sh -c touch") && stat.State == expectedState {
					return nil
				}
			}
			return fmt.Errorf("no detached process has the state %s", expectedState)
		})
		require.NoError(t, runner.Signal(syscall.SIGKILL))
		runner.waitForNoDescendants()
	}
}

func TestCommandAndScriptMustMatch(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ scriptText, arguments, expected string }{
		{"startnodes 1; spawn command 1", "", "input:2: this step needs a command"},
		{"startnodes 1; do read 1", "-- true", `has no "spawn command N"`},
		{"spawn command 1", "-- true", "input:1: this step needs a cell"},
		{"startnodes 1; spawn command 1", "-- ./absent", "no such file"},
		{"startnodes 1; spawn command 1", "true", "expected SCRIPT"},
		{"startnodes 1; spawn command 1 true", "-- true", `unexpected argument "true"`},
		{"startnodes 1; spawn command 1; disconnectworkers all", "-- true", "input:3: disconnectworkers does not apply"},
		{"startnodes 1; spawn read 1; stopworkers 1 task=command", "", "input:3: this step needs a command"},
	} {
		runner := startRunner(t, c.scriptText, strings.Fields(c.arguments)...)
		require.EqualError(t, runner.Wait(), "exit status 2")
		require.Contains(t, runner.readOutput(), c.expected)
	}
}
