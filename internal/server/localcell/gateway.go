package localcell

import (
	"context"
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// FormatGatewayName returns the name of the gateway-only member at index: g1, g2 and so on.
func FormatGatewayName(index int) string { return fmt.Sprintf("g%d", index+1) }

// FormatStandbyName returns the name of the standby member at index: s1, s2 and so on.
func FormatStandbyName(index int) string { return fmt.Sprintf("s%d", index+1) }

// AddGateway starts the next gateway-only member, adds it to the cell unless it is a member already, and waits
// until it is ready. Zero addresses select free loopback ports. It must not run concurrently with other methods of c.
func (c *Cell) AddGateway(ctx context.Context, addresses Addresses) (gateway *Replica, err error) {
	gateway, err = c.StartGateway(ctx, addresses)
	if err != nil {
		return nil, err
	}
	name, addresses := gateway.Name, gateway.Addresses
	addition := &wire.Administer{Action: wire.Administer_ADD_MEMBER, Name: name, PeerAddress: addresses.PeerAddress, GatewayOnly: true}
	err = WaitUntil(ctx, "add the gateway-only member "+name, func() error {
		response, err := c.Replicas[0].Call(ctx, &wire.Request{Operation: &wire.Request_Administer{Administer: addition}})
		if err != nil {
			return err
		}
		return ConvertError(response.GetError())
	})
	if err != nil {
		return nil, err
	}
	return gateway, c.WaitUntilHealthy(ctx)
}

// StartGateway is AddGateway without the addition, and waits only until the process listens. arguments override the
// other flags of the process.
func (c *Cell) StartGateway(
	ctx context.Context, addresses Addresses, arguments ...string,
) (gateway *Replica, err error) {
	if addresses == (Addresses{}) {
		addresses, err = c.ports.ReserveAddresses()
		if err != nil {
			return nil, err
		}
	}
	name := FormatGatewayName(len(c.Gateways))
	peers := append(c.listPeers(len(c.Replicas)), name+"="+addresses.PeerAddress)
	gateway, err = c.startMember(name, addresses, peers, arguments...)
	if err != nil {
		return nil, err
	}
	c.Gateways = append(c.Gateways, gateway)
	return gateway, gateway.WaitUntilListening(ctx)
}
