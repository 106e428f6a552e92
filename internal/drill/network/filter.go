package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	loopbackInterfaceIndex = 1

	sourceAddressOffset   = 12
	sourcePortOffset      = 0
	destinationPortOffset = 2
	tcpFlagsOffset        = 13

	synFlag = 0x02
	// streamFlags are FIN, RST and PSH, which the last segment of every write has.
	streamFlags = 0x0d
)

// Endpoint is a replica or, without ports, a worker machine as the kernel sees it.
type Endpoint struct {
	Name string
	// Address is an IPv4 address that no other replica and no worker uses.
	Address                netip.Addr
	PeerPorts, ClientPorts []int
}

// Filter drops the packets of one replica with nftables, and requires CAP_NET_ADMIN. Its rules are
// in a table of their own, match only the TCP ports of the drill and disappear with the process,
// even after SIGKILL. Clients on the loopback interface, such as the agent, are exempt.
//
// Packets between replicas are dropped at the receiver, so that the sender's TCP backs off as it
// would on a real network. Every replica of the cell therefore needs a Filter.
type Filter struct {
	*ownedTable
	input, output *nftables.Chain
	local         Endpoint
	peers         []Endpoint
}

// NewFilter creates an empty table for the replica local. peers may include local.
func NewFilter(local Endpoint, peers []Endpoint) (*Filter, error) {
	table, err := createOwnedTable(nftables.TableFamilyIPv4, fmt.Sprintf("lockcell_drill_%d", local.PeerPorts[0]))
	if err != nil {
		return nil, err
	}
	filter := &Filter{ownedTable: table, local: local, peers: peers}
	filter.input = filter.addChain("input", nftables.ChainHookInput)
	filter.output = filter.addChain("output", nftables.ChainHookOutput)
	if err := filter.commitChanges(); err != nil {
		return nil, errors.Join(err, filter.Close())
	}
	return filter, nil
}

func (f *Filter) addChain(name string, hook *nftables.ChainHook) *nftables.Chain {
	return f.conn.AddChain(&nftables.Chain{
		Name: name, Table: f.table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
	})
}

// SetRules atomically replaces the faults. It leaves delays, limits and the zones of workers to a Shaper,
// and must not be called concurrently.
func (f *Filter) SetRules(rules Rules) error {
	f.conn.FlushTable(f.table)
	for _, peer := range f.peers {
		inboundLoss := getLossPercent(rules, peer.Name, f.local.Name)
		isFromPeer := matchPayload(expr.PayloadBaseNetworkHeader, sourceAddressOffset, peer.Address.AsSlice())
		// One connection carries both directions, so a one-way fault spares the pure acknowledgements of the other.
		var dialerFlags, acceptorFlags byte
		if getLossPercent(rules, f.local.Name, peer.Name) < inboundLoss {
			dialerFlags, acceptorFlags = streamFlags|synFlag, streamFlags
		}
		f.addDropRules(f.input, slices.Concat(isFromPeer, matchAnyFlag(dialerFlags)), destinationPortOffset, f.local.PeerPorts, inboundLoss)
		f.addDropRules(f.input, slices.Concat(isFromPeer, matchAnyFlag(acceptorFlags)), sourcePortOffset, peer.PeerPorts, inboundLoss)
	}
	f.addDropRules(f.input, matchExternalInterface(expr.MetaKeyIIF), destinationPortOffset, f.local.ClientPorts,
		getLossPercent(rules, Clients, f.local.Name))
	f.addDropRules(f.output, matchExternalInterface(expr.MetaKeyOIF), sourcePortOffset, f.local.ClientPorts,
		getLossPercent(rules, f.local.Name, Clients))
	return f.commitChanges()
}

func getLossPercent(rules Rules, from, to string) int {
	condition := rules.GetCondition(from, to)
	if condition.IsDropping {
		return 100
	}
	return condition.LossPercent
}

// addDropRules drops lossPercent of the TCP packets that satisfy match and have one of ports at portOffset.
func (f *Filter) addDropRules(chain *nftables.Chain, match []expr.Any, portOffset uint32, ports []int, lossPercent int) {
	if lossPercent == 0 {
		return
	}
	var action []expr.Any
	if lossPercent < 100 {
		// The comparison is by bytes, which is correct in either byte order for numbers below 256.
		action = []expr.Any{
			&expr.Numgen{Register: 1, Modulus: 100, Type: unix.NFT_NG_RANDOM},
			&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, uint32(lossPercent))},
		}
	}
	action = append(action, &expr.Verdict{Kind: expr.VerdictDrop})
	for _, port := range ports {
		hasPort := matchPayload(expr.PayloadBaseTransportHeader, portOffset, binary.BigEndian.AppendUint16(nil, uint16(port)))
		expressions := slices.Concat(match, matchTCP(), hasPort, action)
		f.conn.AddRule(&nftables.Rule{Table: f.table, Chain: chain, Exprs: expressions})
	}
}

func matchPayload(base expr.PayloadBase, offset uint32, value []byte) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: base, Offset: offset, Len: uint32(len(value))},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value},
	}
}

// matchAnyFlag matches every packet if tcpFlags is 0.
func matchAnyFlag(tcpFlags byte) []expr.Any {
	if tcpFlags == 0 {
		return nil
	}
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: tcpFlagsOffset, Len: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{tcpFlags}, Xor: []byte{0}},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{0}},
	}
}

func matchExternalInterface(key expr.MetaKey) []expr.Any {
	return matchMeta(key, expr.CmpOpNeq, binary.NativeEndian.AppendUint32(nil, loopbackInterfaceIndex))
}

func matchTCP() []expr.Any {
	return matchMeta(expr.MetaKeyL4PROTO, expr.CmpOpEq, []byte{unix.IPPROTO_TCP})
}

func matchMeta(key expr.MetaKey, operator expr.CmpOp, value []byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: operator, Register: 1, Data: value}}
}
