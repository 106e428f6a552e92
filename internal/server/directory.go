package server

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// advertisementInterval bounds the time that a lost message or a change of the membership leaves a directory outdated.
	advertisementInterval = time.Second
	// advertisementRetryInterval applies while the directory lacks this member's addresses.
	advertisementRetryInterval = 100 * time.Millisecond
)

// directoryExchange maintains the wire.MemberDirectory of the Raft members, to which the node adds the subscribers. Each member advertises its
// addresses to the primary, which sends the directory to the members that have another one.
//
// The directory is a hint that clients verify, so it is neither replicated nor stored; see
// journal/decisions/discovery.md.
type directoryExchange struct {
	// own is immutable.
	own *wire.MemberAddresses
	// current holds an immutable directory, or nil before the first. Only the node loop replaces it.
	current atomic.Pointer[wire.MemberDirectory]
	send    func(peer string, message *peerwire.PeerMessage)
}

func (s *server) newDirectoryExchange(ports *listeners) *directoryExchange {
	return &directoryExchange{send: nodeEffects{s}.Send, own: &wire.MemberAddresses{
		Name:          s.config.Name,
		Zone:          s.config.Zone,
		ClientAddress: cmp.Or(s.config.AdvertisedClientAddress, s.config.deriveAdvertisedAddress(s.config.ClientAddress, ports.client.Addr())),
		HttpAddress:   cmp.Or(s.config.AdvertisedHTTPAddress, s.config.deriveAdvertisedAddress(s.config.HTTPAddress, ports.http.Addr())),
	}}
}

// deriveAdvertisedAddress returns the address for clients of a listener that was configured as listenAddress.
func (c *Config) deriveAdvertisedAddress(listenAddress string, listening net.Addr) string {
	host, port, _ := net.SplitHostPort(listening.String())
	switch {
	case net.ParseIP(host).IsUnspecified():
		host, _, _ = net.SplitHostPort(c.Peers[c.Name])
	case c.Credentials != nil:
		// HTTP clients compare the host with the certificate, which may have only the name and not its IP address.
		host, _, _ = net.SplitHostPort(listenAddress)
	}
	return net.JoinHostPort(host, port)
}

func (s *server) runAdvertisements(ctx context.Context) {
	for interval := advertisementRetryInterval; clock.Sleep(ctx, interval) == nil; {
		interval = advertisementInterval
		if !s.directory.isListed(s.directory.own) {
			interval = advertisementRetryInterval
		}
		s.inbox.Put(node.Func(s.directory.advertise))
	}
}

func (d *directoryExchange) isListed(member *wire.MemberAddresses) bool {
	listed := d.current.Load().FindMember(member.Name)
	return listed.GetClientAddress() == member.ClientAddress && listed.GetHttpAddress() == member.HttpAddress &&
		listed.GetZone() == member.Zone
}

// advertise does nothing until the replica has caught up, so a new member gets no client before it can serve.
func (d *directoryExchange) advertise(n *node.Node) {
	core := n.Core()
	switch {
	case core == nil || core.Primary() == "" || core.IsStale():
	case !core.IsPrimary():
		advertisement := &peerwire.Advertisement{Member: d.own, DirectoryChecksum: d.current.Load().GetChecksum()}
		d.sendMessage(n, core.Primary(), &peerwire.PeerMessage{Advertisement: advertisement, MemberDirectory: d.current.Load()})
	case d.current.Load() != nil || countRaftMembers(core.Membership()) == 1:
		// A primary without a directory waits for that of another member, because its own would lack all their addresses.
		d.rebuild(n, d.own)
	}
}

func countRaftMembers(membership *peerwire.Membership) (count int) {
	for _, member := range membership.GetMembers() {
		if !member.IsSubscriber {
			count++
		}
	}
	return count
}

// receive handles a message that has an advertisement or a directory.
func (d *directoryExchange) receive(n *node.Node, peer string, message *peerwire.PeerMessage) {
	core, advertisement := n.Core(), message.Advertisement
	switch {
	case core == nil || message.CellId != core.CellID():
	case message.MemberDirectory != nil && peer == core.Primary():
		d.publish(n, message.MemberDirectory)
	case !core.IsPrimary() || advertisement.GetMember().GetName() != peer:
	case d.current.Load() == nil && message.MemberDirectory != nil:
		d.publish(n, message.MemberDirectory)
	case !d.isListed(advertisement.Member):
		d.rebuild(n, advertisement.Member)
	case advertisement.DirectoryChecksum != d.current.Load().GetChecksum():
		d.sendMessage(n, peer, &peerwire.PeerMessage{MemberDirectory: d.current.Load()})
	}
}

// rebuild makes the primary's directory match the membership and advertised, and sends it to all members if it changed.
func (d *directoryExchange) rebuild(n *node.Node, advertised *wire.MemberAddresses) {
	previous, membership := d.current.Load(), n.Core().Membership()
	next := &wire.MemberDirectory{MembershipVersion: membership.GetVersion()}
	for _, member := range membership.GetMembers() {
		known := previous.FindMember(member.Name)
		if member.Name == advertised.Name {
			known = advertised
		}
		next.Members = append(next.Members, &wire.MemberAddresses{
			Name: member.Name, GatewayOnly: member.GatewayOnly, Zone: known.GetZone(),
			ClientAddress: known.GetClientAddress(), HttpAddress: known.GetHttpAddress(),
		})
	}
	next.SetChecksum()
	if next.Checksum == previous.GetChecksum() {
		return
	}
	d.publish(n, next)
	for _, member := range next.Members {
		if member.Name != d.own.Name {
			d.sendMessage(n, member.Name, &peerwire.PeerMessage{MemberDirectory: next})
		}
	}
}

func (d *directoryExchange) publish(n *node.Node, directory *wire.MemberDirectory) {
	d.current.Store(directory)
	n.SetMemberDirectory(directory)
}

// sendMessage sets FromId because a replica that predates these messages still records it as the sender's Raft ID.
func (d *directoryExchange) sendMessage(n *node.Node, peer string, message *peerwire.PeerMessage) {
	message.CellId, message.FromId = n.Core().CellID(), n.Core().RaftID()
	d.send(peer, message)
}

// addAddresses sets the advertised addresses of the members in status.
func addAddresses(status *wire.ReplicaStatus, directory *wire.MemberDirectory) {
	for _, member := range status.Members {
		listed := directory.FindMember(member.Name)
		member.ClientAddress, member.HttpAddress = listed.GetClientAddress(), listed.GetHttpAddress()
		member.Zone = listed.GetZone()
	}
}
