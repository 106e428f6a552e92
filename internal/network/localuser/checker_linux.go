package localuser

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const rootUserID = 0

// Checker checks the users of connections. It is safe for concurrent use. A nil Checker permits every user.
type Checker struct {
	ownUserID uint32
	// mutex pairs each query on diagnostics, a sock_diag socket, with its reply.
	mutex       sync.Mutex
	diagnostics *os.File
}

// NewChecker returns nil and an error if the kernel cannot tell other users from the permitted ones, as in a
// sandbox without sock_diag(7).
func NewChecker() (*Checker, error) {
	c, err := openChecker()
	if err != nil {
		return nil, err
	}
	// A kernel without TCP diagnostics answers as for a closed socket, so only a known connection tells.
	if err := errors.Join(c.checkUserNamespace(), c.checkOwnConnection()); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// CheckSupport returns the error that NewChecker would return.
func CheckSupport() error {
	checker, err := NewChecker()
	checker.Close()
	return err
}

func openChecker() (*Checker, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, fmt.Errorf("open a sock_diag socket: %w", err)
	}
	return &Checker{diagnostics: os.NewFile(uintptr(descriptor), "sock_diag"), ownUserID: uint32(os.Geteuid())}, nil
}

func (c *Checker) isPermitted(userID uint32) bool {
	return userID == c.ownUserID || userID == rootUserID
}

func (c *Checker) checkOwnConnection() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = c.findSocketOwner(socket.LocalAddr(), socket.RemoteAddr())
	return err
}

// Close makes every later check fail.
func (c *Checker) Close() {
	if c != nil {
		_ = c.diagnostics.Close() // No data can be lost.
	}
}

// CheckPeer returns an error unless the other end of socket is open and belongs to this process's user or root.
func (c *Checker) CheckPeer(socket net.Conn) error {
	if c == nil {
		return nil
	}
	switch userID, err := c.findSocketOwner(socket.RemoteAddr(), socket.LocalAddr()); {
	case err != nil:
		return fmt.Errorf("identify the user at %s: %w", socket.RemoteAddr(), err)
	case !c.isPermitted(userID):
		return fmt.Errorf("user ID %d has no access: without TLS or --insecure, a replica accepts only its own user "+
			"(ID %d) and root",
			userID, c.ownUserID)
	}
	return nil
}

// RestrictListener returns a listener that closes the connections that fail CheckPeer.
func (c *Checker) RestrictListener(listener net.Listener) net.Listener {
	return restrictedListener{Listener: listener, checker: c}
}

type restrictedListener struct {
	net.Listener
	checker *Checker
}

func (l restrictedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil || l.checker.CheckPeer(socket) == nil {
			return socket, err
		}
		_ = socket.Close() // Nothing was written.
	}
}

type checkKey struct{}

// WithConnection returns a context for which CheckContext checks socket, at most once.
func (c *Checker) WithConnection(ctx context.Context, socket net.Conn) context.Context {
	if c == nil {
		return ctx
	}
	return context.WithValue(ctx, checkKey{}, sync.OnceValue(func() error { return c.CheckPeer(socket) }))
}

// CheckContext returns the result of CheckPeer for the connection of ctx, or nil if it has none.
func CheckContext(ctx context.Context) error {
	if check, exists := ctx.Value(checkKey{}).(func() error); exists {
		return check()
	}
	return nil
}
