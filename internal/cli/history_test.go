package cli

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func formatRevision(revision apijson.Uint64) string { return strconv.FormatUint(uint64(revision), 10) }

func TestDeletedTreeIsTracedAndReverted(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	connect := func(name string, role pki.Role) commandRunner {
		return runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue(name, role))...)
	}
	alice, bob := connect("alice", pki.RoleOperator), connect("bob", pki.RoleClient)
	alice.getOutput("acl", "set", "/config", "bob", "read,write")
	contentByName := map[string]string{"a": "1", "empty": "", "sub/b": "2"}
	alice.getOutput("import", createLocalTree(t, contentByName), "/config")
	bob.getOutput("rm", "-r", "/config")

	versions := parseOutput[apijson.VersionList](t, alice.getOutput("history", "/config/", "-r", "--json")).Versions
	require.Len(t, versions, 6)
	require.Equal(t, []any{"bob", true, "alice", false},
		[]any{versions[0].Principal, versions[0].Deleted, versions[5].Principal, versions[5].Deleted})
	require.Regexp(t, `^REVISION.*\n\d+ +\S+Z +bob +delete +- +/config/a\n$`,
		alice.getOutput("history", "/config", "-r", "--limit=1"))
	before := formatRevision(versions[0].Revision - 1)

	for _, point := range []string{before, versions[5].Time} {
		require.Equal(t, "12", alice.getOutput("get-files", "/config/a", "/config/sub/b", "--at", point))
		require.Equal(t, "a\nempty\nsub/\n", alice.getOutput("ls", "/config", "--at", point))
		require.Contains(t, alice.getOutput("stat", "/config/a", "--at", point), before)
		directory := t.TempDir()
		require.Contains(t, alice.getOutput("export", "/config", directory, "--at", point), "at revision "+before)
		require.Equal(t, contentByName, readLocalTree(t, directory))
	}
	alice.run("get", "/config", "--at", before).requireExit(exitNotFound, "The path is a directory")
	alice.run("get", "/config/a", "--at=0s").requireExit(exitNotFound, "")
	for _, arguments := range [][]string{
		{"history", "/config"}, {"history", "purge", "/config"},
		{"diff", "/config", "--from", before}, {"revert", "/config", "--to", before},
	} {
		alice.run(arguments...).requireExit(exitUsage, "pass -r")
	}
	bob.run("history", "purge", "/config", "-r").requireExit(exitAccessDenied, "")

	t.Setenv("LOCKCELL_DRY_RUN", "true")
	require.Contains(t, bob.getOutput("revert", "/config", "-r", "--to", before), "would revert 3 files")
	alice.run("history", "purge", "/config", "-r").requireExit(exitUsage, "LOCKCELL_DRY_RUN")
	alice.run("history", "retain", "/config", "--max-bytes=0").requireExit(exitUsage, "LOCKCELL_DRY_RUN")
	require.Contains(t, alice.getOutput("history", "admin"), `alice      set_acl`)
	t.Setenv("LOCKCELL_DRY_RUN", "")
	result := parseOutput[apijson.Reversion](t, bob.getOutput("revert", "/config", "-r", "--to", before, "--json"))
	require.Equal(t, fmt.Sprintf("%d file_created /config/a\n%[1]d file_created /config/empty\n"+
		"%[1]d file_created /config/sub/b\n", result.Revision),
		alice.getOutput("watch", "/config", "-r", "--count=1", "--after-revision", formatRevision(versions[0].Revision)))
	require.Empty(t, alice.getOutput("diff", "/config", "-r", "--from", before))
}

func TestPointOutOfRangeNamesTheRange(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	purged := formatRevision(runner.putFile("/d/a", "secret").Revision)
	oldest := formatRevision(runner.putFile("/d/a", "public").Revision)
	runner.getOutput("history", "purge", "/d", "-r")
	for _, command := range [][]string{
		{"get", "/d/a", "--at"}, {"stat", "/d/a", "--at"}, {"get-files", "/d/a", "--at"}, {"ls", "/d", "--at"},
		{"export", "/d", t.TempDir(), "--at"}, {"diff", "/d", "-r", "--from"}, {"revert", "/d", "-r", "--to"},
	} {
		for point, expectedCode := range map[string]int{
			purged: exitFailure, "1000h": exitFailure, "2020-01-01T10:00:00": exitUsage, "-1h": exitUsage,
			"2200-01-01T00:00:00Z": exitUsage, "9000000000000000000": exitUsage,
		} {
			runner.run(append(command, point)...).requireExit(expectedCode, oldest)
		}
		runner.run(append(command, "")...).requireExit(exitUsage, "the value is empty")
		runner.run(append(command, "yesterday")...).requireExit(exitUsage, "expected a revision")
	}
	runner.run("revert", "/d", "-r").requireExit(exitUsage, "--to is required")
	runner.run("revert", "/d/", "-r", "--to", oldest).requireExit(exitUsage, "")
	runner.run("history", "purge", "/", "-r").requireExit(exitUsage, "refusing")
	runner.run("history", "retain", "/d", "--duration=500ms").requireExit(exitUsage, "whole seconds")
	runner.run("export", "/d", t.TempDir(), "--at=1s", "--from-backup=f").requireExit(exitUsage, "excludes")
	runner.putFile("/d/a", "later")
	runner.run("revert", "/d", "-r", "--to", oldest, "--if-unchanged-after", oldest).
		requireExit(exitConditionFailed, `file "/d/a" was changed`)
}

func TestPointBeforeAPurgeNamesThePurge(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/d/b", "kept")
	before := formatRevision(runner.putFile("/d/a", "secret").Revision)
	runner.putFile("/d/a", "public")
	runner.getOutput("history", "purge", "/d/a")
	for _, point := range []string{before, "1000h"} {
		runner.run("revert", "/d", "-r", "--to", point).requireExit(exitFailure, "because of a later purge")
	}
	runner.run("revert", "/d", "-r", "--to", before).requireExit(exitFailure, "'lockcell history admin'")
	require.Equal(t, "kept", runner.getOutput("get", "/d/b", "--at", before))
	runner.run("get", "/d/b", "--at", "10").requireExit(exitFailure, "an age needs a unit")
	runner.run("history", "retain", "/d", "--duration=30d").requireExit(exitUsage, "h, m, s or ms")
}

func TestDiffEscapesControlCharactersAndNamesBinaryFiles(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/d/same", "same")
	from := runner.putFile("/d/text", "a\tb\nold\n").Revision
	runner.putFile("/d/same", "same")
	runner.putFile("/d/binary", "\x00")
	runner.putFile("/d/empty", "")
	to := runner.putFile("/d/text", "a\tb\n\x1b[2J\r\nend").Revision
	runner.putFile("/d/text", "later")
	arguments := []string{"diff", "/d", "-r", "--from", formatRevision(from), "--to", formatRevision(to)}
	require.Equal(t, fmt.Sprintf("create binary file /d/binary\ncreate empty file /d/empty\n"+
		"--- /d/text\trevision %d\n+++ /d/text\trevision %d\n@@ -1,2 +1,3 @@\n a\tb\n-old\n+\\x1b[2J\\r\n+end\n"+
		"\\ No newline at end of file\n", from, to), runner.getOutput(arguments...))
	output := parseOutput[struct{ Changes []apijson.Difference }](t, runner.getOutput(append(arguments, "--json")...))
	require.Len(t, output.Changes, 3)
	require.Contains(t, output.Changes[2].Diff, "+\x1b[2J\r\n")
}
