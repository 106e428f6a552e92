package cli

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/filetree"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func (r commandRunner) exportTree(path string, flags ...string) map[string]string {
	r.t.Helper()
	directory := r.t.TempDir()
	r.getOutput(append([]string{"export", path, directory}, flags...)...)
	return readLocalTree(r.t, directory)
}

func (r commandRunner) listTree(path string) []apijson.DirectoryEntry {
	r.t.Helper()
	return parseOutput[apijson.Directory](r.t, r.getOutput("ls", "-r", path, "--json")).Entries
}

func generateFiles(fileCount int, content string) map[string]string {
	contentByName := make(map[string]string)
	for index := range fileCount {
		contentByName[fmt.Sprintf("%03d", index)] = content
	}
	return contentByName
}

func createEphemeralFile(t *testing.T, cell *celltest.Cell, path string) {
	t.Helper()
	ctx, owner := celltest.NewContext(t), celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	session, err := owner.NewSession(ctx)
	require.NoError(t, err)
	_, err = owner.Put(ctx, path, []byte("worker"), client.Ephemeral(session))
	require.NoError(t, err)
}

func TestTransactionCommand(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	document := fmt.Sprintf(`{"conditions": [{"type": "revision", "path": "/c/old", "revision": "%d"}], "operations": [
		{"type": "put", "path": "/c/a", "content": "1"}, {"type": "put", "path": "/c/b", "content_base64": "AP8="},
		{"type": "delete", "path": "/c/old"}]}`, runner.putFile("/c/old", "0").Revision)
	runner.runWithInput(document, "txn", "--lock=/l", "--sequencer=5").requireExit(exitConditionFailed, "not a current grant")
	for input, expectedMessage := range map[string]string{
		"":                  "operation",
		document[:50]:       "invalid JSON",
		document + document: "invalid JSON",
		"\xff\xfe{\x00":     "UTF-8",
		strings.Replace(document, "conditions", "condition", 1):                                "unknown field",
		strings.Repeat(" ", apijson.MaxTransactionBodyBytes+1):                                 "the limit is 2097152 bytes",
		`{"operations": [` + strings.Repeat(`{"type": "delete", "path": "/a"},`, 128) + `{}]}`: "more than 128",
	} {
		runner.runWithInput(input, "txn").requireExit(exitUsage, expectedMessage)
	}
	require.Equal(t, map[string]string{"old": "0"}, runner.exportTree("/c"))

	directory := createLocalTree(t, map[string]string{"t.json": "\ufeff" + strings.ReplaceAll(document, "\n", "\r\n")})
	output := runner.getOutput("txn", filepath.Join(directory, "t.json"), "--json", "--request-id=first")
	result := parseOutput[apijson.TransactionResult](t, output)
	require.Len(t, result.Files, 3)
	require.Equal(t, result.Revision, result.Files[0].ModifyRevision)
	require.Equal(t, result.Revision, result.Files[1].ModifyRevision)
	require.Equal(t, map[string]string{"a": "1", "b": "\x00\xff"}, runner.exportTree("/c"))
	require.Equal(t, output, runner.runWithInput(document, "txn", "-", "--json", "--request-id=first").requireExit(exitSuccess, ""))
	runner.runWithInput(document, "txn").requireExit(exitConditionFailed, "does not exist")
}

func TestAtomicImportWithPruneAndDryRun(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for _, path := range []string{"/c/changed", "/c/same", "/c/sub/removed", "/c-sibling"} {
		runner.putFile(path, "1")
	}
	createEphemeralFile(t, cell, "/c/member")
	files := map[string]string{"changed": "2", "same": "1", "sub/added": "2"}
	importer, original := runner.withFlags("import", createLocalTree(t, files), "/c", "--atomic", "--prune"), runner.listTree("/")

	require.Equal(t, "update /c/changed\ncreate /c/sub/added\ndelete /c/sub/removed\n"+
		"would import 2 of 3 files (2 bytes), 1 unchanged, 1 pruned, 1 skipped as ephemeral\n", importer.getOutput("--dry-run"))
	require.Len(t, parseOutput[dryRunResult](t, importer.getOutput("--dry-run", "--atomic=false", "--json")).Changes, 3)
	importer.run("--lock=/l", "--sequencer=5").requireExit(exitConditionFailed, "not a current grant")
	importer.run("--lock=/l", "--sequencer=5", "--dry-run").requireExit(exitConditionFailed, "not a current grant")
	require.Equal(t, original, runner.listTree("/"))

	progress := parseOutput[filetree.Progress](t, importer.getOutput("--json"))
	events := runner.getOutput("watch", "/c", "--recursive", "--count=3", fmt.Sprint("--after-revision=", progress.Revision-1))
	require.Equal(t, fmt.Sprintf("%d file_modified /c/changed\n%[1]d file_created /c/sub/added\n%[1]d file_deleted /c/sub/removed\n", progress.Revision),
		strings.ReplaceAll(events, " requested", ""))
	require.Equal(t, files, runner.exportTree("/c"))
	require.Equal(t, "worker", runner.getOutput("get", "/c/member"))
	require.Equal(t, "1", runner.getOutput("get", "/c-sibling"))
	importer.requireProgress(0, 3)
}

