package doctest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// RunGoSamples replaces SAMPLES in the source text program with the file's "go" blocks, and runs the
// result in directory. Its output must be the quoted strings of the comments that start with "Prints",
// one on each line. cell stands in for "lockcell dev", as in RunTranscripts.
func RunGoSamples(t *testing.T, markdownPath, program, directory string, cell *celltest.Cell) {
	t.Helper()
	samples := replaceDevAddresses(ReadCodeBlocks(t, markdownPath, "go"), cell)
	source, executable := filepath.Join(directory, "main.go"), filepath.Join(directory, "samples")
	require.NoError(t, os.WriteFile(source, []byte(strings.Replace(program, "SAMPLES", samples, 1)), 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, source).CombinedOutput()
	require.NoError(t, err, "%s", output)

	command := exec.CommandContext(celltest.NewContext(t), executable)
	command.Dir, command.Env = directory, []string{"LOCKCELL_ENDPOINTS=" + strings.Join(cell.Endpoints(), ",")}
	output, err = command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, joinMatches(`"(.*?)"`, joinMatches(`// Prints (.*)`, samples)), string(output))
}
