package network

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/google/nftables"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/privatenetwork"
)

func TestFilterDropsOnlySelectedLinks(t *testing.T) {
	if !privatenetwork.Enter(t) {
		return
	}
	if _, err := (&nftables.Conn{}).ListTables(); err != nil {
		t.Skip(err)
	}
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
