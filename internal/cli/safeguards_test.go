package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func listLeafCommands(parent *cobra.Command) (leaves []*cobra.Command) {
	for _, command := range parent.Commands() {
		if command.Runnable() && !command.HasSubCommands() {
			leaves = append(leaves, command)
		}
		leaves = append(leaves, listLeafCommands(command)...)
	}
	return leaves
}

// The body of each command is a stub, so a command that ignores the variable has no effect.
func TestEveryCommandHonorsOrRefusesADryRun(t *testing.T) {
	t.Setenv("LOCKCELL_DRY_RUN", "true")
	root := newRootCommand()
	root.SetOut(io.Discard)
	var dryRunNames, otherNames []string
	for _, command := range listLeafCommands(root) {
		name := strings.TrimPrefix(command.CommandPath(), "lockcell ")
		command.Args, command.Run = cobra.ArbitraryArgs, nil
		command.RunE = func(*cobra.Command, []string) error {
			if isDryRun, _ := command.Flags().GetBool("dry-run"); isDryRun {
				dryRunNames = append(dryRunNames, name)
			} else {
				otherNames = append(otherNames, name)
			}
			return nil
		}
		root.SetArgs(strings.Fields(name))
		if err := root.Execute(); err != nil {
			require.ErrorContains(t, err, "LOCKCELL_DRY_RUN", name)
		}
	}
	require.ElementsMatch(t, []string{"rm", "import", "revert", "drill run"}, dryRunNames)
	require.ElementsMatch(t, readOnlyCommandNames, otherNames)
}

func TestDryRunOfRemoveListsTheFilesAndDeletesNone(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for _, path := range []string{"/tree", "/tree/a", "/tree/b/c"} {
		runner.putFile(path, "x")
	}
	listing := runner.getOutput("ls", "--recursive", "--json", "/")
	require.Equal(t, "delete /tree/a\nwould delete 1 of 1 files (1 bytes), 0 unchanged\n",
		runner.getOutput("rm", "/tree/a", "--dry-run", "--request-id=unused"))

	t.Setenv("LOCKCELL_DRY_RUN", "true")
	require.Equal(t,
		"delete /tree\ndelete /tree/a\ndelete /tree/b/c\nwould delete 3 of 3 files (3 bytes), 0 unchanged\n",
		runner.getOutput("rm", "-r", "/tree"))
	require.Len(t, parseOutput[dryRunResult](t, runner.getOutput("rm", "--all-below", "/tree", "--json")).Changes, 2)
	require.Contains(t, runner.getOutput("rm", "-r", "/absent", "--json"), `"changes":[]`)
	runner.run("rm", "/tree/b").requireExit(exitNotFound, "The path is a directory")
	runner.run("rm", "/tree/a", "--if-revision=1").requireExit(exitConditionFailed, "expected 1")
	runner.run("rm", "/absent", "--if-revision=1").requireExit(exitConditionFailed, "expected modify revision 1")
	runner.run("rm", "-r", "/tree", "--lock=/l", "--sequencer=5").requireExit(exitConditionFailed, "current grant")
	runner.runWithInput("y", "put", "/tree/a").requireExit(exitUsage, "LOCKCELL_DRY_RUN")
	require.Equal(t, listing, runner.getOutput("ls", "--recursive", "--json", "/"))

	runner.getOutput("rm", "/tree/a", "--dry-run=false", "--request-id=unused")
	runner.run("get", "/tree/a").requireExit(exitNotFound, "")
	for value, expectedCode := range map[string]int{"yes": exitUsage, "false\r": exitSuccess, "": exitSuccess} {
		t.Setenv("LOCKCELL_DRY_RUN", value)
		runner.runWithInput("y", "put", "/tree/a").requireExit(expectedCode, "")
	}
}

func TestFileChangeRefusesASafeguardThatItCannotApply(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/tree/a", "kept")
	importTree := []string{"import", createLocalTree(t, map[string]string{"a": "replaced"}), "/tree"}
	for assignment, commandLines := range map[string][][]string{
		"LOCKCELL_IF_REVISION=1":  {{"txn"}, importTree, {"rm", "-r", "/tree"}},
		"LOCKCELL_IF_REVISION=":   {{"txn"}, importTree},
		"LOCKCELL_IF_ABSENT=true": {{"txn"}, importTree, {"rm", "/tree/a"}},
		"LOCKCELL_IF_EXISTS=true": {{"txn"}, importTree},
		"LOCKCELL_REQUEST_ID=0":   {importTree, {"rm", "-r", "/tree"}},
		"LOCKCELL_ATOMIC=true":    {{"rm", "-r", "/tree"}, {"rm", "--all-below", "/tree"}},
	} {
		t.Run(assignment, func(t *testing.T) {
			name, value, _ := strings.Cut(assignment, "=")
			t.Setenv(name, value)
			runner := commandRunner{t: t, flags: runner.flags}
			for _, arguments := range commandLines {
				const transaction = `{"operations": [{"type": "delete", "path": "/tree/a"}]}`
				runner.runWithInput(transaction, arguments...).requireExit(exitUsage, "")
				require.Equal(t, "kept", runner.getOutput("get", "/tree/a"))
			}
		})
	}
	t.Setenv("LOCKCELL_ATOMIC", "true")
	t.Setenv("LOCKCELL_IF_EXISTS", "true")
	runner.putFile("/tree/a", "replaced")
	runner.getOutput("rm", "/tree/a")
}
