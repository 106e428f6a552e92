package disk_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestMirrorRecoversFromADiskFullOfExpiredVersions(t *testing.T) {
	const fileBytes = 200 << 10
	disk := createTmpfsDisk(t, 5*fileBytes/2)
	cell, ctx := celltest.Start(t, celltest.Options{ReplicaCount: 1}), celltest.NewContext(t)
	writer := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	runMirror := func(retention string) (string, error) {
		output, err := exec.CommandContext(ctx, celltest.GetBinary(t), "mirror", "/tree", disk.path, "--once",
			"--retention", retention, "--endpoints", strings.Join(cell.Endpoints(), ",")).CombinedOutput()
		return string(output), err
	}
	var content []byte
	var output string
	for number := range byte(3) {
		content = bytes.Repeat([]byte{number}, fileBytes)
		_, err := writer.Put(ctx, "/tree/a", content)
		require.NoError(t, err)
		output, _ = runMirror("1h") // Only the last run fails.
	}
	require.Contains(t, output, "no space left")

	output, err := runMirror("0s")
	require.NoError(t, err, output)
	actual, err := os.ReadFile(filepath.Join(disk.path, "current/a"))
	require.NoError(t, err)
	require.Equal(t, content, actual)
}
