package celltest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/defect"
)

const (
	rootModule  = "github.com/rookline/lockcell"
	mainPackage = rootModule + "/cmd/lockcell"
)

// buildBinary relies on the tool directive for mainPackage in go.mod. The go command keeps the
// executable of a tool in its build cache, so all test packages share one link step and there is
// nothing to delete.
var buildBinary = sync.OnceValues(func() (string, error) {
	// A test in another module of the repository must build with the dependencies of the root module.
	root, err := runGo("list", "-m", "-f", "{{.Dir}}", rootModule)
	if err != nil {
		return "", err
	}
	directories, err := runGo("-C", root, "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}",
		mainPackage)
	if err != nil {
		return "", err
	}
	// Opening a directory makes its files inputs of the test. Otherwise "go test" would reuse a cached
	// result after a change to a package that only the binary imports.
	var directory *os.File
	for path := range strings.Lines(directories) {
		if directory, err = os.Open(strings.TrimSpace(path)); err != nil {
			return "", err
		}
		defer directory.Close()
	}
	// The go command writes the executable in place, so a second build could make it busy (ETXTBSY)
	// for a test of another package.
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	return runGo("-C", root, "tool", "-n", mainPackage)
})

func runGo(arguments ...string) (string, error) {
	var diagnostics bytes.Buffer
	command := exec.Command("go", arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}

// GetBinary returns the path of the lockcell binary, built from the current source. It contains the
// deliberate bugs exactly if the test does.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	if !defect.IsCompiledIn {
		require.Empty(t, os.Getenv("LOCKCELL_DEFECT"), "LOCKCELL_DEFECT requires -tags defects")
		return path
	}
	// "go tool" ignores build tags.
	path = filepath.Join(t.TempDir(), "lockcell")
	_, err = runGo("build", "-tags=defects", "-o", path, mainPackage)
	require.NoError(t, err)
	return path
}
