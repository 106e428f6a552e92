package celltest

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of an external program, or calls ReportMissingProgram.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		ReportMissingProgram(t, name, err)
	}
	return path
}

// ReportMissingProgram skips the test, except under .ci/run, which sets REQUIRE_TEST_PROGRAMS to make it fail.
func ReportMissingProgram(t testing.TB, name string, cause error) {
	t.Helper()
	if os.Getenv("REQUIRE_TEST_PROGRAMS") != "" {
		t.Fatalf("the test requires %s: %v", name, cause)
	}
	t.Skipf("the test requires %s: %v", name, cause)
}
