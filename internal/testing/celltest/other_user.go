package celltest

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// SkipUnlessRoot skips a test that calls RunAsOtherUser.
func SkipUnlessRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("only root can start a process as another user")
	}
}

// NewCommandOfOtherUser returns a command that runs program as user 54321.
func NewCommandOfOtherUser(t *testing.T, program string, arguments ...string) *exec.Cmd {
	t.Helper()
	const otherUserID = 54321
	executable, err := os.Open(program) // The other user may not search its directory.
	require.NoError(t, err)
	t.Cleanup(func() { _ = executable.Close() })
	command := exec.CommandContext(NewContext(t), "/proc/self/fd/3", arguments...)
	command.Dir, command.Env, command.ExtraFiles = "/", []string{"PATH=/usr/bin:/bin"}, []*os.File{executable}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherUserID, Gid: otherUserID}}
	return command
}

// RunAsOtherUser returns the combined output and the exit code of program.
func RunAsOtherUser(t *testing.T, input []byte, program string, arguments ...string) (string, int) {
	t.Helper()
	command := NewCommandOfOtherUser(t, program, arguments...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	return string(output), command.ProcessState.ExitCode()
}

// IsPeerOfOtherUserAccepted reports whether replica r1, at its peer address, answers the preamble of another user.
func IsPeerOfOtherUserAccepted(t *testing.T, address string) bool {
	t.Helper()
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	preamble := transport.Preamble{Version: peerwire.PeerProtocolVersion, From: "r2", To: "r1"}
	peerReply, _ := RunAsOtherUser(t, preamble.Encode(), FindProgram(t, "bash"), "-c",
		`exec 4<>/dev/tcp/$0/$1 2>/dev/null; cat >&4; head -c 1 <&4 | wc -c`, host, port)
	return strings.HasSuffix(peerReply, "1\n")
}
