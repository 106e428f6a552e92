package recovery_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func saveBackupFile(t *testing.T, cell *celltest.Cell) (backupPath string) {
	t.Helper()
	backupPath = filepath.Join(t.TempDir(), "cell.backup")
	celltest.RequireCommand(t, cell, "backup", "save", backupPath)
	return backupPath
}

// restoreReplicas replaces the data of every replica of cell, and leaves them running and uninitialized.
func restoreReplicas(t *testing.T, cell *celltest.Cell, backupPath string, flags ...string) {
	t.Helper()
	celltest.KillReplicas(t, cell.Replicas...)
	for _, member := range cell.Replicas {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
		arguments := []string{"backup", "restore", backupPath, "--data-dir", member.DataDirectory}
		celltest.RequireCommand(t, cell, slices.Concat(arguments, flags)...)
	}
	celltest.StartReplicas(t, cell.Replicas...)
}

// runForGeneration runs a command with --json, and returns the generation that it prints.
func runForGeneration(t *testing.T, cell *celltest.Cell, arguments ...string) uint64 {
	t.Helper()
	var output struct {
		Generation *uint64 `json:"generation"`
	}
	text, err := celltest.RunCommand(t, cell, append(arguments, "--json")...)
	if arguments[0] != "status" { // It exits with 1 during the grant delay.
		require.NoError(t, err)
	}
	require.NoError(t, json.Unmarshal([]byte(text), &output))
	require.NotNil(t, output.Generation, text)
	return *output.Generation
}

func createSession(t *testing.T, cell *celltest.Cell) client.SessionID {
	t.Helper()
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	defer user.Abort()
	session, err := user.NewSession(celltest.NewContext(t))
	require.NoError(t, err)
	return session.ID()
}

// counters holds one new value of each counter of a cell.
type counters struct {
	sequencer client.Sequencer
	sessionID client.SessionID
	revision  client.Revision
}

func issueCounters(t *testing.T, cell *celltest.Cell) counters {
	t.Helper()
	user := celltest.ConnectClient(t, cell.Endpoints()...)
	defer user.Abort()
	lock := celltest.AcquireLock(t, user, "/lock")
	file, err := user.Put(celltest.NewContext(t), "/file", nil)
	require.NoError(t, err)
	require.NoError(t, lock.Release(celltest.NewContext(t)))
	return counters{lock.Sequencer(), lock.Session().ID(), file.ModifyRevision}
}

func TestRestoredCellOutranksTheReturningOldCell(t *testing.T) {
	t.Parallel()
	for name, floor := range map[string]uint64{"default floor": 0, "high floor": nanosecondFloor} {
		t.Run(name, func(t *testing.T) {
			oldCell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 3, Floor: floor})
			var writers []*client.Client
			ctx := celltest.NewContext(t)
			for range 4 {
				writer := celltest.ConnectClient(t, oldCell.Endpoints()...)
				writers = append(writers, writer)
				go func() {
					for err := error(nil); err == nil; {
						_, err = writer.Put(ctx, "/load", nil)
					}
				}()
			}
			backupPath := saveBackupFile(t, oldCell)
			issueCounters(t, oldCell)
			celltest.KillReplicas(t, oldCell.Replicas...)
			for _, writer := range writers {
				writer.Abort()
			}

			newCell := celltest.Start(t, celltest.Options{ReplicaCount: 1, SkipInitialization: true})
			restoreReplicas(t, newCell, backupPath, "--grant-delay=0s")
			celltest.RequireCommand(t, newCell, "init")
			restored := issueCounters(t, newCell)
			assertLowerCounters := func(description string) {
				actual := issueCounters(t, oldCell)
				assert.Less(t, actual.sequencer, restored.sequencer, description)
				assert.Less(t, actual.sessionID, restored.sessionID, description)
				assert.Less(t, actual.revision, restored.revision, description)
			}
			celltest.StartReplicas(t, oldCell.Replicas...)
			assertLowerCounters("with continuity records")
			rebootReplicas(t, oldCell)
			assertLowerCounters("without continuity records")

			rebootReplicas(t, newCell)
			require.Greater(t, issueCounters(t, newCell).sequencer, restored.sequencer)
		})
	}
}

