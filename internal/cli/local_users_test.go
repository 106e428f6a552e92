package cli

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/celltest"
	"github.com/rookline/lockcell/internal/transport"
	"github.com/rookline/lockcell/internal/wire"
)

// runAsOtherUser returns the combined output and the exit code of program.
func runAsOtherUser(t *testing.T, input []byte, program string, arguments ...string) (string, int) {
	t.Helper()
	const otherUserID = 54321
	executable, err := os.Open(program) // The other user may not search its directory.
	require.NoError(t, err)
	defer executable.Close()
	command := exec.CommandContext(celltest.NewContext(t), "/proc/self/fd/3", arguments...)
	command.Dir, command.Env, command.Stdin, command.ExtraFiles = "/", []string{"PATH=/usr/bin:/bin"}, bytes.NewReader(input), []*os.File{executable}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherUserID, Gid: otherUserID}}
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	return string(output), command.ProcessState.ExitCode()
}

func TestOtherLocalUserReachesDataOnlyWithInsecure(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start a process as another user")
	}
	for _, isInsecure := range []bool{false, true} {
		t.Run(fmt.Sprint("insecure=", isInsecure), func(t *testing.T) {
			reserved, err := net.Listen("tcp", "127.0.0.2:0")
			require.NoError(t, err)
			require.NoError(t, reserved.Close())
			cell, runner := startTestCell(t, celltest.Options{
				ReplicaCount: 1, Arguments: []string{fmt.Sprint("--insecure=", isInsecure), "--listen-debug=" + reserved.Addr().String()},
			})
			replica := cell.Replicas[0]
			runner.putFile("/secret", "content")
			fetchStatus := func(method, url string) string {
				status, _ := runAsOtherUser(t, nil, celltest.FindProgram(t, "curl"), "-s", "-o", os.DevNull, "-w", "%{http_code}", "-X", method, url)
				return status
			}
			for _, urlPath := range []string{"/livez", "/readyz", "/metrics", "/v1/status"} {
				require.Equal(t, "200", fetchStatus("GET", cell.URL(replica)+urlPath), urlPath)
			}
			output, exitCode := runAsOtherUser(t, nil, celltest.GetBinary(t), runner.flags[0], "get", "/secret")
			host, port, err := net.SplitHostPort(replica.PeerAddress)
			require.NoError(t, err)
			preamble := transport.Preamble{Version: wire.ProtocolVersion, Channel: transport.ChannelGateway, From: "r2", To: "r1"}
			peerReply, _ := runAsOtherUser(t, preamble.Encode(), celltest.FindProgram(t, "bash"), "-c",
				`exec 4<>/dev/tcp/$0/$1 2>/dev/null; cat >&4; head -c 1 <&4 | wc -c`, host, port)
			actual := []any{
				exitCode, peerReply, fetchStatus("GET", "http://"+reserved.Addr().String()+"/debug/pprof/"),
				fetchStatus("GET", cell.URL(replica)+"/v1/files/secret"), fetchStatus("DELETE", cell.URL(replica)+"/v1/files/secret"),
			}
			if isInsecure {
				require.Equal(t, []any{exitSuccess, "1\n", "200", "200", "200"}, actual)
				return
			}
			require.Equal(t, []any{exitAccessDenied, "0\n", "000", "403", "403"}, actual)
			require.Contains(t, output, "user ID 54321 has no access")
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

func TestCellServesWhereTheKernelIdentifiesNoUser(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	replica := cell.Replicas[0]
	require.NoError(t, replica.Kill())
	denyNetlinkSockets(t)
	server := commandRunner{t: t}.start(replica.Arguments...)
	runner.putFile("/a", "content", "--timeout="+celltest.Timeout.String())
	require.Equal(t, "content", cell.FetchPage(replica, "/v1/files/a"))
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	server.wait().requireExit(exitSuccess, "every local user has access")
}
