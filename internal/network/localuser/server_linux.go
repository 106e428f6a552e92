package localuser

import (
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// CheckServer returns an error if socket was dialed to a loopback port of a user other than this process's and root.
// The server must already have sent data, because a connection has no owner until it is accepted.
//
// It permits a connection whose other end the kernel does not show: a sandbox can deny the lookup, and address
// translation, which only root can set up, leads to a socket in another network namespace.
func CheckServer(socket net.Conn) error {
	if remote, isTCP := socket.RemoteAddr().(*net.TCPAddr); !isTCP || !remote.IP.IsLoopback() {
		return nil
	}
	checker, err := openChecker()
	if isResourceShortage(err) {
		return err
	}
	if err != nil {
		return nil //nolint:nilerr // The lookup is denied.
	}
	defer checker.Close()
	userID, err := checker.findSocketOwner(socket.RemoteAddr(), socket.LocalAddr())
	switch {
	case errors.Is(err, errClosedSocket), isResourceShortage(err):
		return err
	case err == nil && !checker.isPermitted(userID):
		return fmt.Errorf("%s %w (ID %d): without TLS or the insecure option, a client uses only replicas of its own "+
			"user (ID %d) and of root",
			socket.RemoteAddr(), ErrOtherUser, userID, checker.ownUserID)
	default:
		return nil
	}
}

// isResourceShortage reports whether err is a temporary failure of a lookup, unlike the denial of a sandbox.
func isResourceShortage(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) ||
		errors.Is(err, unix.ENOBUFS)
}
