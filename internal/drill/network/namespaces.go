package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// routerAddress is the first address of the subnet of a Router. RFC 2544 reserves that subnet for benchmarks.
var routerAddress = netip.MustParseAddr("198.18.0.1")

const subnetBits = 16

// Router connects network namespaces, which give the processes of one machine separate addresses and links. It
// changes nothing in the machine's own network. The namespaces have no names, so the kernel deletes them with
// their last descriptor and process.
type Router struct {
	namespace netns.NsHandle
	hosts     []Host
}

// Host is a network namespace with one link to a Router.
type Host struct {
	Address   netip.Addr
	namespace netns.NsHandle
}

// NewRouter returns a router without hosts. It requires CAP_SYS_ADMIN.
func NewRouter() (*Router, error) {
	namespace, err := createNamespace(func() error {
		return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o600)
	})
	if err != nil {
		return nil, err
	}
	return &Router{namespace: namespace}, nil
}

// AddHost must not be called concurrently.
func (r *Router) AddHost() (host Host, err error) {
	host.Address = routerAddress.Next()
	if len(r.hosts) > 0 {
		host.Address = r.hosts[len(r.hosts)-1].Address.Next()
	}
	routerLinkName := fmt.Sprint("host", len(r.hosts))
	host.namespace, err = createNamespace(func() error {
		link := netlink.NewVeth(netlink.NewLinkAttrs())
		link.Name, link.PeerName, link.PeerNamespace = "eth0", routerLinkName, netlink.NsFd(r.namespace)
		return errors.Join(
			netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: loopbackInterfaceIndex}}),
			netlink.LinkAdd(link),
			enableLink(link.Name, host.Address, routerAddress),
			netlink.RouteAdd(&netlink.Route{Dst: newSubnet(routerAddress, subnetBits), Gw: routerAddress.AsSlice()}),
		)
	})
	if err != nil {
		return host, err
	}
	r.hosts = append(r.hosts, host)
	return host, runOnOwnThread(func() error {
		if err := netns.Set(r.namespace); err != nil {
			return err
		}
		return enableLink(routerLinkName, routerAddress, host.Address)
	})
}

// Close releases the namespaces.
func (r *Router) Close() error {
	err := r.namespace.Close()
	for _, host := range r.hosts {
		err = errors.Join(err, host.namespace.Close())
	}
	return err
}

// EnterOnThread moves the calling thread, which must stay locked until it ends, into the host.
func (h *Host) EnterOnThread() error { return netns.Set(h.namespace) }

// Run calls action inside the host or, if h is nil, directly. The sockets and processes that it creates stay there.
func (h *Host) Run(action func() error) error {
	if h == nil {
		return action()
	}
	return runOnOwnThread(func() error {
		if err := h.EnterOnThread(); err != nil {
			return err
		}
		return action()
	})
}

// createNamespace calls configure inside a new network namespace.
func createNamespace(configure func() error) (namespace netns.NsHandle, err error) {
	err = runOnOwnThread(func() error {
		namespace, err = netns.New()
		if err != nil {
			return err
		}
		if err := configure(); err != nil {
			return errors.Join(err, namespace.Close())
		}
		return nil
	})
	if err != nil {
		return namespace, fmt.Errorf(
			"create a network namespace, which needs root or a run under \"unshare --map-root-user\": %w", err)
	}
	return namespace, nil
}

// enableLink configures a point-to-point link of the current namespace.
func enableLink(name string, local, peer netip.Addr) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	address := &netlink.Addr{IPNet: newSubnet(local, local.BitLen()), Peer: newSubnet(peer, peer.BitLen())}
	return errors.Join(netlink.LinkSetUp(link), netlink.AddrAdd(link, address))
}

func newSubnet(address netip.Addr, bitCount int) *net.IPNet {
	mask := net.CIDRMask(bitCount, address.BitLen())
	return &net.IPNet{IP: net.IP(address.AsSlice()).Mask(mask), Mask: mask}
}

// runOnOwnThread never unlocks the thread, so the runtime discards it with the state that action gave it.
func runOnOwnThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- action()
	}()
	return <-result
}
