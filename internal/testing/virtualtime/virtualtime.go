// Package virtualtime runs tests on the virtual clock of testing/synctest.
package virtualtime

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test, with GOMAXPROCS 1 under the race detector. t must not be a parallel test.
//
// Go 1.26 runs a virtual timer that is already due on the thread that resets or reads it, but with one race
// context for all timers of the test. Two threads in that context crash the process.
// See journal/decisions/test-corrections.md.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if hasRaceDetector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test) //nolint:forbidigo // the only permitted call
}
