package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/mirrordirectory"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
)

func readMirroredFile(t *testing.T, directory, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return string(content)
}

func TestGetFilesPrintsAllOrNothing(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/a", "1\n")
	revision := r.putFile("/b", "\xff").Revision
	require.Equal(t, "\xff1\n", r.getOutput("get-files", "/b", "/a"))
	require.Empty(t, r.run("get-files", "/a", "/c").requireExit(exitNotFound, `"/c"`))
	list := parseOutput[apijson.FileList](t, r.getOutput("get-files", "/a", "/c", "--json"))
	require.Equal(t, revision, list.Revision)
	require.Equal(t, "1\n", string(list.Files[0].ContentBase64))
	require.Nil(t, list.Files[1].FileInfo)
}

func TestMirrorLinkShowsOneRevisionDuringFailovers(t *testing.T) {
	cell, r := startTestCell(t, celltest.Options{InjectsFaults: true})
	writer, directory := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()}), t.TempDir()
	r.putFile("/tree/x/y/constant", "c")
	process := r.start("mirror", "/tree", directory, "--retention=1h")
	require.Contains(t, process.readLine(), "1 files")
	constant, err := os.Stat(filepath.Join(directory, "current/x/y/constant"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o400), constant.Mode())
	r.run("mirror", "/tree", directory).requireExit(exitFailure, "another mirror")

	const lastNumber = 60
	for number := range lastNumber + 1 {
		if number%25 == 24 {
			cell.RestartPrimary()
		}
		content := fmt.Append(nil, number)
		transaction := new(client.Transaction).Put("/tree/number", content).Put(fmt.Sprintf("/tree/%d/copy", number), content)
		if number > 0 {
			transaction.Delete(fmt.Sprintf("/tree/%d/copy", number-1))
		}
		_, err := writer.Commit(celltest.NewContext(t), transaction)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "current/number"))
		return string(content) == fmt.Sprint(lastNumber)
	}, celltest.Timeout, 10*time.Millisecond)

	// The name of a version starts with its revision. The mirror may still create and rename the link "temporary".
	numberFiles, err := filepath.Glob(filepath.Join(directory, ".lockcell-versions/[0-9]*/number"))
	require.NoError(t, err)
	require.NotEmpty(t, numberFiles)
	for _, numberFile := range numberFiles {
		version := filepath.Dir(numberFile)
		number := readMirroredFile(t, version, "number")
		require.Equal(t, number, readMirroredFile(t, version, number+"/copy"))
		entries, _ := os.ReadDir(version)
		require.Len(t, entries, 3)
		linked, _ := os.Stat(filepath.Join(version, "x/y/constant"))
		require.True(t, os.SameFile(constant, linked))
	}
}

func TestMirrorResumesAndSkipsStatesThatNoFileSystemHolds(t *testing.T) {
	t.Parallel()
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	directory := t.TempDir()
	revision := r.putFile("/a", "1").Revision
	printed := r.getOutput("mirror", "/a", directory, "--once", "--json")
	require.JSONEq(t, printed, readMirroredFile(t, directory, "status.json"))
	first := parseOutput[mirrordirectory.Status](t, printed)
	require.Equal(t, revision, first.Revision)

	r.putFile("/a/b", "2")
	r.run("mirror", "/a", directory, "--once").requireExit(exitFailure, `"/a/b" is below the file "/a"`)
	r.putFile("/long/"+strings.Repeat("x", 256), "")
	r.run("mirror", "/long", directory, "--once").requireExit(exitFailure, "over 255 bytes")
	process := r.start("mirror", "/a", directory, "--retention=0s", "--json")
	require.Equal(t, "1", readMirroredFile(t, directory, "current/a"))
	r.getOutput("rm", "/a")
	second := parseOutput[mirrordirectory.Status](t, process.readLine()+"\n")
	require.Equal(t, "2", readMirroredFile(t, directory, "current/b"))

	// A change elsewhere advances the confirmed revision of the same version.
	revision = r.putFile("/other", "").Revision
	celltest.WaitUntil(t, func() error {
		status := parseOutput[mirrordirectory.Status](t, readMirroredFile(t, directory, "status.json"))
		if require.Equal(t, second.Directory, status.Directory); status.Revision != revision {
			return fmt.Errorf("the revision is %d, expected %d", status.Revision, revision)
		}
		return nil
	})
	require.NoDirExists(t, filepath.Join(directory, first.Directory))

	foreignDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreignDirectory, "current"), nil, 0o600))
	r.run("mirror", "/a", foreignDirectory).requireExit(exitFailure, "no mirror created")
}

func TestDocumentedMirrorCommands(t *testing.T) {
	celltest.FindProgram(t, "curl")
	celltest.FindProgram(t, "jq")
	doctest.RunTranscripts(t, "../../docs/guides/mirrors.md", celltest.Start(t, celltest.Options{}))
}
