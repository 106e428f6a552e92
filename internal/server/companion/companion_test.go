package companion

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
)

const (
	testTimeout = 30 * time.Second
	// parentVariable makes the test binary a parent process. It holds "PROCESS_COUNT MEGABYTES".
	parentVariable = "COMPANION_TEST_PARENT"
)

func TestMain(m *testing.M) {
	MaybeRun()
	var count, megabytes int
	if _, err := fmt.Sscan(os.Getenv(parentVariable), &count, &megabytes); err == nil {
		runParent(count, megabytes)
		return
	}
	goleak.VerifyTestMain(m)
}

// runParent registers its standard input, a TCP connection, and writes the companions' IDs to it.
func runParent(count, megabytes int) {
	memory, err := unix.Mmap(-1, 0, megabytes<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(err)
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	clear(memory)
	supervisor := startProcesses(slog.Default(), count)
	supervisor.Register(os.Stdin)
	for len(findHolders(supervisor, os.Stdin)) < count {
		time.Sleep(time.Millisecond)
	}
	fmt.Fprintln(os.Stdin, findHolders(supervisor, os.Stdin))
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func getSocketName(socket syscall.Conn) (name string) {
	_ = useDescriptor(socket, func(descriptor int) (err error) {
		name, err = os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
		return err
	})
	return name
}

// findHolders returns the companions that have socket open.
func findHolders(s *Supervisor, socket syscall.Conn) []int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.channels)), func(processID int) bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
		return !slices.ContainsFunc(paths, func(path string) bool {
			name, _ := os.Readlink(path)
			return name == getSocketName(socket)
		})
	})
}

func connectSockets(t testing.TB) (dialed net.Conn, accepted *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func startParent(
	t testing.TB, dialed net.Conn, accepted *net.TCPConn, count, megabytes int,
) (parent *exec.Cmd, companionIDs []string) {
	t.Helper()
	file, err := accepted.File()
	require.NoError(t, err)
	defer file.Close()
	parent = exec.CommandContext(t.Context(), os.Args[0])
	parent.Env, parent.Stdin = []string{fmt.Sprintf("%s=%d %d", parentVariable, count, megabytes)}, file
	require.NoError(t, parent.Start())
	line := make([]byte, 100)
	size, err := dialed.Read(line)
	require.NoError(t, err)
	return parent, strings.Fields(strings.Trim(string(line[:size]), "[]\n"))
}

func requireEOF(t testing.TB, socket net.Conn) {
	t.Helper()
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// The test keeps a descriptor of the accepted socket, so only a shutdown can cause the EOF.
func TestKilledParentEndsConnectionAndCompanions(t *testing.T) {
	dialed, accepted := connectSockets(t)
	parent, companionIDs := startParent(t, dialed, accepted, processCount, 1)
	require.Len(t, companionIDs, processCount)
	require.NoError(t, parent.Process.Kill())
	requireEOF(t, dialed)
	require.Error(t, parent.Wait())
	for _, processID := range companionIDs {
		require.Eventually(t, func() bool {
			status, err := os.ReadFile("/proc/" + processID + "/status")
			return err != nil || bytes.Contains(status, []byte("zombie"))
		}, testTimeout, time.Millisecond)
	}
}

func TestCompanionsComeAndGoWithoutEndingConnections(t *testing.T) {
	supervisor := Start(slog.New(slog.DiscardHandler))
	defer supervisor.Close()
	waitForHolders := func(socket syscall.Conn, excludedID int) (holders []int) {
		require.Eventually(t, func() bool {
			holders = findHolders(supervisor, socket)
			return len(holders) == processCount && !slices.Contains(holders, excludedID)
		}, testTimeout, time.Millisecond)
		return holders
	}
	firstDialed, first := connectSockets(t)
	shutDown := supervisor.Register(first)
	waitForHolders(first, 0)
	shutDown()
	requireEOF(t, firstDialed)

	dialed, second := connectSockets(t)
	supervisor.Register(second)
	killedID := waitForHolders(second, 0)[0]
	require.Eventually(t, func() bool {
		return len(findHolders(supervisor, first)) == 0
	}, testTimeout, time.Millisecond)
	require.NoError(t, unix.Kill(killedID, unix.SIGKILL))
	waitForHolders(second, killedID)
	supervisor.Close()

	_, err := second.Write([]byte{1})
	require.NoError(t, err)
	_, err = dialed.Read(make([]byte, 1))
	require.NoError(t, err)
}

// BenchmarkCrashHint reports the time from SIGKILL of a 500 MB process to EOF at its peer.
func BenchmarkCrashHint(b *testing.B) {
	delays := make([][]float64, processCount+1)
	for b.Loop() {
		for count := range delays {
			dialed, accepted := connectSockets(b)
			parent, _ := startParent(b, dialed, accepted, count, 500)
			require.NoError(b, accepted.Close())
			start := time.Now()
			require.NoError(b, parent.Process.Kill())
			requireEOF(b, dialed)
			delays[count] = append(delays[count], time.Since(start).Seconds()*1000)
			require.Error(b, parent.Wait())
		}
	}
	for count, sorted := range delays {
		slices.Sort(sorted)
		for _, percentile := range []int{50, 90, 100} {
			b.ReportMetric(sorted[(len(sorted)-1)*percentile/100],
				"ms-p"+strconv.Itoa(percentile)+"-companions="+strconv.Itoa(count))
		}
	}
}
