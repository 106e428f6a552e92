//go:build defects

package defect

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildProgram(t *testing.T, tags string) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "lockcell")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-tags="+tags, "-o", path,
		"../../../cmd/lockcell").CombinedOutput()
	require.NoError(t, err, "%s", output)
	program, err := os.ReadFile(path)
	require.NoError(t, err)
	return program
}

// The name of a bug is in a program exactly if the branch that tests it is.
func TestProductionProgramContainsNoDefect(t *testing.T) {
	production, defective := buildProgram(t, ""), buildProgram(t, "defects")
	for _, name := range ListNames() {
		require.True(t, bytes.Contains(defective, []byte(name)), "%s is missing from the build with defects", name)
		require.False(t, bytes.Contains(production, []byte(name)), "%s is in the production build", name)
	}
}
