package compatibility

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// checkStateFormat returns an error unless a backup file of the cell has the expected state version.
func checkStateFormat(t *testing.T, connected *client.Client, expected uint32) error {
	t.Helper()
	const stateVersionOffset = len("lockcell backup\n") + 4
	var saved bytes.Buffer
	if err := connected.SaveBackup(celltest.NewContext(t), &saved, nil); err != nil {
		return err
	}
	if actual := binary.BigEndian.Uint32(saved.Bytes()[stateVersionOffset:]); actual != expected {
		return fmt.Errorf("the backup file has state version %d, expected %d", actual, expected)
	}
	return nil
}

func TestReleasedStateIsUpgradedWithoutAMutation(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		connected := celltest.ConnectClient(t, openDataDirectory(t, releaseDirectory).ClientAddress)
		celltest.WaitUntil(t, func() error { return checkStateFormat(t, connected, state.FormatVersion) })
	})
}

// The replica is killed before it flushes its state, so only its log has entries of the new format.
func TestEarlierReleasesRefuseADirectoryWithNewLogEntries(t *testing.T) {
	const versionOfEarlierReleases = 2
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		replica := openDataDirectory(t, releaseDirectory)
		writer := contentWriter{t: t, replica: replica}
		writer.applyMutation(`transaction {operations {kind: PUT path: "/new"}}`)
		require.NoError(t, replica.Kill())

		content, err := os.ReadFile(filepath.Join(replica.DataDirectory, "replica-data", "metadata"))
		require.NoError(t, err)
		var metadata struct {
			Version int `json:"version"`
		}
		require.NoError(t, json.NewDecoder(bytes.NewReader(content)).Decode(&metadata))
		require.Greater(t, metadata.Version, versionOfEarlierReleases)
		require.GreaterOrEqual(t, metadata.Version, state.FormatVersion)
	})
}
