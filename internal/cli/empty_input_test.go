package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestEmptyInputChangesNothing(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/config/a", "kept")

	for _, document := range []string{"", "\n", "{}", "null", `{"operations": []}`} {
		runner.start("lock", "/l", "--", "sh", "-c", `printf %s "$0" | "$BINARY" txn`, document).wait().requireExit(exitUsage, "")
	}
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "subdirectory"), 0o700))
	for _, flags := range [][]string{nil, {"--prune"}, {"--prune", "--atomic"}, {"--prune", "--dry-run"}} {
		runner.run(append([]string{"import", directory, "/config"}, flags...)...).requireExit(exitUsage, "--allow-empty")
	}
	runner.run("put", "/config/a").requireExit(exitUsage, "--allow-empty")
	runner.run("put", "/config/a", "-").requireExit(exitUsage, "--allow-empty")
	require.Equal(t, "kept", runner.getOutput("get", "/config/a"))

	runner.putFile("/config/a", "", "--allow-empty")
	runner.putFile("/config/a", "") // No content is lost.
	runner.putFile("/config/marker", "")
	require.Contains(t, runner.getOutput("import", directory, "/config", "--atomic", "--prune", "--allow-empty"), "2 pruned")
}
