package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
)

// listeners holds a replica's open ports. debug can be nil.
type listeners struct{ peer, client, http, debug net.Listener }

func isLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}

func openListeners(ctx context.Context, config *Config) (*listeners, error) {
	opened := &listeners{}
	const tlsAdvice = "set --tls-ca, --tls-cert and --tls-key (see `lockcell cert`), or --insecure on a trusted network"
	isExposureAllowed := config.Credentials != nil || config.Insecure
	for _, port := range []struct {
		listener          *net.Listener
		purpose, address  string
		isExposureAllowed bool
		advice            string
	}{
		{&opened.peer, "peer", cmp.Or(config.PeerAddress, config.Peers[config.Name]), isExposureAllowed, tlsAdvice},
		{&opened.client, "client", config.ClientAddress, isExposureAllowed, tlsAdvice},
		{&opened.http, "HTTP", config.HTTPAddress, isExposureAllowed, tlsAdvice},
		{&opened.debug, "debug", config.DebugAddress, false, "profiles are served without authentication"},
	} {
		if port.address == "" && port.listener == &opened.debug {
			continue
		}
		resolved, err := net.ResolveTCPAddr("tcp", port.address)
		if err == nil && !port.isExposureAllowed && !isLoopback(resolved) {
			err = fmt.Errorf("not a loopback address: %s", port.advice)
		}
		if err == nil {
			*port.listener, err = config.Environment.Listen(ctx, resolved.String())
		}
		if err != nil {
			opened.close()
			return nil, fmt.Errorf("listen on %s address %q: %w", port.purpose, port.address, err)
		}
	}
	return opened, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.peer, l.client, l.http, l.debug} {
		if listener != nil {
			_ = listener.Close() // Its server may have closed it already.
		}
	}
}
