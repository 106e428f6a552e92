package cli

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestFileCommandsKeepExactBytes(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{})
	for _, content := range []string{"", "no newline", "\ufeff\x00\xff\r\n", strings.Repeat("x", wire.MaxFileSizeBytes)} {
		change := runner.putFile("/d/a b", content)
		require.Equal(t, content, runner.getOutput("get", "/d/a b"))
		require.Equal(t, content, string(parseOutput[fileWithContent](t, runner.getOutput("get", "/d/a b", "--json")).ContentBase64))
		require.Equal(t, change.File, parseOutput[apijson.File](t, runner.getOutput("stat", "/d/a b", "--json")))
	}
	runner.runWithInput(strings.Repeat("x", wire.MaxFileSizeBytes+1), "put", "/d/large").requireExit(exitUsage, "too large")
	runner.putFile("/d/nested/c", "")
	require.Equal(t, "d/\n", runner.getOutput("ls"))
	require.Equal(t, "a b\nnested/\n", runner.getOutput("ls", "/d/"))
	require.Equal(t, "a b\nnested/c\n", runner.getOutput("ls", "-r", "/d"))
	require.Empty(t, runner.getOutput("rm", "/d/a b"))
	for _, name := range []string{"get", "stat", "rm"} {
		require.Empty(t, runner.run(name, "/d/a b").requireExit(exitNotFound, "does not exist"))
	}
}

func TestMessagesDistinguishFilesFromDirectories(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/d/a", "")
	for _, name := range []string{"get", "stat", "rm"} {
		runner.run(name, "/d").requireExit(exitNotFound, "is a directory")
		require.NotContains(t, runner.run(name, "/absent").stderr, "directory")
	}
	require.Empty(t, runner.run("ls", "/d/a").requireExit(exitSuccess, "is a file"))
	require.Empty(t, runner.run("ls", "/absent").stderr)
}

func TestConditionsAndRequestIDs(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{InjectsFaults: true})
	runner.run("put", "/a", "--if-exists").requireExit(exitConditionFailed, "does not exist")
	first := runner.putFile("/a", "first", "--if-absent", "--request-id=create")
	ifFirstRevision := fmt.Sprint("--if-revision=", first.ModifyRevision)
	runner.putFile("/a", "second", ifFirstRevision)
	for _, name := range []string{"put", "rm"} {
		runner.run(name, "/a", ifFirstRevision).requireExit(exitConditionFailed, "modify revision")
		runner.run(name, "/a", "--lock=/l", "--sequencer=5").requireExit(exitConditionFailed, "not a current grant")
		runner.runWithInput("other", name, "/a", "--request-id=create").requireExit(exitUsage, "new --request-id")
	}
	cell.RestartPrimary()
	require.Equal(t, first, runner.putFile("/a", "first", "--if-absent", "--request-id=create"))
	require.Equal(t, "second", runner.getOutput("get", "/a"))
}

func TestUnknownOutcomeNamesTheRequestID(t *testing.T) {
	cell, runner := startStableCell(t)
	backups := cell.WaitForBackups()
	for _, backup := range backups {
		require.NoError(t, backup.Kill())
	}
	result := runner.runWithInput("once", "put", "/a", "--if-absent", "--timeout=5s")
	result.requireExit(exitOutcomeUnknown, "--request-id")
	for _, backup := range backups {
		require.NoError(t, backup.Start())
	}
	cell.WaitUntilHealthy()
	requestID := regexp.MustCompile(`--request-id (\w+)`).FindStringSubmatch(result.stderr)[1]
	change := runner.putFile("/a", "once", "--if-absent", "--request-id", requestID)
	require.Equal(t, change.CreateRevision, change.ModifyRevision)
}

func TestWatchContinuesAcrossFailover(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{InjectsFaults: true})
	start := runner.putFile("/other", "").Revision
	watch := runner.start("watch", "/d", "-r", fmt.Sprint("--after-revision=", start))
	for _, replica := range cell.Replicas {
		require.NoError(t, replica.Kill())
		change := runner.putFile("/d/"+replica.Name, "")
		require.Equal(t, fmt.Sprintf("%d file_created /d/%s", change.Revision, replica.Name), watch.readLine())
		require.NoError(t, replica.Start())
		cell.WaitUntilHealthy()
	}
	require.NoError(t, watch.Process.Signal(syscall.SIGINT))
	watch.wait().requireExit(exitSignalBase+int(syscall.SIGINT), "")
	runner.run("watch", "/d", "--after-revision=1").requireExit(exitFailure, "retained history")
}

