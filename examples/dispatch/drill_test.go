package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// programVariable makes the test binary act as the command of a drill.
const programVariable = "DISPATCH_TEST_PROGRAM"

func TestMain(m *testing.M) {
	switch os.Getenv(programVariable) {
	case "main":
		main()
	case "runCopy":
		runCopy(parseOptions())
	default:
		m.Run()
	}
}

// runCopy is the command of testdata/paused-owner.drill. Files order the steps, so no duration decides the result.
func runCopy(o options) {
	planningPath, bookedPath := o.databasePath+".planning", o.databasePath+".booked"
	waitUntil := func(check func() error) error {
		return localcell.WaitUntil(context.Background(), "wait for another copy", check)
	}
	waitForFile := func(path string) error {
		return waitUntil(func() error {
			_, err := os.Stat(path)
			return err
		})
	}
	switch os.Getenv("LOCKCELL_WORKER_INDEX") {
	case "0":
		runUntilSignal(o, func() {
			panicOnError(errors.Join(os.WriteFile(planningPath, nil, 0o600), waitForFile(bookedPath)))
		})
	case "1":
		panicOnError(waitForFile(planningPath))
	case "2":
		runUntilSignal(o, func() { time.Sleep(100 * time.Millisecond) })
	case "3":
		bookings, err := openStore(o.databasePath)
		panicOnError(err)
		panicOnError(errors.Join(waitUntil(bookings.verifyBookings), os.WriteFile(bookedPath, nil, 0o600)))
	}
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// runDrill returns the output of the drill, followed by the logs of all copies.
func runDrill(t *testing.T, scriptPath, program string, flags ...string) (string, error) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	t.Parallel()
	executable, err := os.Executable()
	require.NoError(t, err)
	directory := t.TempDir()
	drill := exec.CommandContext(t.Context(), celltest.GetBinary(t), "drill", "run", scriptPath,
		"--output-dir", directory,
		"--", executable, "--lease=3s", "--database", filepath.Join(directory, "dispatch.db"))
	drill.Args, drill.Env = append(drill.Args, flags...), append(os.Environ(), programVariable+"="+program)
	output, drillErr := drill.CombinedOutput()
	logPaths, err := filepath.Glob(filepath.Join(directory, "logs/command-*.log"))
	require.NoError(t, err)
	for _, logPath := range logPaths {
		content, err := os.ReadFile(logPath)
		require.NoError(t, err)
		output = fmt.Appendf(output, "\n%s:\n%s", filepath.Base(logPath), content)
	}
	return string(output), drillErr
}

func TestDocumentedDrillPasses(t *testing.T) {
	output, err := runDrill(t, "dispatch.drill", "main")
	require.NoError(t, err, output)
}

func TestDrillPassesOnlyWithFencing(t *testing.T) {
	t.Parallel()
	for name, isFenced := range map[string]bool{"fenced": true, "unfenced": false} {
		t.Run(name, func(t *testing.T) {
			output, err := runDrill(t, "testdata/paused-owner.drill", "runCopy", "--regions=1",
				"--no-fencing="+strconv.FormatBool(!isFenced))
			require.Equal(t, isFenced, err == nil, output)
			if isFenced {
				require.Contains(t, output, fmt.Sprintf("truck=0 time_slot=0 error=%q", errFormerOwner))
			} else {
				require.Contains(t, output, "FAILED: copy")
				require.Contains(t, output, "double-booked")
			}
		})
	}
}
