package server

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
)

func TestAdvertisedAddressFollowsFromTheListener(t *testing.T) {
	for name, test := range map[string]struct {
		credentials                        *pki.Credentials
		listenAddress, listening, expected string
	}{
		"all interfaces":        {new(pki.Credentials), ":7501", "[::]:7501", "peer.example.com:7501"},
		"host name under TLS":   {new(pki.Credentials), "g1.example.com:0", "192.0.2.1:7501", "g1.example.com:7501"},
		"host name without TLS": {nil, "localhost:7501", "127.0.0.1:7501", "127.0.0.1:7501"},
	} {
		config := Config{Name: "g1", Peers: map[string]string{"g1": "peer.example.com:7601"}, Credentials: test.credentials}
		listening := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(test.listening))
		require.Equal(t, test.expected, config.deriveAdvertisedAddress(test.listenAddress, listening), name)
	}
}
