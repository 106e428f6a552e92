//go:build install

// Package install_test installs the committed HEAD outside the checkout and runs the failover drill.
// It has a build tag because it needs git and takes several minutes; ".ci/run install" runs it.
package install_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/doctest"
)

const installedDrillCommand = `"$GOBIN/lockcell" drill run failover`

func TestReadmeDrillCommandPassesInClone(t *testing.T) {
	clone := cloneRepository(t)
	requirePassingDrill(t, clone, findReadmeCommand(t, clone, "go run"))
}

func TestBinaryFromGitURLPassesDrill(t *testing.T) {
	t.Setenv("GOBIN", t.TempDir())
	clone := cloneRepository(t)
	runShell(t, clone, findReadmeCommand(t, clone, "go install"))
	require.NoError(t, os.RemoveAll(clone))
	requirePassingDrill(t, t.TempDir(), installedDrillCommand)
}

func TestBinaryFromReleaseArchivePassesDrill(t *testing.T) {
	t.Setenv("GOBIN", t.TempDir())
	directory := buildRelease(t)
	runShell(t, directory,
		`sha256sum --check ./*.sha256; tar -xzf ./*.tar.gz --strip-components 1; install bin/lockcell "$GOBIN"`)
	require.FileExists(t, filepath.Join(directory, "LICENSE"))
	require.FileExists(t, filepath.Join(directory, "licenses/go.etcd.io/raft/v3/LICENSE"))
	require.Empty(t, runShell(t, directory, "find licenses -empty"), "every dependency must have a license")
	require.NoDirExists(t, filepath.Join(directory, "journal"))
	runShell(t, directory, "go test ./test/docs -run TestRelativeLinksResolve")
	require.NoError(t, os.RemoveAll(directory))
	require.Contains(t, runShell(t, t.TempDir(), `"$GOBIN/lockcell" --version`), "v1.2.3-test")
	requirePassingDrill(t, t.TempDir(), installedDrillCommand)
}

func TestReleaseArchiveIsReproducible(t *testing.T) {
	first, second := buildRelease(t), buildRelease(t)
	require.Equal(t, runShell(t, first, "cat ./*.sha256"), runShell(t, second, "cat ./*.sha256"))
}

// buildRelease returns the directory with the archive of a new clone.
func buildRelease(t *testing.T) string {
	t.Helper()
	clone := cloneRepository(t)
	runShell(t, clone, "scripts/release.sh v1.2.3-test")
	return filepath.Join(clone, "dist")
}

func cloneRepository(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	runShell(t, "../..", `git clone --quiet "file://$PWD" "$1"`, directory)
	return directory
}

func findReadmeCommand(t *testing.T, clone, prefix string) string {
	t.Helper()
	commands := doctest.ReadCodeBlocks(t, filepath.Join(clone, "README.md"), "sh")
	command := regexp.MustCompile("(?m)^" + prefix + " .*").FindString(commands)
	require.NotEmpty(t, command, "README.md has no command that starts with %q", prefix)
	return command
}

func requirePassingDrill(t *testing.T, directory, command string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Log("the drill's output is kept in",
				runShell(t, directory, `kept=$(mktemp -d); mv drill-output "$kept"; echo "$kept"`))
		}
	}()
	runShell(t, directory, command)
	var report struct {
		Passed    bool `json:"passed"`
		Failovers int  `json:"failovers"`
	}
	require.NoError(t, json.Unmarshal([]byte(runShell(t, directory, "cat drill-output/*/report.json")), &report))
	require.True(t, report.Passed)
	require.Positive(t, report.Failovers)
}

func runShell(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	shell := exec.CommandContext(t.Context(), "bash", append([]string{"-euc", script, "bash"}, arguments...)...)
	shell.Dir = directory
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "$ %s\n%s", script, output)
	return string(output)
}
