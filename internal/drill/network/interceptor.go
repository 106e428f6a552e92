package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// releasedMark exempts a packet that has been intercepted once.
	releasedMark = 0x6c636c6c
	// tunnelQueueLength holds the packets of a reader that has no core for some time.
	tunnelQueueLength = 1 << 14
	// A TUN device precedes each frame by two bytes of flags and two of the protocol.
	tunnelHeaderBytes        = 4
	maxFrameBytes            = 1 << 17
	ethernetHeaderBytes      = 14
	destinationAddressOffset = 16
	maxSetElementsPerMessage = 1000
)

var ipv4Protocol = binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP)

// interceptor takes selected outgoing packets from a network interface, and sends them later. The kernel removes
// its TUN device and its nftables table when the process ends.
type interceptor struct {
	table                    *ownedTable
	egress, forward          *nftables.Chain
	ports, destinations      *nftables.Set
	tunnelDescriptor, socket int
	linkAddress              unix.SockaddrLinklayer
	linkLayerHeaderBytes     int
}

// newInterceptor intercepts nothing yet on the interface that has address.
func newInterceptor(address netip.Addr) (*interceptor, error) {
	link, err := findLink(address)
	if err != nil {
		return nil, err
	}
	i := &interceptor{
		linkAddress: unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16(ipv4Protocol), Ifindex: link.Index},
	}
	if link.EncapType == "ether" {
		i.linkLayerHeaderBytes = ethernetHeaderBytes
	}
	if err := i.openResources(link.Name); err != nil {
		err = fmt.Errorf("intercept the packets of %s, which needs root, /dev/net/tun and Linux 5.16: %w",
			link.Name, err)
		return nil, errors.Join(err, i.close())
	}
	return i, nil
}

func findLink(address netip.Addr) (*netlink.LinkAttrs, error) {
	assignments, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil {
		return nil, err
	}
	for _, assignment := range assignments {
		if !assignment.IP.Equal(address.AsSlice()) {
			continue
		}
		link, err := netlink.LinkByIndex(assignment.LinkIndex)
		if err != nil {
			return nil, err
		}
		return link.Attrs(), nil
	}
	return nil, fmt.Errorf("no network interface of this machine has the address %s", address)
}

func (i *interceptor) openResources(linkName string) (err error) {
	tunnel := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: "lockcell%d"}, Mode: netlink.TUNTAP_MODE_TUN,
		Flags: netlink.TUNTAP_ONE_QUEUE, Queues: 1, NonPersist: true,
	}
	if err := netlink.LinkAdd(tunnel); err != nil {
		return fmt.Errorf("create a TUN device: %w", err)
	}
	// Closing the file removes the device from the runtime's poller, which would wake up for every packet.
	i.tunnelDescriptor, err = unix.FcntlInt(tunnel.Fds[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err := errors.Join(err, tunnel.Fds[0].Close(), unix.SetNonblock(i.tunnelDescriptor, true)); err != nil {
		return err
	}
	i.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a packet socket: %w", err)
	}
	i.table, err = createOwnedTable(nftables.TableFamilyNetdev, "lockcell_drill_"+tunnel.Name)
	if err != nil {
		return err
	}
	conn, table := i.table.conn, i.table.table
	i.forward = conn.AddChain(&nftables.Chain{Name: "forward", Table: table})
	i.egress = conn.AddChain(&nftables.Chain{
		Name: "egress", Table: table, Device: linkName,
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookEgress, Priority: nftables.ChainPriorityFilter,
	})
	// For a set without an ID, the library increments a global counter without a lock.
	const portsID, destinationsID = 1, 2
	i.ports = &nftables.Set{ID: portsID, Name: "ports", Table: table, KeyType: nftables.TypeInetService}
	i.destinations = &nftables.Set{ID: destinationsID, Name: "destinations", Table: table, KeyType: nftables.TypeIPAddr}
	return errors.Join(
		unix.SetsockoptInt(i.socket, unix.SOL_SOCKET, unix.SO_MARK, releasedMark),
		netlink.LinkSetTxQLen(tunnel, tunnelQueueLength), netlink.LinkSetUp(tunnel),
		conn.AddSet(i.ports, nil), conn.AddSet(i.destinations, nil), i.table.commitChanges(),
		i.table.addForwardingRule(i.forward, tunnel.Index),
	)
}

