//go:build !linux

package localuser

import "net"

// CheckServer permits every server. Replicas run only on Linux, so a loopback address is that of a tunnel here.
func CheckServer(net.Conn) error { return nil }
