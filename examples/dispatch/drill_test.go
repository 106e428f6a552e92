package main

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestDrillPassesOnlyWithFencing(t *testing.T) {
	if testing.Short() {
		t.Skip("the drill takes 25 s")
	}
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "dispatch")
	output, err := exec.Command("go", "build", "-o", executable).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for name, isFenced := range map[string]bool{"fenced": true, "unfenced": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			output, err := exec.CommandContext(t.Context(), celltest.GetBinary(t), "drill", "run", "dispatch.drill", "--set", "tls=true", "--output-dir", directory,
				"--", executable, "--lease=3s", "--database", filepath.Join(directory, "dispatch.db"), "--no-fencing="+strconv.FormatBool(!isFenced)).CombinedOutput()
			workerLog := localcell.ReadLogTail(filepath.Join(directory, "logs/command-0.log"))
			require.Equal(t, isFenced, err == nil, "%s\n%s", output, workerLog)
			if !isFenced {
				require.Contains(t, string(output), "FAILED: copy")
				require.Contains(t, workerLog, "double-booked")
			}
		})
	}
}
