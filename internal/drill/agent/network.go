package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
)

func (r *replica) setMembers(ctx context.Context, members []system.Member) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	localIndex := slices.IndexFunc(members, func(member system.Member) bool { return member.Name == r.listen.Name })
	if r.members != nil || localIndex < 0 {
		return errors.New("the members are set already, or lack a replica of this machine")
	}
	countByRole := map[[2]bool]int{}
	for index, member := range members {
		role := [2]bool{member.IsGatewayOnly, member.IsStandby}
		request := CreateReplicaRequest{Index: countByRole[role], IsGatewayOnly: role[0], IsStandby: role[1]}
		countByRole[role]++
		if expected := request.FormatMemberName(); member.Name != expected {
			return fmt.Errorf("member %d is named %q, expected %q", index, member.Name, expected)
		}
		if err := ValidateHost(member.Host); err != nil {
			return err
		}
	}
	r.members, r.index = members, localIndex
	if r.run.request.Network == script.NetworkNftables {
		r.filter, err = createFilter(ctx, members, r.index)
	}
	return err
}

// createFilter verifies that IP addresses identify the replicas, since a rule that matches no packet
// would make a partition pass without taking effect.
func createFilter(ctx context.Context, members []system.Member, localIndex int) (*network.Filter, error) {
	var endpoints []network.Endpoint
	var sources []netip.Addr
	for _, member := range members {
		source, destination, err := findRoute(ctx, member.FormatAddress(member.PeerPort))
		if err != nil {
			return nil, fmt.Errorf("network nftables needs an IPv4 address for replica %s: %w", member.Name, err)
		}
		isShared := slices.ContainsFunc(endpoints, func(other network.Endpoint) bool { return other.Address == destination })
		if isShared || destination.IsLoopback() {
			return nil, fmt.Errorf("network nftables needs a separate machine for each replica, but %s resolves to %s here", member.Host, destination)
		}
		sources = append(sources, source)
		endpoint := DescribeEndpoint(member)
		endpoint.Address = destination
		endpoints = append(endpoints, endpoint)
	}
	local := endpoints[localIndex]
	for index, source := range sources {
		if source != local.Address {
			return nil, fmt.Errorf("packets from %s to %s have the source address %s, but the inventory gives %s",
				local.Name, members[index].Name, source, local.Address)
		}
	}
	return network.NewFilter(local, endpoints)
}

// DescribeEndpoint returns the name and the ports of member.
func DescribeEndpoint(member system.Member) network.Endpoint {
	return network.Endpoint{
		Name:      member.Name,
		PeerPorts: []int{member.PeerPort, member.AuxiliaryPort}, ClientPorts: []int{member.ClientPort, member.HTTPPort},
	}
}

// findRoute connects a UDP socket, which sends nothing.
func findRoute(ctx context.Context, address string) (source, destination netip.Addr, err error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "udp4", address)
	if err != nil {
		return source, destination, err
	}
	getAddress := func(address net.Addr) netip.Addr { return address.(*net.UDPAddr).AddrPort().Addr().Unmap() }
	return getAddress(conn.LocalAddr()), getAddress(conn.RemoteAddr()), conn.Close()
}

func (r *replica) setNetworkRules(ctx context.Context, rules network.Rules) error {
	if r.proxy != nil {
		_, err := callChild(ctx, r.proxy, setProxyRules, rules)
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.filter == nil {
		return errors.New("the run was opened without network faults")
	}
	return r.filter.SetRules(rules)
}
