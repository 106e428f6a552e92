package server

import (
	"net"

	"github.com/rookline/lockcell/internal/network/localuser"
)

// restrictLocalUsers keeps other users of this machine from every port that has no TLS.
func (s *server) restrictLocalUsers(ports *listeners) (release func()) {
	usesTLS := s.config.Credentials != nil
	if s.config.Insecure || usesTLS && ports.debug == nil {
		return func() {}
	}
	users, err := localuser.NewChecker()
	if err != nil {
		s.logger.Warn("the kernel cannot identify the user of a connection, so every local user has access to the ports without TLS", "cause", err)
	}
	if ports.debug != nil {
		ports.debug = users.RestrictListener(ports.debug)
	}
	if !usesTLS {
		s.users = users
	}
	return users.Close
}

// checkPeerUser also applies to dialed connections, because any user can listen on the port of a stopped replica.
func (s *server) checkPeerUser(socket net.Conn) error {
	if !isLoopback(socket.LocalAddr()) {
		return nil // This replica has dialed an address that --peers places on another machine.
	}
	return s.users.CheckPeer(socket)
}
