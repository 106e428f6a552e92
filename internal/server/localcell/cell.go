// Package localcell runs a cell as `lockcell serve` child processes that die with their parent.
package localcell

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/rookline/lockcell/internal/storage/continuity"
)

// Config describes a local cell.
type Config struct {
	// Executable is the lockcell binary. The default is the running program.
	Executable string
	// Directory receives the data directory NAME and the log NAME.log of each replica. A cell that
	// already exists there is restarted, which requires the same Addresses.
	Directory    string
	ReplicaCount int
	// Addresses are the addresses of the first replicas. The others get free loopback ports.
	Addresses []Addresses
	// GetArguments, if set, returns additional serve flags for a replica, such as its TLS files.
	GetArguments func(name string) []string
	// Environment holds additional NAME=VALUE entries for every replica.
	Environment []string
	// TLS is the client configuration of an operator if the replicas use TLS, and nil otherwise.
	TLS *tls.Config
}

// Cell is a set of replica processes on this machine.
type Cell struct {
	// Replicas are named by FormatReplicaName.
	Replicas []*Replica
	// Gateways are the gateway-only members that AddGateway started.
	Gateways []*Replica

	config Config
	ports  PortReservations
}

// FormatReplicaName returns the name of the replica at index: r1, r2 and so on.
func FormatReplicaName(index int) string { return fmt.Sprintf("r%d", index+1) }

// Start starts the replicas, initializes the cell if it is new and waits until every replica is
// ready. ctx limits only the start; Close stops the cell.
func Start(ctx context.Context, config Config) (*Cell, error) {
	cell, err := StartUninitialized(ctx, config)
	if err != nil {
		return nil, err
	}
	if err = cell.Initialize(ctx); err == nil {
		err = cell.WaitUntilHealthy(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cell.Close())
	}
	return cell, nil
}

// StartUninitialized starts the replicas and waits until each of them answers a status request.
func StartUninitialized(ctx context.Context, config Config) (*Cell, error) {
	if config.ReplicaCount < 1 {
		return nil, fmt.Errorf("replica count is %d, expected at least 1", config.ReplicaCount)
	}
	cell := &Cell{config: config}
	if err := cell.startReplicas(ctx); err != nil {
		return nil, errors.Join(err, cell.Close())
	}
	return cell, nil
}

func (c *Cell) startReplicas(ctx context.Context) (err error) {
	if c.config.Executable == "" {
		if c.config.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.config.Directory, 0o700); err != nil {
		return err
	}
	if err := c.reserveAddresses(c.config.ReplicaCount); err != nil {
		return err
	}
	for range c.config.ReplicaCount {
		if _, err := c.startNextReplica(c.config.ReplicaCount); err != nil {
			return err
		}
	}
	for _, replica := range c.Replicas {
		if err := replica.WaitUntilListening(ctx); err != nil {
			return err
		}
	}
	return nil
}

// AddReplica starts one more replica with an empty data directory. It does not change the
// membership of the cell, and must not run concurrently with other methods of c.
func (c *Cell) AddReplica(ctx context.Context) (*Replica, error) {
	if err := c.reserveAddresses(len(c.Replicas) + 1); err != nil {
		return nil, err
	}
	replica, err := c.startNextReplica(len(c.Replicas) + 1)
	if err != nil {
		return nil, err
	}
	return replica, replica.WaitUntilListening(ctx)
}

func (c *Cell) reserveAddresses(replicaCount int) error {
	for len(c.config.Addresses) < replicaCount {
		addresses, err := c.ports.ReserveAddresses()
		if err != nil {
			return err
		}
		c.config.Addresses = append(slices.Clip(c.config.Addresses), addresses)
	}
	return nil
}

// startNextReplica starts a replica whose --peers flag lists the first peerCount replicas.
func (c *Cell) startNextReplica(peerCount int) (*Replica, error) {
	index := len(c.Replicas)
	replica, err := c.startMember(FormatReplicaName(index), c.config.Addresses[index], c.listPeers(peerCount))
	if err != nil {
		return nil, err
	}
	c.Replicas = append(c.Replicas, replica)
	return replica, nil
}

func (c *Cell) listPeers(peerCount int) (peers []string) {
	for index, addresses := range c.config.Addresses[:peerCount] {
		peers = append(peers, FormatReplicaName(index)+"="+addresses.PeerAddress)
	}
	return peers
}

func (c *Cell) startMember(name string, addresses Addresses, peers []string, overrides ...string) (*Replica, error) {
	dataDirectory := filepath.Join(c.config.Directory, name)
	arguments := BuildServeArguments(name, dataDirectory, addresses, peers)
	if c.config.GetArguments != nil {
		arguments = append(arguments, c.config.GetArguments(name)...)
	}
	arguments = append(arguments, overrides...)
	replica := &Replica{
		Name: name, Addresses: addresses, DataDirectory: dataDirectory,
		ProcessConfig: ProcessConfig{
			Executable: c.config.Executable, Arguments: arguments, Environment: c.config.Environment, LogPath: dataDirectory + ".log",
		},
		connection: NewConnection(addresses.ClientAddress, c.config.TLS),
	}
	return replica, replica.Start()
}

// ListMembers returns the replicas, and then the gateway-only members.
func (c *Cell) ListMembers() []*Replica { return slices.Concat(c.Replicas, c.Gateways) }

// Endpoints returns the client address of every replica.
func (c *Cell) Endpoints() []string {
	endpoints := make([]string, len(c.Replicas))
	for index, replica := range c.Replicas {
		endpoints[index] = replica.ClientAddress
	}
	return endpoints
}

// Initialize forms the cell unless it exists already.
func (c *Cell) Initialize(ctx context.Context) error {
	return WaitUntil(ctx, "initialize the cell", func() error { return c.Replicas[0].connection.InitializeCell(ctx) })
}

// Close kills every replica, removes its continuity record and releases the ports. The data directories remain.
func (c *Cell) Close() error {
	var err error
	for _, replica := range c.ListMembers() {
		err = errors.Join(err, replica.Kill(), replica.connection.Close(), continuity.RemoveFiles(continuity.DefaultDirectory, replica.DataDirectory))
	}
	return errors.Join(err, c.ports.Close())
}
