package tcpsocket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// maxNameServerCount is the most that resolv.conf can list.
const maxNameServerCount = 3

var errOtherNameServer = errors.New("this attempt asks another name server")

// lookUpHost is a lookup by the system's resolver, which waits 5 s for a silent name server before it asks the next,
// and does so for each search domain. Hedges therefore ask each name server by itself: the second, the third and the
// first. Only their successes count.
func lookUpHost(ctx context.Context, host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var servers nameServerList
	lookUp := func(ctx context.Context, index int) ([]netip.Addr, error) {
		if index > 0 {
			return servers.newResolver(index%maxNameServerCount).LookupNetIP(ctx, "ip", host)
		}
		defer cancel()
		return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	addresses, _, err := runHedged(ctx, 1+maxNameServerCount, lookUp, func([]netip.Addr) {})
	for i := range addresses {
		addresses[i] = addresses[i].Unmap()
	}
	return addresses, err
}

// nameServerList numbers the name servers in the order in which package net first dials them.
type nameServerList struct {
	mutex     sync.Mutex
	addresses []string
}

// newResolver returns a resolver that skips all name servers but the one at serverIndex.
func (l *nameServerList) newResolver(serverIndex int) *net.Resolver {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if l.getIndex(address) != serverIndex {
			return nil, errOtherNameServer
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return &net.Resolver{PreferGo: true, Dial: dial}
}

func (l *nameServerList) getIndex(address string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.addresses, address) {
		l.addresses = append(l.addresses, address)
	}
	return slices.Index(l.addresses, address)
}
