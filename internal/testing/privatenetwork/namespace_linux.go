// Package privatenetwork gives a test its own network and name servers, so that it changes nothing on the machine.
package privatenetwork

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const namespaceVariable = "TEST_IN_PRIVATE_NETWORK"

// Enter returns true in a process that has private network and mount namespaces, with only the loopback interface. In
// any other process it runs the test in such a child, or skips the test if the system does not permit one.
func Enter(t *testing.T) bool {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		enableLoopbackInterface(t)
		return true
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		UidMappings:  []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings:  []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	_, hasFailed := errors.AsType[*exec.ExitError](err)
	if err != nil && !hasFailed || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("the test cannot run in a network namespace: %v\n%s", err, output)
	}
	require.NoError(t, err, "%s", output)
	return false
}

func enableLoopbackInterface(t *testing.T) {
	t.Helper()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	request, err := unix.NewIfreq("lo")
	require.NoError(t, err)
	request.SetUint16(unix.IFF_UP)
	require.NoError(t, errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request), unix.Close(socket)))
}
