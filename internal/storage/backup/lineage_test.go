package backup_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// getDiscovery returns the response of the first replica once that is ready.
func getDiscovery(t *testing.T, cell *celltest.Cell) (discovery apijson.Discovery) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		response, err := requestDiscovery(t, cell, http.Header{})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if err = json.NewDecoder(response.Body).Decode(&discovery); err == nil && !discovery.Ready {
			err = fmt.Errorf("replica %q is not ready", discovery.Name)
		}
		return err
	})
	return discovery
}

func requestDiscovery(t *testing.T, cell *celltest.Cell, header http.Header) (*http.Response, error) {
	t.Helper()
	request, err := http.NewRequestWithContext(celltest.NewContext(t), http.MethodGet, "http://"+cell.Replicas[0].HTTPAddress+"/v1/discovery", nil)
	require.NoError(t, err)
	request.Header, request.Close = header, true
	return http.DefaultClient.Do(request)
}

func TestRestoredCellReportsItsAncestors(t *testing.T) {
	t.Parallel()
	cell, directory := celltest.Start(t, celltest.Options{ReplicaCount: 1}), t.TempDir()
	savedPath, extractedPath := filepath.Join(directory, "saved"), filepath.Join(directory, "extracted")
	first := getDiscovery(t, cell)
	require.Len(t, first.AliasIDs, 1)
	require.Empty(t, first.AncestorIDs)

	saveBackup(t, cell, savedPath)
	restoreCell(t, cell, savedPath)
	second := getDiscovery(t, cell)
	require.ElementsMatch(t, []string{first.CellID, first.AliasIDs[0]}, second.AncestorIDs)
	response, err := requestDiscovery(t, cell, http.Header{"Lockcell-Cell-Id": {first.CellID}})
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Equal(t, second.CellID, response.Header.Get("Lockcell-Cell-Id"))

	require.NoError(t, cell.Replicas[0].Kill())
	_, err = runBackupCommand(t, "extract", extractedPath, "--data-dir", cell.Replicas[0].DataDirectory)
	require.NoError(t, err)
	restoreCell(t, cell, extractedPath)
	require.ElementsMatch(t, []string{first.CellID, first.AliasIDs[0], second.CellID, second.AliasIDs[0]}, getDiscovery(t, cell).AncestorIDs)

	restoreCell(t, cell, fixtureBackupPath)
	require.NotEmpty(t, getDiscovery(t, cell).AncestorIDs, "a file of version 1 records the IDs of its voters")
}
