package celltest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const mainPackage = "github.com/rookline/lockcell/cmd/lockcell"

// buildBinary relies on the tool directive for mainPackage in go.mod. The go command keeps the
// executable of a tool in its build cache, so all test packages share one link step and there is
// nothing to delete.
var buildBinary = sync.OnceValues(func() (string, error) {
	var diagnostics bytes.Buffer
	command := exec.Command("go", "tool", "-n", mainPackage)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("build %s: %w: %s", mainPackage, err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), statSources()
})

// GetBinary returns the path of the lockcell binary, built from the current source.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// statSources makes the sources of the binary inputs of the test, so that "go test" does not reuse a
// cached result after a change to a package that the test does not import.
func statSources() error {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", mainPackage).Output()
	if err != nil {
		return fmt.Errorf("list the packages of %s: %w", mainPackage, err)
	}
	for directory := range strings.Lines(string(output)) {
		// The test cache records the size and time of every entry of a directory that a test opens.
		if _, err := os.ReadDir(strings.TrimSpace(directory)); err != nil {
			return err
		}
	}
	return nil
}
