package disk_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestRemoveCommandWorksOnExhaustedDisksWithoutAnyAllowance(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const fileCount = 1000
	cell := startSmallCell(t, createMemoryDisk)
	for number := range fileCount {
		celltest.PutFile(t, cell.user, fmt.Sprint("/small/", number), "")
	}
	celltest.PutFile(t, cell.user, "/tree/file", "")
	for _, replica := range cell.Replicas {
		cell.occupySpace(replica, uint64(getDiskBytes()/32)-1) // Just below the threshold of exhaustion.
	}
	cell.waitForCondition(cell.Replicas[0], "other requests that need space")
	for number, statusCode := 0, 0; statusCode != http.StatusTooManyRequests; number++ {
		require.Less(t, number, fileCount-1)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete,
			fmt.Sprint("http://", cell.Replicas[0].HTTPAddress, "/v1/files/small/", number), http.NoBody)
		require.NoError(t, err)
		request.Header.Set("Idempotency-Key", fmt.Sprintf("%0250d", number))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		statusCode = response.StatusCode
	}
	var err error
	for err == nil {
		_, err = cell.user.NewSession(celltest.NewContext(t))
	}
	require.ErrorContains(t, err, refusalText)

	output, err := exec.CommandContext(t.Context(), celltest.GetBinary(t), "rm", fmt.Sprint("/small/", fileCount-1),
		"--endpoints", strings.Join(cell.Endpoints(), ","), "--timeout", celltest.Timeout.String()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	cell.removeDirectory("/tree")
	_, err = cell.user.Get(celltest.NewContext(t), "/tree/file")
	require.ErrorIs(t, err, client.ErrNotFound)
}
