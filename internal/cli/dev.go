//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/base/shellword"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/server/localcell"
)

const (
	maxDevReplicaCount = 9
	maxDevGatewayCount = 50
	// Gateway-only member N has the ports of replica N plus this offset.
	devGatewayPortOffset = 10
	// Replica N listens for HTTP and for peers on its client port plus these offsets.
	devHTTPPortOffset = 100
	devPeerPortOffset = 200
	devStartTimeout   = time.Minute
)

func getDevAddresses(basePort, replicaCount int) []localcell.Addresses {
	addresses := make([]localcell.Addresses, replicaCount)
	for index := range addresses {
		addresses[index] = localcell.Addresses{
			ClientAddress: formatDevAddress(basePort, index),
			HTTPAddress:   formatDevAddress(basePort+devHTTPPortOffset, index),
			PeerAddress:   formatDevAddress(basePort+devPeerPortOffset, index),
		}
	}
	return addresses
}

type devFlags struct {
	replicaCount  int
	gatewayCount  int
	dataDirectory string
	basePort      int
	isInsecure    bool
}

func newDevCommand() *cobra.Command {
	var flags devFlags
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cell, one process per replica, until Ctrl-C",
		Long: "Run a local cell, one process per replica, until Ctrl-C. Client commands find it by default.\n\n" +
			"A replica that you kill stays down, and the command that restarts it is printed.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			queueStandardError(command)
			return runDevCell(command.Context(), newPrinter(command), flags)
		},
	}
	command.Flags().IntVar(&flags.replicaCount, "replicas", defaultDevReplicaCount, "number of replicas")
	command.Flags().IntVar(&flags.gatewayCount, "gateways", 0, "number of gateway-only members; member N has the ports of replica N + 10")
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "keep the data and the logs in this `directory` (default: temporary, deleted at exit)")
	command.Flags().IntVar(&flags.basePort, "base-port", defaultDevBasePort,
		"replica N listens on this `port` + N for clients, + 100 + N for HTTP and + 200 + N for peers; 0 selects free ports")
	command.Flags().BoolVar(&flags.isInsecure, "insecure", false, "where the kernel cannot tell local users apart, run anyway and serve all of them")
	registerJSONFlag(command)
	return command
}

func (f *devFlags) validate() error {
	maxBasePort := math.MaxUint16 - devPeerPortOffset - maxDevReplicaCount
	if f.gatewayCount > 0 {
		maxBasePort = math.MaxUint16 - devPeerPortOffset - devGatewayPortOffset - f.gatewayCount
	}
	switch {
	case f.replicaCount < 1 || f.replicaCount > maxDevReplicaCount:
		return newUsageError("--replicas is %d, expected 1 to %d", f.replicaCount, maxDevReplicaCount)
	case f.gatewayCount < 0 || f.gatewayCount > maxDevGatewayCount:
		return newUsageError("--gateways is %d, expected 0 to %d", f.gatewayCount, maxDevGatewayCount)
	case f.basePort < 0 || f.basePort > maxBasePort:
		return newUsageError("--base-port is %d, expected 0 to %d", f.basePort, maxBasePort)
	case f.basePort == 0 && f.dataDirectory != "":
		return newUsageError("--data-dir requires a --base-port other than 0, because a cell stores its peer addresses")
	}
	return nil
}

// recordLayout stores the flags that determine the membership in the data directory, and fails if the
// directory was created with others. The replicas would wait for the stored members instead.
func (f *devFlags) recordLayout() error {
	path := filepath.Join(f.dataDirectory, "dev-flags")
	layout := fmt.Sprintf("--replicas %d --base-port %d", f.replicaCount, f.basePort)
	if f.gatewayCount > 0 {
		layout += fmt.Sprintf(" --gateways %d", f.gatewayCount)
	}
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(stored) == 0 {
		return errors.Join(os.MkdirAll(f.dataDirectory, 0o700), os.WriteFile(path, []byte(layout), 0o600))
	}
	if err == nil && string(stored) != layout {
		return newUsageError("the cell in %s was created with %s; use these flags or another --data-dir", f.dataDirectory, stored)
	}
	return err
}