func TestAtomicImportLimits(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for expectedMessage, files := range map[string]map[string]string{
		"129 files, the limit is 128": generateFiles(129, "1"),
		"the limit is 1048576":        generateFiles(5, strings.Repeat("x", wire.MaxFileSizeBytes)),
	} {
		importer := runner.withFlags("import", createLocalTree(t, files), "/c", "--atomic")
		importer.run().requireExit(exitUsage, expectedMessage)
		importer.run("--dry-run").requireExit(exitUsage, expectedMessage)
	}
	require.Empty(t, runner.listTree("/"))
	runner.requireProgress(128, 0, "import", createLocalTree(t, generateFiles(128, "1")), "/c", "--atomic")
	runner.requireProgress(128, 128, "import", createLocalTree(t, generateFiles(256, "1")), "/c", "--atomic")
	runner.run("import", t.TempDir(), "/c", "--atomic", "--prune", "--allow-empty").requireExit(exitUsage, "256 files, the limit is 128")
}

func TestPruneInSeveralTransactions(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.getOutput("import", createLocalTree(t, generateFiles(300, "1")), "/c")
	source := createLocalTree(t, generateFiles(1, "1"))
	for _, path := range []string{"", "/", "/c/"} {
		runner.run("import", source, path, "--prune").requireExit(exitUsage, "refusing to prune")
	}
	runner.run("import", source, "/c", "--prune", "--lock=/l", "--sequencer=5").requireExit(exitConditionFailed, "not a current grant")
	t.Setenv("LOCKCELL_PRUNE", "true")
	runner.getOutput("import", source, "/c")
	require.Len(t, runner.listTree("/c"), 300)

	runner.start("lock", "/l", "--", celltest.GetBinary(t), "import", source, "/c", "--prune").wait().requireExit(exitSuccess, "")
	require.Equal(t, generateFiles(1, "1"), runner.exportTree("/c"))
}

func TestImportWithConcurrentWrite(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	ctx, connection := celltest.NewContext(t), celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	// Each import changes file 000 and prunes file 001.
	for index, test := range []struct {
		fileCount                                        int
		isAtomic                                         bool
		concurrentName, expectedMessage, expectedContent string
	}{
		{3, true, "000", "has modify revision", "concurrent"},
		{3, true, "001", "has modify revision", "old"},
		{3, true, "002", "has modify revision", "old"},
		{3, true, "extra", "another client wrote", "old"},
		{200, true, "199", "another client wrote", "old"},
		{3, false, "001", "has modify revision", "new"},
	} {
		path, files := fmt.Sprint("/", index), generateFiles(test.fileCount, "old")
		runner.getOutput("import", createLocalTree(t, files), path)
		files["000"] = "new"
		delete(files, "001")
		tree := &filetree.Tree{Path: path, Execute: func(request *wire.Request) (*wire.Response, error) {
			if request.GetTransaction() != nil {
				if _, err := connection.Put(ctx, path+"/"+test.concurrentName, []byte("concurrent")); err != nil {
					return nil, err
				}
			}
			return rawclient.Execute(ctx, connection, request)
		}}
		_, err := tree.Import(ctx, createLocalTree(t, files), filetree.ImportOptions{IsAtomic: test.isAtomic, Prunes: true})
		require.ErrorContains(t, err, test.expectedMessage, "%+v", test)
		actual := runner.exportTree(path)
		require.Equal(t, test.expectedContent, actual["000"], "%+v", test)
		require.Equal(t, "concurrent", actual[test.concurrentName], "%+v", test)
	}
}

