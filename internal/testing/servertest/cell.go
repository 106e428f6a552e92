// Package servertest runs cells inside the test process, where the race detector sees them and a test
// can inject disk and network faults. Package celltest runs real processes instead.
package servertest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const (
	defaultReplicaCount = 3
	// virtualLogSegmentBytes is small because each sync of an in-memory file copies the whole file.
	virtualLogSegmentBytes = 256 << 10
)

// Options configure a Cell.
type Options struct {
	// ReplicaCount is 3 by default.
	ReplicaCount int
	// Proxied passes peer traffic through proxies, which Cell.SetRules requires.
	Proxied bool
	// OnVirtualTime connects the replicas in memory, for a test that virtualtime.RunTest runs.
	OnVirtualTime bool
	// Configure, if set, changes the configuration of each replica.
	Configure func(*server.Config)
}

// Cell is a set of replicas on loopback ports. Its methods fail the test on any error.
type Cell struct {
	Replicas []*Replica
	// Gateways are the subscribers of AddGateway.
	Gateways []*Replica
	// Standbys are the members of AddStandby.
	Standbys []*Replica

	t           testing.TB
	environment server.Environment
	ports       *localcell.PortReservations
	proxies     []*network.Proxy
}

// New returns a cell whose replicas have not started. They are stopped when the test ends.
func New(t testing.TB, options Options) *Cell {
	t.Helper()
	cell, ports, peers := &Cell{t: t, environment: server.SystemEnvironment{}}, &localcell.PortReservations{},
		map[string]string{}
	cell.ports = ports
	t.Cleanup(func() { assert.NoError(t, ports.Close()) })
	if options.OnVirtualTime {
		cell.environment = virtualtime.NewEnvironment()
	}
	for index := range cmp.Or(options.ReplicaCount, defaultReplicaCount) {
		addresses, err := ports.ReserveAddresses()
		require.NoError(t, err)
		name := localcell.FormatReplicaName(index)
		peers[name] = addresses.PeerAddress
		if options.Proxied {
			proxyAddresses, err := ports.ReserveAddresses()
			require.NoError(t, err)
			peers[name] = proxyAddresses.PeerAddress
			cell.startProxy(name, peers[name], addresses.PeerAddress)
		}
		replica := newReplica(t, name, addresses, peers)
		replica.Environment = cell.environment
		if options.OnVirtualTime {
			// Insecure, because the kernel cannot identify the user of an in-memory connection.
			replica.Dial, replica.Insecure = cell.environment.Dial, true
			replica.Storage.LogSegmentBytes = virtualLogSegmentBytes
		}
		if options.Configure != nil {
			options.Configure(&replica.Config)
		}
		cell.Replicas = append(cell.Replicas, replica)
	}
	t.Cleanup(cell.Stop)
	return cell
}

// Start returns an initialized, healthy cell.
func Start(t testing.TB, options Options) *Cell {
	t.Helper()
	cell := New(t, options)
	cell.StartReplicas()
	cell.Initialize()
	return cell
}

// StartReplicas starts every replica.
func (c *Cell) StartReplicas() {
	for _, replica := range c.Replicas {
		replica.Start()
	}
}

// AddGateway returns a gateway that has not started, with the settings of the first replica and only the voters as
// peers.
func (c *Cell) AddGateway() *Replica {
	c.t.Helper()
	gateway := c.newSubscriber(localcell.FormatGatewayName(len(c.Gateways)), server.RoleGateway)
	c.Gateways = append(c.Gateways, gateway)
	return gateway
}

// AddStandby is AddGateway for a standby member, which SetRules can also cut off.
func (c *Cell) AddStandby() *Replica {
	c.t.Helper()
	standby := c.newSubscriber(localcell.FormatStandbyName(len(c.Standbys)), server.RoleStandby)
	standby.Peers = maps.Clone(standby.Peers)
	standby.Peers[standby.Name] = standby.PeerAddress
	if len(c.proxies) > 0 {
		c.ProxySubscriber(standby)
	}
	c.Standbys = append(c.Standbys, standby)
	return standby
}

// ProxySubscriber lets SetRules affect the connections to a gateway that has not started.
func (c *Cell) ProxySubscriber(member *Replica) {
	c.t.Helper()
	proxyAddresses, err := c.ports.ReserveAddresses()
	require.NoError(c.t, err)
	member.Peers = maps.Clone(member.Peers)
	member.Peers[member.Name] = proxyAddresses.PeerAddress
	c.startProxy(member.Name, proxyAddresses.PeerAddress, member.PeerAddress)
}

func (c *Cell) newSubscriber(name, role string) *Replica {
	c.t.Helper()
	addresses, err := c.ports.ReserveAddresses()
	require.NoError(c.t, err)
	first := c.Replicas[0]
	member := newReplica(c.t, name, addresses, first.Peers)
	member.Role, member.Environment, member.Dial, member.Insecure = role, c.environment, first.Dial, first.Insecure
	member.Timing, member.Storage.LogSegmentBytes = first.Timing, first.Storage.LogSegmentBytes
	return member
}

