// Package localuser restricts loopback TCP connections to this process's user and root, as the mode of a
// Unix socket would. It asks the kernel who owns the other end of a connection.
package localuser

import "errors"

// ErrOtherUser is wrapped by the error of CheckServer for a server that belongs to another user.
var ErrOtherUser = errors.New("belongs to another user")
