package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	databaseVariable  = "PAUSED_OWNER_DATABASE"
	endpointsVariable = "PAUSED_OWNER_ENDPOINTS"
)

// The first owner is a child process that stops between choosing a truck and booking it. Its successor
// books that truck, and then the first owner resumes.
func TestLateBookingOfAPausedOwnerIsRejected(t *testing.T) {
	o := options{
		endpoints: os.Getenv(endpointsVariable), databasePath: os.Getenv(databaseVariable),
		name: "paused", regionCount: 1, lease: 5 * time.Second,
	}
	if o.databasePath != "" {
		require.NoError(t, runWorker(t.Context(), o, sync.OnceFunc(stopProcess)))
		return
	}
	o.name, o.databasePath = "successor", filepath.Join(t.TempDir(), "dispatch?#.db")
	o.endpoints = strings.Join(celltest.Start(t, celltest.Options{InjectsFaults: true}).Endpoints(), ",")
	bookings, err := openStore(o.databasePath)
	require.NoError(t, err)
	defer bookings.Close()
	require.FileExists(t, o.databasePath)

	logPath := filepath.Join(t.TempDir(), "paused.log")
	paused, err := localcell.StartProcess(localcell.ProcessConfig{
		Executable: os.Args[0], Arguments: []string{"-test.run=^" + t.Name() + "$"}, LogPath: logPath,
		Environment: []string{endpointsVariable + "=" + o.endpoints, databaseVariable + "=" + o.databasePath},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, paused.Kill()) })
	waitForLogText(t, logPath, "ownership started")

	successorResult := make(chan error, 1)
	go func() { successorResult <- runWorker(t.Context(), o, func() { time.Sleep(100 * time.Millisecond) }) }()
	t.Cleanup(func() { require.NoError(t, <-successorResult) })
	const firstTruckQuery = `SELECT group_concat(worker) FROM bookings
		WHERE truck = 0 AND time_slot = 0 HAVING count(*) > 0`
	var workers string
	celltest.WaitUntil(t, func() error { return bookings.QueryRow(firstTruckQuery).Scan(&workers) })

	require.NoError(t, paused.Signal(syscall.SIGCONT))
	waitForLogText(t, logPath, fmt.Sprintf("truck=0 time_slot=0 error=%q", errFormerOwner))
	require.NoError(t, bookings.QueryRow(firstTruckQuery).Scan(&workers))
	require.Equal(t, "successor", workers)
}

// stopProcess signals the calling thread, which therefore stops before the system call returns.
func stopProcess() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	panicOnError(syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP))
}

func waitForLogText(t *testing.T, logPath, expected string) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		if actual := localcell.ReadLogTail(logPath); !strings.Contains(actual, expected) {
			return errors.New("the log does not contain " + expected + ":\n" + actual)
		}
		return nil
	})
}
