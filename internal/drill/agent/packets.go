package agent

import (
	"encoding/binary"
	"errors"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"github.com/mdlayher/netlink"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
)

// The layout of struct inet_diag_req_v2 and struct inet_diag_msg, from sock_diag(7).
const (
	diagRequestBytes  = 56
	diagMessageBytes  = 72
	diagInodeOffset   = 68
	diagInfoAttribute = 2 // INET_DIAG_INFO
)

// socketScanPauseFactor keeps the scans for one member below 1% of a core, however many sockets the machine has.
const socketScanPauseFactor = 100

// packetCounts counts TCP segments, retransmissions and pure acknowledgements included.
type packetCounts struct{ received, sent uint64 }

// packetCounter counts the packets of one member. It is safe for concurrent use.
type packetCounter struct {
	// hasOwnMachine selects the counters of the machine, which cost nothing and include short connections.
	hasOwnMachine bool

	mutex         sync.Mutex
	nextScanTime  time.Duration
	countsByInode map[uint32]packetCounts
	total         packetCounts
}

// readCounts returns totals since an arbitrary earlier time, or zeros if it has no new reading.
func (c *packetCounter) readCounts(process procfs.Proc) (packetCounts, error) {
	if c.hasOwnMachine {
		return readMachinePacketCounts(process)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := clock.Now()
	if start < c.nextScanTime {
		return packetCounts{}, nil
	}
	countsByInode, err := readSocketPacketCounts(process)
	if err != nil {
		return packetCounts{}, err
	}
	for inode, counts := range countsByInode {
		previous := c.countsByInode[inode]
		// The counters of a socket have 32 bits.
		c.total.received += uint64(uint32(counts.received - previous.received))
		c.total.sent += uint64(uint32(counts.sent - previous.sent))
	}
	c.countsByInode = countsByInode
	c.nextScanTime = start + socketScanPauseFactor*(clock.Now()-start)
	return c.total, nil
}

func readMachinePacketCounts(process procfs.Proc) (packetCounts, error) {
	counters, err := process.Snmp()
	if err != nil {
		return packetCounts{}, err
	}
	tcp := counters.Tcp
	if tcp.InSegs == nil || tcp.OutSegs == nil || tcp.RetransSegs == nil {
		return packetCounts{}, errors.New("the kernel does not count TCP segments")
	}
	return packetCounts{received: uint64(*tcp.InSegs), sent: uint64(*tcp.OutSegs + *tcp.RetransSegs)}, nil
}

// readSocketPacketCounts returns the counts of each open TCP socket of process by its inode.
func readSocketPacketCounts(process procfs.Proc) (map[uint32]packetCounts, error) {
	targets, err := process.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	isOpen := make(map[string]bool, len(targets))
	for _, target := range targets {
		isOpen[target] = true
	}
	countsByInode := map[uint32]packetCounts{}
	for _, family := range []byte{unix.AF_INET, unix.AF_INET6} {
		sockets, err := listTCPSockets(family)
		if err != nil && family == unix.AF_INET { // A kernel may lack IPv6.
			return nil, err
		}
		for _, socket := range sockets {
			if len(socket.Data) < diagMessageBytes {
				continue
			}
			inode := binary.NativeEndian.Uint32(socket.Data[diagInodeOffset:])
			if isOpen["socket:["+strconv.FormatUint(uint64(inode), 10)+"]"] {
				countsByInode[inode] = decodePacketCounts(socket.Data[diagMessageBytes:])
			}
		}
	}
	return countsByInode, nil
}

// listTCPSockets returns one message, with its struct tcp_info, for each established socket of the machine.
func listTCPSockets(family byte) ([]netlink.Message, error) {
	conn, err := netlink.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	request := make([]byte, diagRequestBytes)
	request[0], request[1], request[2] = family, unix.IPPROTO_TCP, 1<<(diagInfoAttribute-1)
	binary.NativeEndian.PutUint32(request[4:], 1<<unix.BPF_TCP_ESTABLISHED)
	header := netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request | netlink.Dump}
	return conn.Execute(netlink.Message{Header: header, Data: request})
}

func decodePacketCounts(encodedAttributes []byte) packetCounts {
	const receivedOffset = unsafe.Offsetof(unix.TCPInfo{}.Segs_in)
	const sentOffset = unsafe.Offsetof(unix.TCPInfo{}.Segs_out)
	attributes, _ := netlink.UnmarshalAttributes(encodedAttributes)
	for _, attribute := range attributes {
		if attribute.Type == diagInfoAttribute && uintptr(len(attribute.Data)) >= max(receivedOffset, sentOffset)+4 {
			return packetCounts{
				received: uint64(binary.NativeEndian.Uint32(attribute.Data[receivedOffset:])),
				sent:     uint64(binary.NativeEndian.Uint32(attribute.Data[sentOffset:])),
			}
		}
	}
	return packetCounts{}
}
