package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrillUsesTLSWhereTheKernelIdentifiesNoUser(t *testing.T) {
	for name, enterSandbox := range sandboxes {
		t.Run(name, func(t *testing.T) {
			scriptPath, outputDirectory := filepath.Join(t.TempDir(), "start.drill"), t.TempDir()
			require.NoError(t, os.WriteFile(scriptPath, []byte("startnodes 1\ndo overwrite 1 count=2\n"), 0o600))
			enterSandbox(t).start("drill", "run", scriptPath, "--output-dir="+outputDirectory).wait().requireExit(exitSuccess, "")
			report, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
			require.NoError(t, err)
			require.Regexp(t, `"tls": *true`, string(report))
		})
	}
}
