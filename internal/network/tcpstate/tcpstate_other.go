//go:build !linux

package tcpstate

import "net"

// Read returns the zero State on this system.
func Read(net.Conn) State { return State{} }