// Initialize forms the cell and waits until it is healthy.
func (c *Cell) Initialize() {
	c.t.Helper()
	ctx := celltest.NewContext(c.t)
	celltest.WaitUntil(c.t, func() error { return c.Replicas[0].InitializeCell(ctx) })
	c.WaitUntilHealthy()
}

// Stop stops the running replicas. If the test has failed, it first prints the end of each log.
func (c *Cell) Stop() {
	if c.t.Failed() {
		for _, replica := range slices.Concat(c.Replicas, c.Gateways, c.Standbys) {
			c.t.Logf("end of the log of replica %s:\n%s", replica.Name, celltest.FormatLogTail(replica.ReadLog()))
		}
	}
	for _, replica := range slices.Concat(c.Gateways, c.Standbys, c.Replicas) {
		replica.Stop()
	}
}

func (c *Cell) startProxy(name, address, backendAddress string) {
	listener, err := c.environment.Listen(c.t.Context(), address)
	require.NoError(c.t, err)
	proxy, result := network.NewProxy(name), make(chan error, 1)
	proxy.Dial = c.environment.Dial
	c.proxies = append(c.proxies, proxy)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		result <- proxy.Serve(ctx, listener, backendAddress, func(reader io.Reader) (string, error) {
			preamble, err := transport.ReadPreamble(reader)
			return preamble.From, err
		})
	}()
	c.t.Cleanup(func() {
		cancel()
		assert.NoError(c.t, <-result)
	})
}

// SetRules replaces the faults of the network between the replicas.
func (c *Cell) SetRules(rules ...network.Rule) {
	require.NotEmpty(c.t, c.proxies, "Options.Proxied is not set")
	for _, proxy := range c.proxies {
		proxy.SetRules(rules)
	}
}

// Names returns the name of every replica.
func (c *Cell) Names() (names []string) {
	for _, replica := range c.Replicas {
		names = append(names, replica.Name)
	}
	return names
}

// Endpoints returns the client address of every replica.
func (c *Cell) Endpoints() (endpoints []string) {
	for _, replica := range c.Replicas {
		endpoints = append(endpoints, replica.ClientAddress)
	}
	return endpoints
}

// NewClient returns a client in the cell's environment, which is aborted when the test ends.
func (c *Cell) NewClient(endpoints ...string) *client.Client {
	c.t.Helper()
	return c.NewClientWithDialer(c.environment.Dial, endpoints...)
}

// NewClientWithDialer is NewClient with another client.Config.Dialer.
func (c *Cell) NewClientWithDialer(
	dial func(ctx context.Context, address string) (net.Conn, error), endpoints ...string,
) *client.Client {
	c.t.Helper()
	connected, err := c.TryNewClient(dial, endpoints...)
	require.NoError(c.t, err)
	return connected
}

// TryNewClient is NewClientWithDialer for a test that expects an error.
func (c *Cell) TryNewClient(
	dial func(ctx context.Context, address string) (net.Conn, error), endpoints ...string,
) (*client.Client, error) {
	ctx := clock.WithReader(celltest.NewContext(c.t), c.environment.ReadClock)
	connected, err := client.New(ctx, client.Config{Endpoints: endpoints, Dialer: dial})
	if err == nil {
		c.t.Cleanup(connected.Abort)
	}
	return connected, err
}

// WaitUntilHealthy waits until the running replicas are ready and follow one primary.
func (c *Cell) WaitUntilHealthy() (primary *Replica, backups []*Replica) {
	c.t.Helper()
	return c.WaitUntilHealthyWithout(nil)
}

// WaitUntilHealthyWithout is like WaitUntilHealthy, but treats excluded as stopped.
func (c *Cell) WaitUntilHealthyWithout(excluded *Replica) (primary *Replica, backups []*Replica) {
	c.t.Helper()
	ctx := celltest.NewContext(c.t)
	celltest.WaitUntil(c.t, func() error {
		primary, backups = nil, nil
		primaryNames := map[string]bool{}
		for _, replica := range c.Replicas {
			if replica == excluded || replica.cancel == nil {
				continue
			}
			status, err := replica.GetStatus(ctx)
			switch {
			case err != nil:
				return err
			case !status.Ready:
				return fmt.Errorf("replica %s is not ready: %s", replica.Name, status.Problem)
			case status.Primary == replica.Name:
				primary = replica
			default:
				backups = append(backups, replica)
			}
			primaryNames[status.Primary] = true
		}
		if primary == nil || len(primaryNames) != 1 {
			return fmt.Errorf("the replicas follow %v", primaryNames)
		}
		return nil
	})
	return primary, backups
}