// checkPortsAreFree keeps this command from mistaking a running cell for the one that it starts.
func checkPortsAreFree(replicas []localcell.Addresses) error {
	for _, replica := range replicas {
		for _, address := range []string{replica.ClientAddress, replica.HTTPAddress, replica.PeerAddress} {
			listener, err := net.Listen("tcp", address)
			if err == nil {
				err = listener.Close()
			}
			if err != nil {
				return addHint(err, "If another 'lockcell dev' is running, stop it or choose another --base-port.")
			}
		}
	}
	return nil
}

func runDevCell(ctx context.Context, output *printer, flags devFlags) (err error) {
	if err := flags.validate(); err != nil {
		return err
	}
	if err := localuser.CheckSupport(); err != nil {
		if !flags.isInsecure {
			return fmt.Errorf("every user of this machine would have access to the cell; accept that with --insecure: %w", err)
		}
		output.printNote("the replicas run with --insecure, so every user of this machine has access to the cell: %v", err)
	}
	var addresses []localcell.Addresses
	gatewayAddresses := make([]localcell.Addresses, flags.gatewayCount)
	if flags.basePort != 0 {
		addresses = getDevAddresses(flags.basePort, flags.replicaCount)
		gatewayAddresses = getDevAddresses(flags.basePort+devGatewayPortOffset, flags.gatewayCount)
		if err := checkPortsAreFree(slices.Concat(addresses, gatewayAddresses)); err != nil {
			return err
		}
	}
	if flags.dataDirectory == "" {
		if flags.dataDirectory, err = os.MkdirTemp("", "lockcell-dev-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(flags.dataDirectory)) }()
	}
	if err := flags.recordLayout(); err != nil {
		return err
	}
	startCtx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cell, err := localcell.Start(startCtx, localcell.Config{Directory: flags.dataDirectory, ReplicaCount: flags.replicaCount, Addresses: addresses})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cell.Close()) }()
	for _, addresses := range gatewayAddresses {
		if _, err := cell.AddGateway(startCtx, addresses); err != nil {
			return err
		}
	}
	if err := printDevCell(output, cell, flags); err != nil {
		return err
	}
	reportReplicaExits(ctx, output, cell)
	return nil
}

type devReplica struct {
	Name          string `json:"name"`
	ProcessID     int    `json:"pid"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
	LogFile       string `json:"log_file"`
	// Command restarts the replica.
	Command []string `json:"command"`
}

func describeDevReplica(replica *localcell.Replica) devReplica {
	return devReplica{
		Name: replica.Name, ProcessID: replica.Process().ID(), ClientAddress: replica.ClientAddress, HTTPAddress: replica.HTTPAddress,
		LogFile: replica.LogPath, Command: append([]string{replica.Executable}, replica.Arguments...),
	}
}

func printDevCell(output *printer, cell *localcell.Cell, flags devFlags) error {
	var members []devReplica
	for _, member := range cell.ListMembers() {
		members = append(members, describeDevReplica(member))
	}
	result := map[string]any{"replicas": members[:len(cell.Replicas)], "gateways": members[len(cell.Replicas):]}
	return output.printResult(result, func() {
		output.printRow("NAME", "PID", "CLIENT", "HTTP", "LOG")
		for _, replica := range members {
			output.printRow(replica.Name, replica.ProcessID, replica.ClientAddress, "http://"+replica.HTTPAddress, replica.LogFile)
		}
		output.printLine("")
		output.printLine("The cell is ready; Ctrl-C stops it. Open an HTTP address for the status page, or try:")
		if flags.basePort != defaultDevBasePort {
			output.printLine("  export LOCKCELL_ENDPOINTS=%s", strings.Join(cell.Endpoints(), ","))
		}
		output.printLine("  echo hello | lockcell put /greeting && lockcell get /greeting")
	})
}

// reportReplicaExits returns when ctx ends.
func reportReplicaExits(ctx context.Context, output *printer, cell *localcell.Cell) {
	exited := make(chan *localcell.Replica, len(cell.ListMembers()))
	for _, replica := range cell.ListMembers() {
		go func() {
			<-replica.Process().Exited()
			exited <- replica
		}()
	}
	for {
		select {
		case replica := <-exited:
			output.printNote("replica %s exited; to restart it, run: %s", replica.Name, shellword.Join(describeDevReplica(replica).Command))
		case <-ctx.Done():
			return
		}
	}
}