// importBesideWrite prunes path to one file, and calls write before its first transaction. If lacksGuards is set, the
// cell rejects them.
func importBesideWrite(t *testing.T, cell *celltest.Cell, path string, write func()) error {
	t.Helper()
	ctx, connection := celltest.NewContext(t), celltest.ConnectClient(t, cell.Endpoints()...)
	writeOnce := sync.OnceFunc(write)
	tree := &filetree.Tree{Path: path, Execute: func(request *wire.Request) (*wire.Response, error) {
		if request.GetTransaction() != nil {
			writeOnce()
		}
		return rawclient.Execute(ctx, connection, request)
	}}
	_, err := tree.Import(ctx, createLocalTree(t, map[string]string{"a": "new"}), filetree.ImportOptions{IsAtomic: true, Prunes: true})
	return err
}

func TestAtomicImportIsRepeatedAfterAnIrrelevantWrite(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	require.NoError(t, importBesideWrite(t, cell, "/c", func() { createEphemeralFile(t, cell, "/c/member") }))
	require.Equal(t, "newworker", runner.getOutput("get-files", "/c/a", "/c/member"))
}

func TestGuardedImportShrinksAFileAboveTheStorageQuota(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	files := map[string]string{"small": "long", "large": strings.Repeat("x", 200000)}
	runner.getOutput("import", createLocalTree(t, files), "/c")
	runner.getOutput("quota", "set", "--max-stored-bytes", "100000")
	files["small"] = "s"
	runner.getOutput("import", createLocalTree(t, files), "/c", "--atomic", "--prune")
	require.Equal(t, "s", runner.getOutput("get", "/c/small"))
}

func TestAtomicImportWithAnEphemeralWriteBeforeEachAttempt(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	ctx, connection := celltest.NewContext(t), celltest.ConnectClient(t, cell.Endpoints()...)
	session, err := connection.NewSession(ctx)
	require.NoError(t, err)
	// File 199 is part of the import, and beyond its conditions.
	for name, expected := range map[string]error{"member": nil, "199": filetree.ErrConflict} {
		path, files := "/"+name, generateFiles(200, "old")
		runner.getOutput("import", createLocalTree(t, files), path)
		files["000"] = "new"
		tree := &filetree.Tree{Path: path, Execute: func(request *wire.Request) (*wire.Response, error) {
			if request.GetTransaction() != nil {
				if _, err := connection.Put(ctx, path+"/"+name, nil, client.Ephemeral(session)); err != nil {
					return nil, err
				}
			}
			return rawclient.Execute(ctx, connection, request)
		}}
		_, err := tree.Import(ctx, createLocalTree(t, files), filetree.ImportOptions{IsAtomic: true, Prunes: true})
		require.ErrorIs(t, err, expected, name)
	}
}

func TestImportKeepsAnEphemeralFileThatIsCreatedAfterItsListing(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	ctx, connection := celltest.NewContext(t), celltest.ConnectClient(t, cell.Endpoints()...)
	runner.putFile("/existing/leader", "permanent")
	for _, path := range []string{"/new", "/existing"} {
		tree := &filetree.Tree{Path: path, Execute: func(request *wire.Request) (*wire.Response, error) {
			if request.GetListDirectory() != nil {
				defer createEphemeralFile(t, cell, path+"/leader")
			}
			return rawclient.Execute(ctx, connection, request)
		}}
		_, err := tree.Import(ctx, createLocalTree(t, map[string]string{"leader": "imported"}), filetree.ImportOptions{})
		require.ErrorIs(t, err, client.ErrRevisionMismatch)
		require.Equal(t, "worker", runner.getOutput("get", path+"/leader"))
	}
}

func TestPartialDeletionDoesNotReportThatItHadNoEffect(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	i, connection := newTestInvocation(celltest.NewContext(t)), celltest.ConnectClient(t, cell.Endpoints()...)
	runner.putFile("/tree", "")
	runner.putFile("/tree/a", "")
	// Only the file below /tree can be deleted, so the second run has no effect.
	for _, expectedCode := range []int{exitFailure, exitUnavailable} {
		tree := &filetree.Tree{Path: "/tree", Execute: func(request *wire.Request) (*wire.Response, error) {
			if transaction := request.GetTransaction(); transaction != nil && transaction.Operations[0].Path == "/tree" {
				return nil, convertFailure(wire.NewError(wire.Code_UNAVAILABLE, "no primary"))
			}
			return rawclient.Execute(i.ctx, connection, request)
		}}
		err := waitForTreeJob(i, "deleted", tree, func() error { return tree.Delete(i.ctx) })
		require.Equal(t, expectedCode, reportError(i.ctx, i.command, err))
	}
}

