package cli

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestBackupSaveDoesNotBlameTheCellForAFailedWrite(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	command := exec.CommandContext(celltest.NewContext(t), "sh", "-c", `ulimit -f 0 && exec "$@"`, "sh",
		celltest.GetBinary(t), "backup", "save", filepath.Join(t.TempDir(), "cell.backup"), "--endpoints", cell.Replicas[0].ClientAddress)
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "file too large")
	require.Equal(t, exitFailure, command.ProcessState.ExitCode(), "%s", output)
}
