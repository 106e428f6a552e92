package server

import (
	"fmt"
	"net"

	"github.com/rookline/lockcell/internal/network/localuser"
)

// restrictLocalUsers keeps other users of this machine from every port that has no TLS.
func (s *server) restrictLocalUsers(ports *listeners) (release func(), err error) {
	usesTLS := s.config.Credentials != nil
	if s.config.Insecure || usesTLS && ports.debug == nil {
		return func() {}, nil
	}
	users, err := localuser.NewChecker()
	if err != nil {
		return nil, fmt.Errorf("the kernel cannot identify the user of a connection, so every local user could use the ports without TLS; "+
			"set up TLS (see `lockcell cert`) and omit --listen-debug, or accept that with --insecure: %w", err)
	}
	if ports.debug != nil {
		ports.debug = users.RestrictListener(ports.debug)
	}
	if !usesTLS {
		s.users = users
	}
	return users.Close, nil
}

// checkPeerUser also applies to dialed connections, because any user can listen on the port of a stopped replica.
func (s *server) checkPeerUser(socket net.Conn) error {
	if !isLoopback(socket.LocalAddr()) {
		return nil // This replica has dialed an address that --peers places on another machine.
	}
	return s.users.CheckPeer(socket)
}