func TestWatchCountEndsWithAWholeRevision(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	watch := runner.withFlags("watch", "/c", "--recursive", fmt.Sprint("--after-revision=", runner.putFile("/other", "").Revision))
	runner.getOutput("import", createLocalTree(t, generateFiles(3, "1")), "/c", "--atomic")
	runner.putFile("/c/a", "")
	runner.putFile("/c/b", "")
	for count, expectedLineCount := range map[int]int{1: 3, 3: 3, 4: 4} {
		require.Equal(t, expectedLineCount, strings.Count(watch.getOutput(fmt.Sprint("--count=", count)), "\n"), "--count=%d", count)
	}
}

func TestExportFromBackup(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	files := map[string]string{"a": "1", "empty": "", "sub/large": strings.Repeat("\xff", wire.MaxFileSizeBytes)}
	runner.getOutput("import", createLocalTree(t, files), "/c")
	runner.putFile("/c-sibling", "outside")
	createEphemeralFile(t, cell, "/c/member")
	backupFile := filepath.Join(t.TempDir(), "cell.backup")
	runner.getOutput("backup", "save", backupFile)
	runner.getOutput("rm", "-r", "/c")

	flag := "--from-backup=" + backupFile
	require.Equal(t, files, runner.exportTree("/c", flag))
	require.Equal(t, map[string]string{"a": "1"}, runner.exportTree("/c/a", flag))
	require.Len(t, runner.exportTree("/", flag), len(files)+1)
	require.Contains(t, runner.getOutput("export", "/c/", createLocalTree(t, files), flag), "3 unchanged, 1 skipped as ephemeral, at revision")

	destination := filepath.Join(t.TempDir(), "new")
	runner.run("export", "/absent", destination, flag).requireExit(exitNotFound, "no file at or below")
	runner.run("export", "/c", destination, "--from-backup=").requireExit(exitUsage, "from-backup")
	content, err := os.ReadFile(backupFile)
	require.NoError(t, err)
	content[len(content)-1]++
	require.NoError(t, os.WriteFile(backupFile, content, 0o600))
	runner.run("export", "/c", destination, flag).requireExit(exitFailure, "checksum mismatch")
	require.NoDirExists(t, destination)
}

func TestExportFromBackupOfEachRelease(t *testing.T) {
	backupFiles, err := filepath.Glob("../../test/compatibility/testdata/*/cell.backup")
	require.NoError(t, err)
	require.NotEmpty(t, backupFiles)
	for _, backupFile := range backupFiles {
		files := commandRunner{t: t}.exportTree("/flushed", "--from-backup="+backupFile)
		require.NotEmpty(t, files["größe/large"], backupFile)
		require.NotContains(t, files, "ephemeral", backupFile)
	}
}

func TestPublishingTranscripts(t *testing.T) {
	doctest.RunTranscripts(t, "../../docs/guides/publishing.md", celltest.Start(t, celltest.Options{ReplicaCount: 1}))
}

func TestAtomicImportOfMoreFilesThanAGuardCanList(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test creates over 16,384 files")
	}
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	ctx, connection := celltest.NewContext(t), celltest.ConnectClient(t, cell.Endpoints()...)
	session, err := connection.NewSession(ctx)
	require.NoError(t, err)
	files := generateFiles(wire.MaxGuardPathHashes+wire.MaxTransactionConditions, "old")
	files["last"] = "old"
	directory := createLocalTree(t, files)
	runner.getOutput("import", directory, "/c")
	importBesideWrites := func(content string, selectName func() string) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "changed"), []byte(content), 0o600))
		tree := &filetree.Tree{Path: "/c", Execute: func(request *wire.Request) (*wire.Response, error) {
			if request.GetTransaction() != nil {
				if _, err := connection.Put(ctx, "/c/"+selectName(), nil, client.Ephemeral(session)); err != nil {
					return nil, err
				}
			}
			return rawclient.Execute(ctx, connection, request)
		}}
		_, err := tree.Import(ctx, directory, filetree.ImportOptions{IsAtomic: true, Prunes: true})
		return err
	}
	require.NoError(t, importBesideWrites("first", func() string { return "member" }))

	// The guard lists no new file, as it cannot list all of over wire.MaxGuardPathHashes other files.
	if err = importBesideWrites("second", rand.Text); err != nil {
		require.ErrorContains(t, err, "other writes came before each")
	}
	knownissue.ExpectFailure(t, "commands-4", err == nil)

	require.ErrorIs(t, importBesideWrites("third", func() string { return "last" }), filetree.ErrConflict)
}