// selectPackets intercepts the TCP packets that have one of ports at either end, and that go to one of destinations
// or, with includesAllDestinations, anywhere.
func (i *interceptor) selectPackets(ports []int, destinations []netip.Addr, includesAllDestinations bool) error {
	match := slices.Concat(
		matchMeta(expr.MetaKeyMARK, expr.CmpOpNeq, binary.NativeEndian.AppendUint32(nil, releasedMark)),
		matchMeta(expr.MetaKeyPROTOCOL, expr.CmpOpEq, ipv4Protocol), matchTCP())
	if !includesAllDestinations {
		match = append(match, matchSet(expr.PayloadBaseNetworkHeader, destinationAddressOffset, i.destinations)...)
	}
	i.table.conn.FlushChain(i.egress)
	for _, offset := range []uint32{sourcePortOffset, destinationPortOffset} {
		i.table.conn.AddRule(&nftables.Rule{Table: i.table.table, Chain: i.egress, Exprs: slices.Concat(
			match, matchSet(expr.PayloadBaseTransportHeader, offset, i.ports),
			[]expr.Any{&expr.Verdict{Kind: expr.VerdictGoto, Chain: i.forward.Name}},
		)})
	}
	var portElements, destinationElements []nftables.SetElement
	for _, port := range ports {
		portElements = append(portElements, nftables.SetElement{Key: binary.BigEndian.AppendUint16(nil, uint16(port))})
	}
	for _, destination := range destinations {
		destinationElements = append(destinationElements, nftables.SetElement{Key: destination.AsSlice()})
	}
	return errors.Join(
		i.replaceElements(i.ports, portElements), i.replaceElements(i.destinations, destinationElements),
		i.table.commitChanges())
}

func (i *interceptor) replaceElements(set *nftables.Set, elements []nftables.SetElement) (err error) {
	i.table.conn.FlushSet(set)
	for chunk := range slices.Chunk(elements, maxSetElementsPerMessage) {
		err = errors.Join(err, i.table.conn.SetAddElements(set, chunk))
	}
	return err
}

func matchSet(base expr.PayloadBase, offset uint32, set *nftables.Set) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: registerNumber, Base: base, Offset: offset, Len: set.KeyType.Bytes},
		&expr.Lookup{SourceRegister: registerNumber, SetName: set.Name},
	}
}

// waitForFrame returns when a frame has been intercepted, or after timeout.
func (i *interceptor) waitForFrame(timeout time.Duration) {
	timespec := unix.NsecToTimespec(int64(max(timeout, 0)))
	// A signal only ends the wait early.
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(i.tunnelDescriptor), Events: unix.POLLIN}}, &timespec, nil)
}

// readFrame returns the next intercepted frame, which is a part of buffer, or nil if there is none now.
func (i *interceptor) readFrame(buffer []byte) (frame []byte, destination netip.Addr, err error) {
	byteCount, err := unix.Read(i.tunnelDescriptor, buffer)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return nil, destination, nil
	case err != nil:
		return nil, destination, fmt.Errorf("read an intercepted packet: %w", err)
	case !slices.Equal(buffer[2:tunnelHeaderBytes], ipv4Protocol):
		return nil, destination, nil // The device also receives the kernel's own IPv6 announcements.
	}
	frame = buffer[tunnelHeaderBytes:byteCount]
	return frame, netip.AddrFrom4([4]byte(frame[i.linkLayerHeaderBytes+destinationAddressOffset:])), nil
}

// sendFrame loses a frame that the interface does not accept, as the kernel would have.
func (i *interceptor) sendFrame(frame []byte) { _ = unix.Sendto(i.socket, frame, 0, &i.linkAddress) }

func (i *interceptor) close() (err error) {
	if i.table != nil {
		err = i.table.Close()
	}
	for _, descriptor := range []int{i.tunnelDescriptor, i.socket} {
		if descriptor > 0 {
			err = errors.Join(err, unix.Close(descriptor))
		}
	}
	return err
}
