package localuser

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// loopbackInterfaceIndex is the same in every network namespace. It also matches a socket that is bound to no device.
	loopbackInterfaceIndex = 1
	noCookie               = math.MaxUint64
)

var errNoSocket = fmt.Errorf("no process of this network namespace has that socket open: %w", net.ErrClosed)

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	InterfaceIndex              uint32
	Cookie                      uint64
}

// socketQuery is struct inet_diag_req_v2.
type socketQuery struct {
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

// socketDescription is struct inet_diag_msg.
type socketDescription struct {
	_             [4]byte
	ID            socketID
	_             [12]byte
	UserID, Inode uint32
}

func encodeAddress(address net.Addr) (family uint8, host [16]byte, port [2]byte) {
	tcpAddress, _ := address.(*net.TCPAddr) // Any other address becomes one that matches no socket.
	parsed := tcpAddress.AddrPort()
	copy(host[:], parsed.Addr().Unmap().AsSlice())
	binary.BigEndian.PutUint16(port[:], parsed.Port())
	if parsed.Addr().Unmap().Is4() {
		return unix.AF_INET, host, port
	}
	return unix.AF_INET6, host, port
}

// findSocketOwner looks up the TCP socket that is bound to local and connected to remote.
func (c *Checker) findSocketOwner(local, remote net.Addr) (userID uint32, err error) {
	query := socketQuery{Protocol: unix.IPPROTO_TCP, ID: socketID{InterfaceIndex: loopbackInterfaceIndex, Cookie: noCookie}}
	query.Family, query.ID.LocalAddress, query.ID.LocalPort = encodeAddress(local)
	_, query.ID.RemoteAddress, query.ID.RemotePort = encodeAddress(remote)
	encoded, err := binary.Append(nil, binary.NativeEndian, query)
	if err != nil {
		return 0, err
	}
	replies, err := c.diagnostics.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request}, Data: encoded})
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return 0, err
	} else if len(replies) == 0 {
		return 0, errNoSocket
	}
	var found socketDescription
	if _, err := binary.Decode(replies[0].Data, binary.NativeEndian, &found); err != nil {
		return 0, fmt.Errorf("decode the sock_diag reply: %w", err)
	}
	// A closed socket has no inode and reports user ID 0, whoever owned it. If the connection no longer
	// exists, the kernel describes a listener on the same port instead.
	if found.Inode == 0 || found.ID.RemotePort != query.ID.RemotePort {
		return 0, errNoSocket
	}
	return found.UserID, nil
}
