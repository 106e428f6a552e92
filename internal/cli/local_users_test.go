package cli

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestOtherLocalUserReachesDataOnlyWithInsecure(t *testing.T) {
	celltest.SkipUnlessRoot(t)
	for _, isInsecure := range []bool{false, true} {
		t.Run(fmt.Sprint("insecure=", isInsecure), func(t *testing.T) {
			debugAddress := reserveAddress(t)
			cell, runner := startTestCell(t, celltest.Options{
				ReplicaCount: 1, Arguments: []string{fmt.Sprint("--insecure=", isInsecure), "--listen-debug=" + debugAddress},
			})
			replica := cell.Replicas[0]
			runner.putFile("/secret", "content")
			fetchStatus := func(method, url string) string {
				status, _ := celltest.RunAsOtherUser(t, nil, celltest.FindProgram(t, "curl"), "-s", "-o", os.DevNull, "-w", "%{http_code}", "-X", method, url)
				return status
			}
			for _, urlPath := range []string{"/livez", "/readyz", "/metrics", "/v1/status", "/v1/health"} {
				require.Equal(t, "200", fetchStatus("GET", cell.URL(replica)+urlPath), urlPath)
			}
			output, exitCode := celltest.RunAsOtherUser(t, nil, celltest.GetBinary(t), runner.flags[0], "status")
			require.Equal(t, exitSuccess, exitCode, output)
			output, exitCode = celltest.RunAsOtherUser(t, nil, celltest.GetBinary(t), runner.flags[0], "get", "/secret")
			actual := []any{
				exitCode, celltest.IsPeerOfOtherUserAccepted(t, replica.PeerAddress), fetchStatus("GET", "http://"+debugAddress+"/debug/pprof/"),
				fetchStatus("GET", cell.URL(replica)+"/v1/files/secret"), fetchStatus("DELETE", cell.URL(replica)+"/v1/files/secret"),
			}
			if isInsecure {
				require.Equal(t, []any{exitSuccess, true, "200", "200", "200"}, actual)
				return
			}
			require.Equal(t, []any{exitAccessDenied, false, "000", "403", "403"}, actual)
			require.Contains(t, output, "user ID 54321 has no access")
			waitForAuditRecords(t, cell, "operation=get_file reason=", `operation="DELETE /v1/files/secret" reason=`, "user ID 54321")
			for _, arguments := range [][]string{{"rm", "/secret"}, {"watch", "/secret"}, {"lock", "/l", "--", "true"}, {"member", "remove", "r1"}} {
				output, exitCode = celltest.RunAsOtherUser(t, nil, celltest.GetBinary(t), slices.Concat(runner.flags, arguments)...)
				require.Equal(t, exitAccessDenied, exitCode, output)
			}
			require.Equal(t, "content", runner.getOutput("get", "/secret"))
		})
	}
}

// denyNetlinkSockets makes socket(AF_NETLINK) fail in this goroutine and its child processes, as
// RestrictAddressFamilies of systemd does. The thread ends with the goroutine.
func denyNetlinkSockets(t *testing.T) {
	t.Helper()
	const numberOffset, firstArgumentOffset = 0, 16 // in struct seccomp_data
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SOCKET, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: firstArgumentOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.AF_NETLINK, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EAFNOSUPPORT)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skipf("the kernel has no seccomp filters: %v", errno)
	}
}

// sandboxes run a command where the kernel cannot tell its user from the others.
var sandboxes = map[string]func(*testing.T) commandRunner{
	"without netlink": func(t *testing.T) commandRunner {
		t.Helper()
		denyNetlinkSockets(t)
		return commandRunner{t: t}
	},
	"as the overflow user": func(t *testing.T) commandRunner {
		t.Helper()
		attributes := syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{ContainerID: 65534, HostID: os.Geteuid(), Size: 1}},
		}
		probe := exec.CommandContext(t.Context(), "true")
		probe.SysProcAttr = &attributes
		if err := probe.Run(); err != nil {
			t.Skipf("user namespaces are unavailable: %v", err)
		}
		return commandRunner{t: t, attributes: attributes}
	},
}

