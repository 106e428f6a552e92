package localcell

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// PortReservations reserves free TCP ports. The zero value is ready to use.
//
// A reservation is a socket that is bound with SO_REUSEADDR and does not listen. A replica can
// listen on the port, and while the replica is stopped the kernel refuses connections to the port
// and assigns it to no other socket.
type PortReservations struct {
	// FirstPort and LastPort bound the ports. If both are 0, the kernel selects ephemeral ports.
	FirstPort, LastPort int

	mutex   sync.Mutex
	sockets []int
}

// Reserve returns a port that is free on every IPv4 address and stays reserved until Close.
func (p *PortReservations) Reserve() (int, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("reserve a port: %w", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, socket)
	// Binding before SO_REUSEADDR is set excludes the reservations of other processes.
	for port := p.FirstPort; port <= p.LastPort; port++ {
		if err = unix.Bind(socket, &unix.SockaddrInet4{Port: port}); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return 0, fmt.Errorf("reserve a port from %d to %d: %w", p.FirstPort, p.LastPort, err)
	}
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return 0, fmt.Errorf("reserve a port: set SO_REUSEADDR: %w", err)
	}
	address, err := unix.Getsockname(socket)
	if err != nil {
		return 0, fmt.Errorf("reserve a port: getsockname: %w", err)
	}
	return address.(*unix.SockaddrInet4).Port, nil
}

// ReserveAddresses returns three reserved loopback addresses.
func (p *PortReservations) ReserveAddresses() (Addresses, error) {
	var addresses Addresses
	for _, address := range []*string{&addresses.PeerAddress, &addresses.ClientAddress, &addresses.HTTPAddress} {
		port, err := p.Reserve()
		if err != nil {
			return Addresses{}, err
		}
		*address = fmt.Sprintf("127.0.0.1:%d", port)
	}
	return addresses, nil
}

// Close releases every reservation.
func (p *PortReservations) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var err error
	for _, socket := range p.sockets {
		err = errors.Join(err, unix.Close(socket))
	}
	p.sockets = nil
	return err
}
