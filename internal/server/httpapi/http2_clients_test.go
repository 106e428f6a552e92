package httpapi

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// The clients have no certificate, so the response to the upload precedes the end of its body.
func TestCurlAndJavaGetHTTP2AndAnEarlyResponse(t *testing.T) {
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true})
	caFile, baseURL, bodyFile := cell.OperatorFiles.CA, cell.URL(cell.Replicas[0]), filepath.Join(t.TempDir(), "body")
	require.NoError(t, os.WriteFile(bodyFile, make([]byte, 1<<20), 0o600))
	getOutput := func(t *testing.T, program string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(celltest.NewContext(t), celltest.FindProgram(t, program), arguments...)
		output, err := command.Output()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	t.Run("curl", func(t *testing.T) {
		require.Equal(t, "2 401", getOutput(t, "curl", "--noproxy", "*", "--cacert", caFile, "--output", os.DevNull,
			"--write-out", "%{http_version} %{http_code}", "--upload-file", bodyFile, baseURL+"/v1/files/a"))
	})
	t.Run("java", func(t *testing.T) {
		output := getOutput(t, "java", "testdata/SendRequests.java", caFile, baseURL, bodyFile)
		require.Equal(t, "HTTP_2 200\nHTTP_2 401\n", output)
	})
}
