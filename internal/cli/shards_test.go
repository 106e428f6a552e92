package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// startGroup creates the group /g, without delays, in a new cell.
func startGroup(t *testing.T, shardCount int) (*celltest.Cell, commandRunner) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.getOutput("shards", "create", "/g", "--count", fmt.Sprint(shardCount), "--start-delay=0", "--rebalance-delay=0")
	return cell, runner
}

// scriptedWorker is "shards run" with a shell script. The test reads the script's descriptor 4 with readLine, and
// writes to its descriptor 3 through replies.
type scriptedWorker struct {
	*commandProcess
	replies *os.File
}

// relayScript lets the test act as COMMAND.
const relayScript = `cat <&3 & cat >&4; kill $!`

func (r commandRunner) startWorker(script string, flags ...string) scriptedWorker {
	r.t.Helper()
	openPipe := func() *os.File {
		path := filepath.Join(r.t.TempDir(), "pipe")
		require.NoError(r.t, syscall.Mkfifo(path, 0o600))
		pipe, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(r.t, err)
		require.NoError(r.t, pipe.SetDeadline(time.Now().Add(celltest.Timeout)))
		r.t.Cleanup(func() { require.NoError(r.t, pipe.Close()) })
		return pipe
	}
	replies, lines := openPipe(), openPipe()
	process := r.withFlags(flags...).start("shards", "run", "/g", "--", "sh", "-c", `exec 3<"$0" 4>"$1"; `+script, replies.Name(), lines.Name())
	process.stdout.Reset(lines)
	return scriptedWorker{process, replies}
}

// readAcquired returns the sequencer of shard 0.
func (w scriptedWorker) readAcquired() string {
	w.t.Helper()
	line := w.readLine()
	sequencer := fmt.Sprint(parseOutput[shardMessage](w.t, line).Sequencer)
	require.JSONEq(w.t, `{"type": "acquired", "index": 0, "lock": "/g/shards/0", "sequencer": "`+sequencer+`"}`, line)
	return sequencer
}

func (w scriptedWorker) readRevoke() {
	w.t.Helper()
	require.JSONEq(w.t, `{"type": "revoke", "index": 0}`, w.readLine())
}

func (w scriptedWorker) writeLines(lines ...string) {
	w.t.Helper()
	_, err := w.replies.WriteString(strings.Join(lines, "\n") + "\n")
	require.NoError(w.t, err)
}

const releasedLine = `{"type": "released", "index": 0}`

func TestShardMovesOnlyAfterTheAnswerToItsRevoke(t *testing.T) {
	_, runner := startGroup(t, 1)
	first := runner.startWorker(relayScript, "--name=a", "--value=10.0.0.1:80")
	sequencer := first.readAcquired()
	second := runner.startWorker(relayScript, "--name=b")
	runner.waitForOutput(`"name":"b"`, "shards", "show", "/g", "--json")

	first.writeLines(releasedLine, `{"type": "failed", "index": 0, "message": "no database"}`)
	first.readRevoke()
	first.writeLines("starting\x1b[2J", "", `{"type": "released"}`, `{"type": "released", "index": "0"}`, `{"type": "released", "index": 1}`,
		strings.Repeat(" ", 2*maxShardMessageBytes)+releasedLine)
	runner.getOutput("locks", "check", "/g/shards/0", sequencer)
	require.Regexp(t, `\n0 +a +\d+ +`+sequencer+` +1 +served +10.0.0.1:80 +- +-\n$`, runner.getOutput("shards", "owners", "/g"))
	first.writeLines("\ufeff" + `{"index": 0, "type": "released", "extra": true}` + "\r")
	require.Greater(t, second.readAcquired(), sequencer)
	require.Regexp(t, `\na +\d+ +1 +0 +0 +0 +failing +- +10.0.0.1:80 +shard 0: no database\n`, runner.getOutput("shards", "show", "/g"))
	runner.run("shards", "rm", "/g").requireExit(exitFailure, "Stop the workers first")

	require.NoError(t, first.Process.Signal(syscall.SIGTERM))
	result := first.wait()
	for _, note := range []string{"which was not revoked", `"starting\x1b[2J"`, "shard 1, which the command does not own"} {
		result.requireExit(exitSuccess, note)
	}
	require.NoError(t, second.Process.Signal(syscall.SIGTERM))
	second.readRevoke()
	require.Len(t, runner.getLock("/g/shards/0").Holders, 1)
	second.writeLines(releasedLine)
	second.wait().requireExit(exitSuccess, "")
	runner.getOutput("shards", "rm", "/g")
	runner.start("shards", "run", "/g", "--", "cat").wait().requireExit(exitNotFound, "lockcell shards create")
}

