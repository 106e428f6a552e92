package celltest

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of an external program. If it is missing, the test is skipped, except
// under .ci/run, which sets REQUIRE_TEST_PROGRAMS to make it fail.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("REQUIRE_TEST_PROGRAMS") != "" {
		t.Fatalf("the test requires %s: %v", name, err)
	}
	if err != nil {
		t.Skipf("the test requires %s: %v", name, err)
	}
	return path
}