func TestReplicaRequiresInsecureWhereTheKernelIdentifiesNoUser(t *testing.T) {
	for name, enterSandbox := range sandboxes {
		t.Run(name, func(t *testing.T) {
			cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
			replica := cell.Replicas[0]
			require.NoError(t, replica.Kill())
			sandbox := enterSandbox(t)
			sandbox.start(replica.Arguments...).wait().requireExit(exitFailure, "accept that with --insecure")

			server := sandbox.start(append(replica.Arguments, "--insecure")...)
			runner.putFile("/a", "content", "--timeout="+celltest.Timeout.String())
			require.NoError(t, server.Process.Signal(syscall.SIGTERM))
			server.wait().requireExit(exitSuccess, "")
		})
	}
}

func TestDevRequiresInsecureWhereTheKernelIdentifiesNoUser(t *testing.T) {
	for name, enterSandbox := range sandboxes {
		t.Run(name, func(t *testing.T) {
			sandbox := enterSandbox(t)
			sandbox.start("dev", "--replicas=1", "--base-port=0").wait().requireExit(exitFailure, "accept that with --insecure")
			dev := sandbox.start("dev", "--replicas=1", "--base-port=0", "--json", "--insecure")
			replicas := parseOutput[map[string][]devReplica](t, dev.readLine())["replicas"]
			sandbox.start("put", "/a", "--endpoints="+replicas[0].ClientAddress, "/proc/version").wait().requireExit(exitSuccess, "")
			require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
			require.Contains(t, dev.wait().stderr, "the replicas run with --insecure")
		})
	}
}

// startCellOfOtherUser starts a cell of one replica that serves every user on clientAddress.
func startCellOfOtherUser(t *testing.T, clientAddress string) {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "lockcell-test-") //nolint:usetesting // The other user may not search t.TempDir.
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o777))
	server := celltest.NewCommandOfOtherUser(t, celltest.GetBinary(t), "serve", "--insecure", "--name=other",
		"--data-dir="+directory+"/data", "--runtime-dir="+directory,
		"--peers=other="+reserveAddress(t), "--listen-client="+clientAddress, "--listen-http="+reserveAddress(t))
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of the test has killed it.
		require.NoError(t, os.RemoveAll(directory))
	})
	commandRunner{t: t}.getOutput("init", "--insecure", "--endpoints="+clientAddress)
}

func TestClientNeverWritesToTheCellOfAnotherUser(t *testing.T) {
	celltest.SkipUnlessRoot(t)
	cell, runner := startTestCell(t, celltest.Options{InjectsFaults: true})
	stopped := cell.WaitForBackups()[0]
	require.NoError(t, stopped.Kill())
	startCellOfOtherUser(t, stopped.ClientAddress)

	for index := range 30 {
		runner.putFile(fmt.Sprint("/file", index), "content")
	}
	other := commandRunner{t: t, flags: []string{"--endpoints=" + stopped.ClientAddress}}
	require.Empty(t, other.getOutput("ls", "/", "--insecure"))
	other.runWithInput("content", "put", "/file").requireExit(exitAccessDenied, "belongs to another user (ID 54321)")
	require.Contains(t, other.getOutput("status"), "healthy")
}

func TestLockPassesInsecureToClientsButNotToReplicas(t *testing.T) {
	celltest.SkipUnlessRoot(t)
	address := reserveAddress(t)
	startCellOfOtherUser(t, address)
	commandRunner{t: t}.start("lock", "/l", "--insecure", "--endpoints="+address, "--",
		"sh", "-c", `test -z "$LOCKCELL_INSECURE" && "$BINARY" put /file`).wait().requireExit(exitSuccess, "")
}
