package cli

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestAnotherProcessCannotReleaseTheLockOfACommand(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--", "sh", "-c", "echo started; exec sleep 120")
	require.Equal(t, "started", job.readLine())
	expected := runner.getLock("/l").Holders
	for _, target := range []string{
		fmt.Sprintf("/v1/locks/l?session_id=%d&sequencer=%d", expected[0].SessionID, expected[0].Sequencer),
		fmt.Sprintf("/v1/sessions/%d", expected[0].SessionID),
	} {
		request, err := http.NewRequestWithContext(celltest.NewContext(t), http.MethodDelete, cell.URL(cell.Replicas[0])+target, http.NoBody)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, target)
	}
	require.Equal(t, expected, runner.getLock("/l").Holders)
}