func TestCrashOfTheCommandIsReportedAsAFailure(t *testing.T) {
	_, runner := startGroup(t, 1)
	runner.startWorker("read -r line; exit 42", "--name=a").wait().requireExit(42, "")
	require.Contains(t, runner.getOutput("shards", "owners", "/g", "--unserved", "--json"), "a: the command failed while it owned shards")
	require.Contains(t, runner.getOutput("locks", "history", "/g/shards/0", "--json"), "session_closed")
}

func TestCommandThatReleasesItsShardsSurvivesAnOutage(t *testing.T) {
	cell, runner := startGroup(t, 1)
	worker := runner.startWorker(relayScript)
	worker.readAcquired()
	require.NoError(t, cell.Replicas[0].Pause())
	worker.readRevoke()
	worker.writeLines(releasedLine)
	require.NoError(t, cell.Replicas[0].Resume())
	runner.getOutput("locks", "check", "/g/shards/0", worker.readAcquired())
}

func TestCommandNeverOutlivesItsShards(t *testing.T) {
	t.Parallel()
	// It reads one of more lines than fit in a pipe, and ignores SIGTERM.
	const stuckScript = `read -r line; exec >&4; echo "$line"; ` + ignoreTermScript
	for name, fault := range map[string]struct {
		flag         string
		signal       syscall.Signal
		expectedCode int
		expectedText string
	}{
		"killed":     {"--lease=5s", syscall.SIGKILL, -1, ""},
		"stopped":    {"--lease=5s", syscall.SIGSTOP, exitLockLost, "its session was not renewed"},
		"terminated": {"--release-timeout=100ms", syscall.SIGTERM, exitLockLost, "did not release shard"},
	} {
		t.Run(name, func(t *testing.T) {
			_, runner := startGroup(t, 2000)
			stuck := runner.startWorker(stuckScript, fault.flag)
			index := parseOutput[shardMessage](t, stuck.readLine()).Index
			processIDs := readProcessIDs(stuck.commandProcess)
			runner.waitForOutput(`"unowned_count":0,`, "shards", "ls", "--json")
			require.NoError(t, stuck.Process.Signal(fault.signal))

			next := runner.startWorker(fmt.Sprintf(`grep -m 1 '"index":%d,' >&4; exit 42`, index))
			require.Contains(t, next.readLine(), "acquired")
			require.NoError(t, checkExited(processIDs[1:]))
			next.wait().requireExit(42, "")
			require.NoError(t, stuck.Process.Signal(syscall.SIGCONT))
			stuck.wait().requireExit(fault.expectedCode, fault.expectedText)
		})
	}
}

func TestDocumentedShardCommands(t *testing.T) {
	t.Parallel()
	celltest.FindProgram(t, "jq")
	doctest.RunTranscripts(t, "../../docs/guides/shards-cli.md", celltest.Start(t, celltest.Options{ReplicaCount: 1}))
}

func TestCommandThatReleasesItsShardsSurvivesAReplacedCell(t *testing.T) {
	for _, hasGroup := range []bool{true, false} {
		t.Run(fmt.Sprint("hasGroup=", hasGroup), func(t *testing.T) {
			cell, runner := startGroup(t, 1)
			maybeCreateGroup := func() {
				if !hasGroup {
					runner.getOutput("shards", "create", "/g", "--count=1", "--start-delay=0")
				}
			}
			if !hasGroup {
				runner.getOutput("shards", "rm", "/g")
			}
			backupPath := filepath.Join(t.TempDir(), "cell.backup")
			runner.getOutput("backup", "save", backupPath)
			maybeCreateGroup()
			worker := runner.startWorker(relayScript, "--lease=60s")
			worker.readAcquired()
			replica := cell.Replicas[0]
			require.NoError(t, replica.Kill())
			require.NoError(t, os.RemoveAll(replica.DataDirectory))
			commandRunner{t: t}.getOutput("backup", "restore", backupPath, "--data-dir", replica.DataDirectory, "--grant-delay=0")
			require.NoError(t, replica.Start())
			runner.getOutput("init")

			worker.readRevoke()
			time.Sleep(10 * deadlineUpdateInterval) // COMMAND finishes its work on the shard.
			worker.writeLines(releasedLine)
			time.Sleep(2 * time.Second) // Without the group, the worker's first join fails.
			maybeCreateGroup()
			runner.getOutput("locks", "check", "/g/shards/0", worker.readAcquired())
		})
	}
}

