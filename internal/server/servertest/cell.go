// Package servertest runs cells inside the test process, where the race detector sees them and a test
// can inject disk and network faults. Package celltest runs real processes instead.
package servertest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/celltest"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/localcell"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/transport"
)

const defaultReplicaCount = 3

// Options configure a Cell.
type Options struct {
	// ReplicaCount is 3 by default.
	ReplicaCount int
	// Proxied passes peer traffic through proxies, which Cell.SetRules requires.
	Proxied bool
	// Configure, if set, changes the configuration of each replica.
	Configure func(*server.Config)
}

// Cell is a set of replicas on loopback ports. Its methods fail the test on any error.
type Cell struct {
	Replicas []*Replica

	t       testing.TB
	proxies []*network.Proxy
}

// New returns a cell whose replicas have not started. They are stopped when the test ends.
func New(t testing.TB, options Options) *Cell {
	t.Helper()
	cell, ports, peers := &Cell{t: t}, &localcell.PortReservations{}, map[string]string{}
	t.Cleanup(func() { assert.NoError(t, ports.Close()) })
	for index := range cmp.Or(options.ReplicaCount, defaultReplicaCount) {
		addresses, err := ports.ReserveAddresses()
		require.NoError(t, err)
		name := localcell.FormatReplicaName(index)
		peers[name] = addresses.PeerAddress
		if options.Proxied {
			peers[name] = cell.startProxy(name, addresses.PeerAddress)
		}
		replica := newReplica(t, name, addresses, peers)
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
		for _, replica := range c.Replicas {
			log := replica.ReadLog()
			c.t.Logf("end of the log of replica %s:\n%s", replica.Name, log[max(0, len(log)-logTailBytes):])
		}
	}
	for _, replica := range c.Replicas {
		replica.Stop()
	}
}

func (c *Cell) startProxy(name, backendAddress string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	proxy, result := network.NewProxy(name), make(chan error, 1)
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
	return listener.Addr().String()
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
