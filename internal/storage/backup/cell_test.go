package backup_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	fixtureBackupPath    = "testdata/version1.backup"
	fixtureDirectoryPath = "testdata/version1-data-directory.zip"
)

var fixtureFiles = map[string]string{"/empty": "", "/shards/map": "small", "/large": strings.Repeat("0123456789", 500)}

// runBackupCommand runs "lockcell backup" and returns its summary, or its error output.
func runBackupCommand(t *testing.T, arguments ...string) (summary backup.Summary, err error) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	arguments = append(append([]string{"backup"}, arguments...), "--json")
	if exitCode := cli.Run(celltest.NewContext(t), arguments, strings.NewReader("other data"), &stdout, &stderr); exitCode != 0 {
		return summary, fmt.Errorf("exit code %d: %s", exitCode, &stderr)
	}
	return summary, json.Unmarshal(stdout.Bytes(), &summary)
}

func saveBackup(t *testing.T, cell *celltest.Cell, path string) {
	t.Helper()
	saved, err := runBackupCommand(t, "save", path, "--endpoints", strings.Join(cell.Endpoints(), ","))
	require.NoError(t, err)
	verified, err := runBackupCommand(t, "verify", path)
	require.NoError(t, err)
	require.Equal(t, saved, verified)
}

// replaceData kills all replicas, and starts them on the data directories that create leaves.
func replaceData(t *testing.T, cell *celltest.Cell, create func(dataDirectory string) error) {
	t.Helper()
	for _, replica := range cell.Replicas {
		require.NoError(t, replica.Kill())
	}
	for _, replica := range cell.Replicas {
		require.NoError(t, errors.Join(os.RemoveAll(replica.DataDirectory), create(replica.DataDirectory), replica.Start()))
		require.NoError(t, replica.WaitUntilListening(celltest.NewContext(t)))
	}
}

func restoreCell(t *testing.T, cell *celltest.Cell, path string, flags ...string) {
	t.Helper()
	replaceData(t, cell, func(dataDirectory string) error {
		_, err := runBackupCommand(t, append([]string{"restore", path, "--data-dir", dataDirectory}, flags...)...)
		return err
	})
	require.NoError(t, cell.Initialize(celltest.NewContext(t)))
}

func connectClient(t *testing.T, cell *celltest.Cell) *client.Client {
	t.Helper()
	return celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
}

func acquireLock(t *testing.T, connected *client.Client, path string) *client.Lock {
	t.Helper()
	session, err := connected.NewSession(celltest.NewContext(t))
	require.NoError(t, err)
	lock, err := session.Acquire(celltest.NewContext(t), path)
	require.NoError(t, err)
	return lock
}