func TestPathCompletionOffersOnlyLiteralWords(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for _, path := range []string{"/d/file", "/d/files/a", "/d/f$(reboot)", "/d/other"} {
		runner.putFile(path, "")
	}
	require.Equal(t, "/d/file\n/d/files/\n:6\n", commandRunner{t: t}.getOutput("__complete", "get", runner.flags[0], "/d/f"))
}

// Revisions, sequencers and session IDs cross the limits of int32, uint32 and float64. apijson.Uint64
// accepts only JSON strings.
func TestLargeNumbersInEveryFormat(t *testing.T) {
	t.Parallel()
	for _, boundary := range []uint64{1 << 31, 1 << 32, 1 << 53} {
		_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, Floor: boundary - 5})
		requireInBothFormats := func(value apijson.Uint64, arguments ...string) {
			require.Regexp(t, fmt.Sprintf(`\b%d\b`, value), runner.getOutput(arguments...))
			require.Contains(t, runner.getOutput(append(arguments, "--json")...), fmt.Sprintf(`"%d"`, value))
		}
		var previous apijson.LockClaim
		revision := runner.putFile("/a", "").Revision
		for range 8 {
			job := runner.start("lock", "/l", "--", "sh", "-c", "echo $LOCKCELL_SEQUENCER; exec sleep 60")
			sequencer, holder := job.readLine(), runner.getLock("/l").Holders[0]
			require.Equal(t, sequencer, fmt.Sprint(holder.Sequencer))
			change := runner.putFile("/a", "", "--lock=/l", "--sequencer="+sequencer, fmt.Sprint("--if-revision=", revision))
			require.True(t, holder.Sequencer > previous.Sequencer && holder.SessionID > previous.SessionID && change.Revision > revision)

			requireInBothFormats(change.Revision, "stat", "/a")
			requireInBothFormats(change.Revision, "ls", "-l")
			requireInBothFormats(change.Revision, "watch", "/a", "--count=1", fmt.Sprint("--after-revision=", revision))
			for _, name := range []string{"ls", "show", "history"} {
				requireInBothFormats(holder.Sequencer, "locks", name, "/l")
			}
			requireInBothFormats(holder.SessionID, "session", "ls")
			requireInBothFormats(holder.SessionID, "session", "show", fmt.Sprint(holder.SessionID))
			require.NoError(t, job.Process.Signal(syscall.SIGTERM))
			job.wait().requireExit(exitSignalBase+int(syscall.SIGTERM), "")
			previous, revision = holder, change.Revision
		}
		require.Greater(t, uint64(min(previous.Sequencer, previous.SessionID, revision)), boundary)
	}
}

func TestEmptyVariableRemovesNoGuard(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/a", "kept")
	for _, variable := range []string{"LOCKCELL_IF_REVISION", "LOCKCELL_REQUEST_ID"} {
		t.Setenv(variable, "")
		runner.run("put", "/a").requireExit(exitUsage, variable)
		runner.run("rm", "/a").requireExit(exitUsage, variable)
	}
	require.Equal(t, "kept", runner.getOutput("get", "/a"))
}

// The command line takes the field from the error of the Go client.
func TestCompactedWatchNamesTheOldestRevision(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/a", "")
	result := runner.run("watch", "/a", "--after-revision=1", "--json")
	result.requireExit(exitFailure, "history_compacted")
	report := parseOutput[apijson.Error](t, result.stderr)
	require.NotZero(t, report.OldestRevision)
	oldest := uint64(report.OldestRevision)
	runner.run("watch", "/a", fmt.Sprint("--after-revision=", oldest-1)).requireExit(exitFailure, fmt.Sprint(oldest))
	require.Contains(t, runner.getOutput("watch", "/a", "--count=1", fmt.Sprint("--after-revision=", oldest)), "created")
}
