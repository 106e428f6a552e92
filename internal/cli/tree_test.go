package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/filetree"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func createLocalTree(t *testing.T, contentByName map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range contentByName {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func readLocalTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	contentByName := make(map[string]string)
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, name))
		contentByName[name] = string(content)
		return err
	}))
	return contentByName
}

func (r commandRunner) requireProgress(changedFiles, unchangedFiles int, arguments ...string) {
	r.t.Helper()
	progress := parseOutput[filetree.Progress](r.t, r.getOutput(append(arguments, "--json")...))
	require.Equal(r.t, []int{changedFiles, unchangedFiles}, []int{progress.ChangedFiles, progress.UnchangedFiles}, "%q", arguments)
}

func TestTreeRoundTripAndRerun(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{InjectsFaults: true})
	files := map[string]string{"empty": "", ".hidden": "\x00\xff", `a b/ü\$(x)`: "name"}
	for index := range 2500 {
		files[fmt.Sprintf("small/%d/%d", index%7, index)] = fmt.Sprint(index)
	}
	for index := range 10 {
		files[fmt.Sprint("large/", index)] = strings.Repeat(fmt.Sprint(index), wire.MaxFileSizeBytes)
	}
	source, destination := createLocalTree(t, files), filepath.Join(t.TempDir(), "new")
	runner.putFile("/tree-sibling", "outside")

	job := runner.start("import", source, "/tree")
	runner.waitForOutput("empty", "ls", "/tree")
	cell.RestartPrimary()
	job.wait().requireExit(exitSuccess, "")
	require.Len(t, parseOutput[apijson.Directory](t, runner.getOutput("ls", "-r", "/tree", "--json")).Entries, len(files))
	runner.requireProgress(len(files), 0, "export", "/tree", destination)
	require.Equal(t, files, readLocalTree(t, destination))

	runner.putFile("/tree/empty", "changed")
	runner.requireProgress(1, len(files)-1, "export", "/tree", destination)
	runner.requireProgress(1, len(files)-1, "import", source, "/tree/")
	runner.run("rm", "-r", "/tree", "--lock=/l", "--sequencer=5").requireExit(exitConditionFailed, "deleted 0")
	runner.requireProgress(len(files), 0, "rm", "-r", "/tree")
	require.Equal(t, "tree-sibling\n", runner.getOutput("ls", "-r"))
}

func TestInvalidTreeImportsNothing(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	source := createLocalTree(t, map[string]string{"a": "valid", "large": strings.Repeat("x", wire.MaxFileSizeBytes+1), "new\nline\x1b": ""})
	require.NoError(t, os.Symlink("a", filepath.Join(source, "link")))
	result := runner.run("import", source, "/tree")
	for _, expectedMessage := range []string{"262145 bytes", "control character", "not a regular file"} {
		result.requireExit(exitUsage, expectedMessage)
	}
	runner.run("import", filepath.Join(source, "a"), "/tree").requireExit(exitUsage, "not a directory")
	requirePrintable(t, result.stderr)
	require.Empty(t, runner.getOutput("ls"))
}

func TestExportFollowsNoSymbolicLink(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	files := map[string]string{"a": "1", "b": "2", "target/x": "3"}
	runner.getOutput("import", createLocalTree(t, files), "/tree")
	destination := createLocalTree(t, map[string]string{"b": "1", "target/x": "3"})
	require.NoError(t, os.Symlink("b", filepath.Join(destination, "a")))
	runner.requireProgress(2, 1, "export", "/tree", destination)
	require.Equal(t, files, readLocalTree(t, destination))

	runner.putFile("/tree/link/x", "4")
	require.NoError(t, os.Symlink("target", filepath.Join(destination, "link")))
	runner.run("export", "/tree", destination).requireExit(exitFailure, `"link" is a symbolic link`)
	require.Equal(t, "3", readMirroredFile(t, destination, "target/x"))
}

func TestExportSkipsAnEphemeralFileAtItsOwnPath(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/tree/a", "1")
	createEphemeralFile(t, cell, "/tree")
	backupFile := filepath.Join(t.TempDir(), "cell.backup")
	runner.getOutput("backup", "save", backupFile)
	require.Equal(t, map[string]string{"a": "1"}, runner.exportTree("/tree"))
	require.Equal(t, map[string]string{"a": "1"}, runner.exportTree("/tree", "--from-backup="+backupFile))
}

func TestExportStaysInsideItsDirectory(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	outsideFiles := map[string]string{"target": "original"}
	outside, destination := createLocalTree(t, outsideFiles), t.TempDir()
	require.NoError(t, os.Symlink(outside, filepath.Join(destination, "directory-link")))
	require.NoError(t, os.Symlink(filepath.Join(outside, "target"), filepath.Join(destination, "file-link")))
	require.NoError(t, os.Link(filepath.Join(outside, "target"), filepath.Join(destination, "hard-link")))
	for _, name := range []string{"directory-link/target", "file-link", "hard-link", strings.Repeat("n", 300)} {
		runner.putFile("/"+name, "exported")
	}
	runner.run("export", "/", destination).requireExit(exitFailure, "exported 2 of 4 files")
	require.Equal(t, outsideFiles, readLocalTree(t, outside))
	require.Equal(t, map[string]string{"file-link": "exported", "hard-link": "exported"}, readLocalTree(t, destination))
}

