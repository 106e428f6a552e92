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

func TestReleasedStateIsUpgradedWithoutAMutation(t *testing.T) {
	const stateVersionOffset = len("lockcell backup\n") + 4
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		replica := openDataDirectory(t, releaseDirectory)
		ctx, connected := celltest.NewContext(t), celltest.NewClient(t, client.Config{Endpoints: []string{replica.ClientAddress}})
		celltest.WaitUntil(t, func() error {
			var saved bytes.Buffer
			if err := connected.SaveBackup(ctx, &saved, nil); err != nil {
				return err
			}
			if actual := binary.BigEndian.Uint32(saved.Bytes()[stateVersionOffset:]); actual != state.FormatVersion {
				return fmt.Errorf("the backup has state version %d, expected %d", actual, state.FormatVersion)
			}
			return nil
		})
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