func TestRestoreExceedsEveryGenerationThatItSees(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 3})
	firstPath := saveBackupFile(t, cell)
	require.Zero(t, runForGeneration(t, cell, "status"))
	previousID := createSession(t, cell)
	requireGeneration := func(expected uint64, description string) {
		require.Equal(t, expected, runForGeneration(t, cell, "init"), description)
		cell.WaitUntilHealthy()
		require.Equal(t, expected, runForGeneration(t, cell, "status"), description)
		sessionID := createSession(t, cell)
		require.Greater(t, sessionID, previousID, description)
		previousID = sessionID
	}
	rebootMachines := func(replicas ...*localcell.Replica) {
		celltest.KillReplicas(t, cell.Replicas...)
		removeRecords(t, replicas...)
	}

	restoreReplicas(t, cell, firstPath)
	requireGeneration(1, "the first restore")
	secondPath := saveBackupFile(t, cell)
	require.EqualValues(t, 1, runForGeneration(t, cell, "backup", "verify", secondPath))
	require.EqualValues(t, 2, runForGeneration(t, cell, "backup", "restore", secondPath, "--data-dir", t.TempDir()))

	rebootMachines(cell.Replicas...)
	restoreReplicas(t, cell, secondPath)
	requireGeneration(2, "the backup file")

	rebootMachines(cell.Replicas[:2]...)
	restoreReplicas(t, cell, firstPath)
	requireGeneration(3, "one continuity record")

	rebootMachines(cell.Replicas...)
	restoreReplicas(t, cell, firstPath, "--after-generation=3")
	requireGeneration(4, "--after-generation")
	require.Contains(t, cell.FetchPage(cell.Replicas[1], "/metrics"), "\nlockcell_generation 4\n")
	require.Contains(t, cell.FetchPage(cell.Replicas[1], "/v1/status"), `"generation":4`)

	celltest.KillReplicas(t, cell.Replicas...)
	for _, member := range cell.Replicas {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
	}
	celltest.StartReplicas(t, cell.Replicas...)
	requireGeneration(4, "emptied data directories")
}

func TestRestoreExceedsTheGenerationOfAReachableMember(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 1})
	voter, backupPath := cell.Replicas[0], saveBackupFile(t, cell)
	restoreReplicas(t, cell, backupPath, "--after-generation=6")
	celltest.RequireCommand(t, cell, "init")
	survivor, err := cell.AddReplica(celltest.NewContext(t))
	require.NoError(t, err)
	celltest.RequireCommand(t, cell, "member", "add", survivor.Name, survivor.PeerAddress)
	cell.WaitUntilHealthy()

	celltest.KillReplicas(t, voter)
	removeRecords(t, voter)
	celltest.WaitUntil(t, func() error {
		if _, err := cell.TryFetchPage(survivor, "/readyz"); err == nil {
			return errors.New("the survivor is ready")
		}
		return nil
	})
	allReplicas := cell.Replicas
	defer func() { cell.Replicas = allReplicas }()
	cell.Replicas = allReplicas[:1]
	restoreReplicas(t, cell, backupPath)
	celltest.RequireUnavailable(t, voter) // Meanwhile the survivor connects.
	require.EqualValues(t, 8, runForGeneration(t, cell, "init"))
}

func TestGenerationLimitIsReportedUntilAFloorLiftsIt(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 1})
	backupPath, dataDirectory := saveBackupFile(t, cell), filepath.Join(t.TempDir(), "data")
	for flag, expected := range map[string]string{"250": "below 2^53", "18446744073709551615": "expected 0 to 131072"} {
		_, err := celltest.RunCommand(t, cell,
			"backup", "restore", backupPath, "--data-dir", dataDirectory, "--after-generation", flag)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, dataDirectory)
	}

	lastGeneration := (1<<53-uint64(time.Now().UnixMicro()))/generation.Step - 1
	restoreReplicas(t, cell, backupPath, fmt.Sprint("--after-generation=", lastGeneration-1))
	require.Equal(t, lastGeneration, runForGeneration(t, cell, "init"))
	require.Less(t, createSession(t, cell), client.SessionID(1<<53))

	restoreReplicas(t, cell, saveBackupFile(t, cell))
	_, err := celltest.RunCommand(t, cell, "init")
	require.ErrorContains(t, err, "below 2^53")
	floor := regexp.MustCompile(`--floor (\d+)`).FindStringSubmatch(err.Error())[1]
	require.Equal(t, lastGeneration+1, runForGeneration(t, cell, "init", "--floor", floor))
}

func TestRestoredCopyCapturesNoClient(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 1})
	running := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, running, "/file", "saved")
	backupPath := saveBackupFile(t, cell)

	restoreReplicas(t, cell, backupPath, "--copy")
	require.Zero(t, runForGeneration(t, cell, "init"))
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := running.Put(ctx, "/file", []byte("captured"))
	require.ErrorIs(t, err, client.ErrNotExecuted)
	celltest.RequireContent(t, celltest.ConnectClient(t, cell.Endpoints()...), "/file", "saved")
	require.NotContains(t, cell.FetchPage(cell.Replicas[0], "/v1/discovery"), "ancestor_ids")

	restoreReplicas(t, cell, backupPath)
	celltest.RequireCommand(t, cell, "init")
	celltest.WaitUntil(t, func() error {
		_, err := running.Get(celltest.NewContext(t), "/file")
		return err
	})
}