// A worker of 3a6293b got a shard of a cell that was initialized again without a restore. It now needs a restart, because it
// cannot tell that cell from an unrelated one, which it must not follow.
func TestCommandThatReleasesItsShardsSurvivesAWipedCell(t *testing.T) {
	cell, runner := startGroup(t, 1)
	worker := runner.startWorker(relayScript)
	worker.readAcquired()
	replica := cell.Replicas[0]
	require.NoError(t, replica.Kill())
	leaseEnded := time.After(wire.DefaultSessionLease)
	require.NoError(t, os.RemoveAll(replica.DataDirectory))
	require.NoError(t, replica.Start())
	initialization := runner.start("init")

	worker.readRevoke()
	worker.writeLines(releasedLine)
	initialization.wait().requireExit(exitSuccess, "")
	runner.getOutput("shards", "create", "/g", "--count=1", "--start-delay=0")
	<-leaseEnded
	hasJoined := !strings.Contains(runner.getOutput("shards", "ls", "--json"), `"worker_count":0,`)
	knownissue.ExpectFailure(t, "relaxed-bounds", hasJoined)
	require.NoError(t, worker.Process.Signal(syscall.SIGTERM))
	worker.wait().requireExit(exitSuccess, "")
}

func TestShardMovesOnlyAfterTheCommandHasPrepared(t *testing.T) {
	_, runner := startGroup(t, 1)
	first := runner.startWorker(relayScript, "--label=zone=a", "--label=rack=1")
	first.readAcquired()
	second := runner.startWorker(relayScript, "--name=b", "--prepare=true")
	runner.waitForOutput(`"name":"b"`, "shards", "show", "/g", "--json")
	for _, step := range []struct{ command, expectedType string }{{"cordon", "prepare"}, {"uncordon", "cancel"}, {"cordon", "prepare"}} {
		runner.getOutput("shards", step.command, "/g", "--label", "zone=a")
		require.JSONEq(t, `{"type": "`+step.expectedType+`", "index": 0}`, second.readLine())
	}
	require.Regexp(t, `served +- +worker_cordoned to b`, runner.getOutput("shards", "owners", "/g"))

	second.writeLines(`{"type": "prepared", "index": 0}`)
	first.readRevoke()
	first.writeLines(releasedLine)
	second.readAcquired()
	require.Regexp(t, `lock_released +worker_cordoned`, runner.getOutput("locks", "history", "/g/shards/0"))

	runner.getOutput("shards", "disable", "/g", "0")
	second.readRevoke()
	second.writeLines(releasedLine)
	runner.getOutput("shards", "enable", "/g", "0")
	second.readAcquired()
}

func TestHandoverOutlastsAShellThatTheStopSignalHasEnded(t *testing.T) {
	_, runner := startGroup(t, 1)
	worker := runner.startWorker(`echo $$ >&4; (` + relayScript + `); exit $?`)
	shellID := parseOutput[int](t, worker.readLine())
	sequencer := worker.readAcquired()
	require.NoError(t, worker.Process.Signal(syscall.SIGTERM))
	require.NoError(t, syscall.Kill(shellID, syscall.SIGTERM))

	worker.readRevoke()
	time.Sleep(1500 * time.Millisecond) // The supervisor ends orphans after 1 s.
	runner.getOutput("locks", "check", "/g/shards/0", sequencer)
	worker.writeLines(releasedLine)
	worker.wait().requireExit(exitSuccess, "")
}
