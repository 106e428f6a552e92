package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// skipLinesUntil reads the output of p up to the first line that contains text.
func (p *commandProcess) skipLinesUntil(text string) {
	p.t.Helper()
	for line := ""; !strings.Contains(line, text); {
		line = p.readLine()
	}
}

func TestMirrorRunsCommandAfterEachVersion(t *testing.T) {
	t.Parallel()
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	const script = `content=$(cat "$LOCKCELL_MIRROR_DIRECTORY/a"); echo "$content at $LOCKCELL_MIRROR_REVISION"; [ "$content" != invalid ]`
	revision := r.putFile("/tree/a", "first").Revision
	process := r.start("mirror", "/tree", t.TempDir(), "--", "sh", "-c", script)
	require.Contains(t, process.readLine(), "1 files")
	require.Equal(t, fmt.Sprint("first at ", revision), process.readLine())

	revision = r.putFile("/tree/a", "invalid").Revision
	require.Contains(t, process.readLine(), "1 files")
	for range 2 {
		require.Equal(t, fmt.Sprint("invalid at ", revision), process.readLine())
	}
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	process.wait().requireExit(exitSuccess, "exit status 1; it will run again")

	once := r.withFlags("mirror", "/tree", t.TempDir(), "--once")
	require.NotContains(t, once.run("--json", "--", "sh", "-c", script).requireExit(exitFailure, "invalid at"), "invalid")
	once.run("--command-timeout=10ms", "--", "sleep", "1000").requireExit(exitFailure, "exceeded --command-timeout")
	once.run("--", "absent-program").requireExit(exitUsage, "absent-program")
	once.run("true").requireExit(exitUsage, `"--"`)
}

func TestCommandDiesWithTheMirror(t *testing.T) {
	t.Parallel()
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	process := r.start("mirror", "/tree", t.TempDir(), "--", "sh", "-c", `sleep 120 & echo $$ $!; wait`)
	process.readLine()
	processIDs := readProcessIDs(process)
	celltest.WaitUntil(t, func() error { return checkHasAsyncPipe(process.Process.Pid) })
	require.NoError(t, process.Process.Kill())
	celltest.WaitUntil(t, func() error { return checkExited(processIDs) })
}

// checkHasAsyncPipe succeeds once the mirror has finished starting COMMAND.
func checkHasAsyncPipe(processID int) error {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return err
	}
	descriptors, err := process.FileDescriptorsInfo()
	asyncCount := 0
	for _, descriptor := range descriptors {
		if flags, _ := strconv.ParseUint(descriptor.Flags, 8, 64); flags&unix.O_ASYNC != 0 {
			asyncCount++
		}
	}
	if asyncCount == 2 {
		return nil
	}
	return errors.Join(err, fmt.Errorf("process %d has %d descriptors with O_ASYNC, expected 2", processID, asyncCount))
}

// A ConfigMap watcher watches the directory once, and reloads when "..data" is renamed into it.
func TestConfigMapWatcherIsNotifiedOfEveryVersion(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/app.yaml", "initial")
	directory := t.TempDir()
	process := r.start("mirror", "/tree", directory, "--retention=0s")
	process.readLine()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	events := os.NewFile(uintptr(watcher), "inotify")
	defer events.Close()
	_, err = unix.InotifyAddWatch(watcher, filepath.Join(directory, "configmap"), unix.IN_MOVED_TO)
	require.NoError(t, err)

	for _, content := range []string{"1", "2", "3"} {
		r.putFile("/tree/app.yaml", content)
		process.readLine()
		buffer := make([]byte, 4096)
		_, err := unix.Read(watcher, buffer)
		require.NoError(t, err)
		require.Contains(t, string(buffer), "..data")
		require.Equal(t, content, readMirroredFile(t, directory, "configmap/app.yaml"))
	}
	r.getOutput("rm", "/tree/app.yaml")
	process.readLine()
	require.NoFileExists(t, filepath.Join(directory, "configmap/app.yaml"))
}

func TestTerminatedWatchFailsOnlyIfItsCountIsIncomplete(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	watch := r.withFlags("watch", "/a", fmt.Sprint("--after-revision=", r.putFile("/a", "1").Revision))
	r.putFile("/a", "2")
	for expectedCode, flags := range map[int][]string{exitSuccess: nil, exitSignalBase + int(syscall.SIGTERM): {"--count=2"}} {
		process := watch.start(flags...)
		process.readLine()
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		process.wait().requireExit(expectedCode, "")
	}
}
