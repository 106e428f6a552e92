package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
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

func TestEmptyStreamWithAFileNameErasesNothing(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	emptyFile := filepath.Join(createLocalTree(t, map[string]string{"empty": ""}), "empty")
	runner.putFile("/a", "kept")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writer.Close())
	runner.run("put", "/a", fmt.Sprint("/dev/fd/", reader.Fd())).requireExit(exitUsage, "--allow-empty")
	for _, script := range []string{`false | "$@"`, `"$@" </dev/null`, `"$@" <"$0"`} {
		runner.startWithWrapper([]string{"sh", "-c", script, emptyFile}, "put", "/a", "/dev/stdin").wait().requireExit(exitUsage, "--allow-empty")
	}
	require.Equal(t, "kept", runner.getOutput("get", "/a"))

	for _, fileName := range []string{emptyFile, os.DevNull} {
		runner.putFile("/a", "replaced")
		runner.getOutput("put", "/a", fileName)
		require.Empty(t, runner.getOutput("get", "/a"))
	}
}

// In either order, the file ends with the content.
func TestEmptyInputErasesNoConcurrentWrite(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for index := range 50 {
		path := fmt.Sprint("/", index)
		var emptyPut sync.WaitGroup
		var result commandResult
		emptyPut.Go(func() { result = runner.run("put", path) })
		runner.putFile(path, "kept")
		emptyPut.Wait()
		require.Contains(t, []int{exitSuccess, exitUsage}, result.exitCode, result.stderr)
		require.Equal(t, "kept", runner.getOutput("get", path))
	}
}

func TestRepeatedEmptyPutReturnsTheFirstResult(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	first := runner.putFile("/marker", "", "--request-id", "first")
	conditional := []string{"--request-id", "second", "--if-revision", fmt.Sprint(first.Revision)}
	second := runner.putFile("/marker", "", conditional...)
	runner.putFile("/marker", "kept")
	require.Equal(t, first, runner.putFile("/marker", "", "--request-id", "first"))
	require.Equal(t, second, runner.putFile("/marker", "", conditional...))

	runner.run("put", "/marker", "--request-id", "unused").requireExit(exitUsage, "--allow-empty")
	require.Equal(t, "kept", runner.getOutput("get", "/marker"))
	runner.putFile("/marker", "content", "--request-id", "unused")
}
