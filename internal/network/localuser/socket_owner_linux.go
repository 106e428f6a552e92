package localuser

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// loopbackInterfaceIndex is the same in every network namespace. It also matches a socket that is bound to no
	// device.
	loopbackInterfaceIndex = 1
	noCookie               = math.MaxUint64
	maxReplyBytes          = 4096
)

var (
	errNoSocket = fmt.Errorf("no process of this network namespace has that socket open: %w", net.ErrClosed)
	// errClosedSocket is the errNoSocket of a socket that the kernel still has.
	errClosedSocket = fmt.Errorf("the connection is closing: %w", errNoSocket)
)

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	InterfaceIndex              uint32
	Cookie                      uint64
}

// socketQuery is a netlink message with a struct inet_diag_req_v2.
type socketQuery struct {
	Header           unix.NlMsghdr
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
	query := socketQuery{
		Protocol: unix.IPPROTO_TCP, ID: socketID{InterfaceIndex: loopbackInterfaceIndex, Cookie: noCookie},
	}
	query.Family, query.ID.LocalAddress, query.ID.LocalPort = encodeAddress(local)
	_, query.ID.RemoteAddress, query.ID.RemotePort = encodeAddress(remote)
	found, err := c.executeQuery(query)
	switch {
	case errors.Is(err, unix.ENOENT):
		return 0, errNoSocket
	case err != nil:
		return 0, fmt.Errorf("query sock_diag: %w", err)
	case found.ID.RemotePort != query.ID.RemotePort:
		// If the connection no longer exists, the kernel describes a listener on the same port instead.
		return 0, errNoSocket
	case found.Inode == 0:
		// A closed socket can report user ID 0, whoever owned it.
		return 0, errClosedSocket
	default:
		return found.UserID, nil
	}
}

func (c *Checker) executeQuery(query socketQuery) (found socketDescription, err error) {
	query.Header = unix.NlMsghdr{
		Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := binary.Write(c.diagnostics, binary.NativeEndian, query); err != nil {
		return found, err
	}
	buffer := make([]byte, maxReplyBytes)
	byteCount, err := c.diagnostics.Read(buffer) // The kernel has replied during the write.
	if err != nil {
		return found, err
	}
	return decodeReply(buffer[:byteCount])
}

func decodeReply(encoded []byte) (found socketDescription, err error) {
	var header unix.NlMsghdr
	headerBytes, err := binary.Decode(encoded, binary.NativeEndian, &header)
	if err != nil {
		return found, err
	}
	if header.Type != unix.NLMSG_ERROR {
		_, err = binary.Decode(encoded[headerBytes:], binary.NativeEndian, &found)
		return found, err
	}
	var negatedErrno int32
	if _, err := binary.Decode(encoded[headerBytes:], binary.NativeEndian, &negatedErrno); err != nil {
		return found, err
	}
	return found, syscall.Errno(-negatedErrno)
}