func TestRestoredCellReissuesNoSequencerAndRejectsEarlierState(t *testing.T) {
	t.Parallel()
	cell, path := celltest.Start(t, celltest.Options{InjectsFaults: true}), filepath.Join(t.TempDir(), "cell.backup")
	earlier := connectClient(t, cell)
	savedLock := acquireLock(t, earlier, "/shard")
	savedFile, err := earlier.Put(celltest.NewContext(t), "/file", []byte("saved"))
	require.NoError(t, err)
	_, err = earlier.Put(celltest.NewContext(t), "/ephemeral", nil, client.Ephemeral(savedLock.Session()))
	require.NoError(t, err)
	saveBackup(t, cell, path)

	laterSequencers, laterRevisions := make([]client.Sequencer, 1000), make([]client.Revision, 1000)
	var writers sync.WaitGroup
	for i := range laterSequencers {
		writers.Go(func() {
			if lock, err := savedLock.Session().Acquire(celltest.NewContext(t), fmt.Sprint("/later/", i)); assert.NoError(t, err) {
				file, err := earlier.Put(celltest.NewContext(t), "/file", []byte("later"), client.FencedBy(lock))
				assert.NoError(t, err)
				laterSequencers[i], laterRevisions[i] = lock.Sequencer(), file.ModifyRevision
			}
		})
	}
	writers.Wait()
	restoreCell(t, cell, path, "--grant-delay=0") // The leases that the backup knows still delay the grants.

	ctx, current := celltest.NewContext(t), connectClient(t, cell)
	file, err := current.Get(ctx, "/file")
	require.NoError(t, err)
	require.Equal(t, "saved", string(file.Content))
	_, err = current.Put(ctx, "/file", nil, client.FencedBy(savedLock))
	require.ErrorIs(t, err, client.ErrStaleSequencer)
	for _, cursor := range []client.Revision{savedFile.ModifyRevision, slices.Max(laterRevisions)} {
		watcher, err := current.Watch(ctx, "/file", client.WatchOptions{AfterRevision: cursor})
		if err == nil {
			_, err = watcher.Next(ctx)
		}
		require.ErrorIs(t, err, client.ErrHistoryCompacted)
	}
	written, err := current.Put(ctx, "/file", nil)
	require.NoError(t, err)
	require.Greater(t, written.ModifyRevision, slices.Max(laterRevisions))

	require.Greater(t, acquireLock(t, current, "/shard").Sequencer(), slices.Max(laterSequencers))
	require.False(t, savedLock.IsValid())
	require.Error(t, savedLock.Session().Err())
	_, err = current.Get(ctx, "/ephemeral")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestRestoredCellOutlastsALeaseThatBeganAfterTheBackup(t *testing.T) {
	t.Parallel()
	cell, path := celltest.Start(t, celltest.Options{ReplicaCount: 1}), filepath.Join(t.TempDir(), "cell.backup")
	saveBackup(t, cell, path)
	earlier := connectClient(t, cell)
	session, err := earlier.NewSession(celltest.NewContext(t), client.WithLease(time.Minute))
	require.NoError(t, err)
	lock, err := session.Acquire(celltest.NewContext(t), "/shard")
	require.NoError(t, err)
	validUntil := time.Now().Add(lock.ValidFor())
	restoreCell(t, cell, path)

	restored, err := connectClient(t, cell).GetLock(celltest.NewContext(t), "/shard")
	require.NoError(t, err)
	require.Greater(t, restored.DelayRemaining, time.Until(validUntil))
}

func TestBackupUnderLoadHoldsPrefixOfWrites(t *testing.T) {
	t.Parallel()
	cell, path := celltest.Start(t, celltest.Options{InjectsFaults: true}), filepath.Join(t.TempDir(), "cell.backup")
	writer := connectClient(t, cell)
	var acknowledgedCount atomic.Int64
	var writers sync.WaitGroup
	writers.Go(func() {
		for ; ; acknowledgedCount.Add(1) {
			if _, err := writer.Put(t.Context(), fmt.Sprintf("/files/%06d", acknowledgedCount.Load()), make([]byte, 30000)); err != nil {
				return
			}
		}
	})
	require.Eventually(t, func() bool { return acknowledgedCount.Load() >= 100 }, celltest.Timeout, time.Millisecond)
	expectedCount := acknowledgedCount.Load()
	saveBackup(t, cell, path)
	writer.Abort()
	writers.Wait()

	restoreCell(t, cell, path)
	var actualCount int64
	for entry, err := range connectClient(t, cell).Walk(celltest.NewContext(t), "/files") {
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%06d", actualCount), entry.Name)
		actualCount++
	}
	require.GreaterOrEqual(t, actualCount, expectedCount)
}

func TestInitRefusesReplicaWithoutTheBackup(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{SkipInitialization: true, InjectsFaults: true})
	replaceData(t, cell, func(dataDirectory string) (err error) {
		if dataDirectory != cell.Replicas[2].DataDirectory {
			_, err = runBackupCommand(t, "restore", fixtureBackupPath, "--data-dir", dataDirectory)
		}
		return err
	})
	request := &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}}
	response, err := cell.Replicas[0].Call(celltest.NewContext(t), request)
	require.NoError(t, err)
	require.Contains(t, response.GetError().GetMessage(), cell.Replicas[2].Name)
}

func TestCommandsRejectInvalidInput(t *testing.T) {
	directory := t.TempDir()
	for expected, arguments := range map[string][]string{
		"--data-dir is required": {"restore", fixtureBackupPath},
		"is not empty":           {"restore", "-", "--data-dir", filepath.Dir(directory)},
		"does not start with":    {"restore", "-", "--data-dir", directory},
		"no such file":           {"verify", filepath.Join(directory, "missing")},
		"not a regular file":     {"save", directory},
	} {
		_, err := runBackupCommand(t, arguments...)
		require.ErrorContains(t, err, expected)
	}
}

// TestStoredFixturesOpen guards compatibility: every later version must serve these files.
func TestStoredFixturesOpen(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, SkipInitialization: true})
	requireFixtureFiles := func() {
		connected := connectClient(t, cell)
		for path, expected := range fixtureFiles {
			file, err := connected.Get(celltest.NewContext(t), path)
			require.NoError(t, err)
			require.Equal(t, expected, string(file.Content))
		}
	}
	restoreCell(t, cell, fixtureBackupPath)
	requireFixtureFiles()

	archive, err := zip.OpenReader(fixtureDirectoryPath)
	require.NoError(t, err)
	defer archive.Close()
	replaceData(t, cell, func(dataDirectory string) error { return os.CopyFS(dataDirectory, archive) })
	requireFixtureFiles()
}
