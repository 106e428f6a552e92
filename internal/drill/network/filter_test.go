package network

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/google/nftables"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const namespaceVariable = "DRILL_TEST_IN_NAMESPACE"

// enterNetworkNamespace returns true in a process that has a private network. In any other process it
// runs the test in such a child, so that the test never changes the packet filter of the machine.
func enterNetworkNamespace(t *testing.T) bool {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		return true
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if _, hasRun := errors.AsType[*exec.ExitError](err); err != nil && !hasRun || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("nftables in a network namespace is not available: %v\n%s", err, output)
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

func TestFilterDropsOnlySelectedLinks(t *testing.T) {
	if !enterNetworkNamespace(t) {
		return
	}
	if _, err := (&nftables.Conn{}).ListTables(); err != nil {
		t.Skip(err)
	}
	enableLoopbackInterface(t)
	var endpoints []Endpoint
	var listeners []net.Listener
	for _, digit := range []string{"1", "2", "3"} {
		listener := listenOn(t, "127.0.0."+digit)
		address := netip.MustParseAddrPort(listener.Addr().String())
		listeners = append(listeners, listener)
		endpoints = append(endpoints, Endpoint{Name: "r" + digit, Address: address.Addr(), PeerPorts: []int{int(address.Port())}})
	}
	connect := func(from, to int) (dialed, accepted net.Conn) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: endpoints[from].Address.AsSlice()}}
		dialed, err := dialer.Dial("tcp", listeners[to].Addr().String())
		require.NoError(t, err)
		sendText(t, dialed, "hello")
		return dialed, acceptFrom(t, listeners[to], "hello")
	}
	filter, err := NewFilter(endpoints[0], endpoints)
	require.NoError(t, err)
	peerOutgoing, localIncoming := connect(1, 0)

	require.NoError(t, filter.SetRules(Rules{dropInbound}))
	sendText(t, peerOutgoing, "retransmitted")
	requireSilence(t, localIncoming)
	localOutgoing, peerIncoming := connect(0, 1)
	connect(2, 0)
	localDialer, peerAcceptor := connect(0, 1)
	sendText(t, peerAcceptor, "reply")
	requireSilence(t, localDialer)
	// This exceeds the initial congestion window, so it needs the peer's acknowledgements.
	longText := strings.Repeat("x", 1<<20)
	for local, peer := range map[net.Conn]net.Conn{localDialer: peerAcceptor, localIncoming: peerOutgoing} {
		go func() { _, _ = local.Write([]byte(longText)) }()
		requireText(t, peer, longText)
	}

	require.NoError(t, filter.SetRules(Rules{dropInbound, dropOutbound}))
	require.NoError(t, peerIncoming.Close())
	requireSilence(t, localOutgoing)

	require.NoError(t, filter.Close())
	requireText(t, localIncoming, "retransmitted")
	requireEnd(t, localOutgoing)
	tables, err := (&nftables.Conn{}).ListTables()
	require.NoError(t, err)
	require.Empty(t, tables)
}
