package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestVariableOfOneCommandDoesNotChangeAnother(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.getOutput("shards", "create", "/g", "--count=64")
	runner.putFile("/a/b", "kept")
	for name, value := range map[string]string{
		"COUNT": "1", "HTTP_ENDPOINTS": cell.Replicas[0].HTTPAddress, "ALL_BELOW": "true", "MAX_SESSIONS": "1",
	} {
		t.Setenv("LOCKCELL_"+name, value)
	}
	runner.getOutput("shards", "configure", "/g", "--max-concurrent-moves=16")
	require.Contains(t, runner.getOutput("shards", "show", "/g", "--json"), `"shard_count":64`)
	commandRunner{t: t}.getOutput("drill", "run", "failover", "--dry-run")
	runner.run("rm", "/a").requireExit(exitNotFound, "")
	runner.run("quota", "set").requireExit(exitUsage, "at least one")
}

func TestAmbiguousFlagsHaveNoVariable(t *testing.T) {
	for commandName, flagName := range map[string]string{
		"shards run": "name", "shards configure": "release-timeout", "dev": "data-dir", "drill agent": "data-dir",
		"cert issue": "output-dir", "lock": "timeout", "confirm-disks": "accept-data-loss",
	} {
		command, _, err := newRootCommand().Find(strings.Fields(commandName))
		require.NoError(t, err)
		require.NotNil(t, command.Flag(flagName))
		require.False(t, hasVariable(command, flagName), "%s --%s", commandName, flagName)
	}
}

func TestEveryVariableHasAFlagAndIsDocumented(t *testing.T) {
	documentation, err := os.ReadFile("../../docs/reference/cli.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(documentation), "## Environment variables")
	section, _, _ = strings.Cut(section, "\n## ")
	for commandName, flagNames := range variableFlagsByCommand {
		help := commandRunner{t: t}.getOutput(append(strings.Fields(commandName), "--help")...)
		for _, flagName := range flagNames {
			require.Contains(t, help, "[$"+getVariableName(flagName)+"]")
			require.Contains(t, section, "`--"+flagName+"`")
		}
	}
}

func TestVariablesKeepTheirSpaces(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.start("lock", "/l ", "--", "sh", "-c", `echo fenced | "$BINARY" put /a`).wait().requireExit(exitSuccess, "")
	for _, requestID := range []string{"id", "id ", " id"} {
		t.Setenv("LOCKCELL_REQUEST_ID", requestID+"\r")
		revision := runner.putFile("/b", requestID).Revision
		require.Equal(t, requestID, runner.getOutput("get", "/b"))
		require.Equal(t, revision, runner.putFile("/b", requestID, "--request-id="+requestID).Revision)
	}
}

func TestEmptyFenceVariablesAreAnError(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/tree/a", "kept")
	t.Setenv("LOCKCELL_LOCK", "")
	t.Setenv("LOCKCELL_SEQUENCER", "")
	source := createLocalTree(t, map[string]string{"a": "unfenced"})
	for _, arguments := range [][]string{{"put", "/tree/a"}, {"rm", "/tree/a"}, {"txn"}, {"import", source, "/tree"}} {
		runner.runWithInput(`{"operations": [{"type": "delete", "path": "/tree/a"}]}`, arguments...).requireExit(exitUsage, "LOCKCELL_SEQUENCER")
	}
	require.Equal(t, "kept", runner.getOutput("get", "/tree/a"))
	runner.start("lock", "/l", "--", "sh", "-c", `"$BINARY" rm /tree/a`).wait().requireExit(exitSuccess, "")
}

func TestOneTimeOverridesHaveNoVariable(t *testing.T) {
	help := commandRunner{t: t}.getOutput("serve", "--help")
	require.Contains(t, help, "--confirm-disputed-state")
	require.NotContains(t, help, "LOCKCELL_CONFIRM_")
	require.Contains(t, help, "LOCKCELL_ALWAYS_CONFIRM_DISK")
}