func TestExportReportsFileThatIsAlsoADirectory(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/a", "")
	runner.putFile("/a/b", "")
	runner.run("export", "/", t.TempDir()).requireExit(exitFailure, "exported 1 of 2 files")
}

func TestExportDoesNotWriteThroughAnExistingTemporaryFile(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	outsideFiles := map[string]string{"target": "original"}
	outside, destination := createLocalTree(t, outsideFiles), t.TempDir()
	temporaryName := fmt.Sprintf(".lockcell-export-%016x", xxhash.Sum64String("secret"))
	require.NoError(t, os.Link(filepath.Join(outside, "target"), filepath.Join(destination, temporaryName)))
	runner.putFile("/secret", "exported")
	runner.getOutput("export", "/", destination)
	require.Equal(t, outsideFiles, readLocalTree(t, outside))
	require.Equal(t, map[string]string{"secret": "exported"}, readLocalTree(t, destination))
}

func TestEphemeralFilesNeverBecomePermanent(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	ctx := celltest.NewContext(t)
	owner := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	session, err := owner.NewSession(ctx)
	require.NoError(t, err)
	_, err = owner.Put(ctx, "/group/member", []byte("worker"), client.Ephemeral(session))
	require.NoError(t, err)
	runner.putFile("/group/settings", "40")

	destination := t.TempDir()
	require.Equal(t, "exported 1 of 2 files (2 bytes), 0 unchanged, 1 skipped as ephemeral\n", runner.getOutput("export", "/group", destination))
	require.Equal(t, 1, parseOutput[filetree.Progress](t, runner.getOutput("export", "/group/member", destination, "--json")).EphemeralFiles)
	require.Equal(t, map[string]string{"settings": "40"}, readLocalTree(t, destination))

	source := createLocalTree(t, map[string]string{"member": "worker", "settings": "41"})
	runner.run("import", source, "/group").requireExit(exitFailure, "ephemeral file of session")
	require.Equal(t, "40", runner.getOutput("get", "/group/settings"))
}

func TestExportOfAFileOrAnAbsentPath(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.requireProgress(0, 0, "export", "/", t.TempDir())
	destination := filepath.Join(t.TempDir(), "new")
	runner.run("export", "/a/file", destination).requireExit(exitNotFound, `no file at or below "/a/file"`)
	require.NoDirExists(t, destination)
	runner.putFile("/a/file", "content")
	runner.requireProgress(1, 0, "export", "/a/file", destination)
	require.Equal(t, map[string]string{"file": "content"}, readLocalTree(t, destination))
	runner.putFile("/a", "")
	runner.run("export", "/a", t.TempDir()).requireExit(exitFailure, "exported 1 of 2 files")
}

func TestRecursiveRemoval(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for _, path := range []string{"/file", "/both", "/both/child", "/kept", "/kept/child"} {
		runner.putFile(path, "")
	}
	runner.requireProgress(1, 0, "rm", "-r", "/file")
	runner.requireProgress(2, 0, "rm", "--recursive", "/both")
	runner.requireProgress(0, 0, "rm", "--recursive", "/both")
	runner.requireProgress(1, 0, "rm", "--all-below", "/kept")
	runner.putFile("/directory/child", "")
	t.Setenv("LOCKCELL_RECURSIVE", "true")
	runner.run("rm", "/directory").requireExit(exitNotFound, "is a directory")
	require.Equal(t, "directory/child\nkept\n", runner.getOutput("ls"))
}

func TestStaleSequencerFailsAJobThatChangesNothing(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/tree/a", "same")
	stale := runner.withFlags("--lock=/l", "--sequencer=5")
	stale.run("import", createLocalTree(t, map[string]string{"a": "same"}), "/tree").requireExit(exitConditionFailed, "not a current grant")
	stale.run("rm", "-r", "/absent").requireExit(exitConditionFailed, "not a current grant")
}

func TestCommandWithoutTheExpectedEffectSaysSo(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	local := commandRunner{t: t}
	local.run("help", "lokc").requireExit(exitUsage, "unknown help topic")
	local.run("help", "locks", "shwo").requireExit(exitUsage, "unknown help topic")
	require.Contains(t, local.getOutput("help", "locks", "show"), "holders and waiters")
	runner.run("member", "transfer-primary", "").requireExit(exitUsage, "NAME is empty")
	runner.run("acl", "set", "/a", "worker", "read").requireExit(exitSuccess, "no effect until the cell uses TLS")
	revision := runner.putFile("/a/b", "").Revision
	runner.putFile("/a", "")
	runner.run("watch", "/a", "--count=1", fmt.Sprint("--after-revision=", revision)).requireExit(exitSuccess, "only with --recursive")
}
