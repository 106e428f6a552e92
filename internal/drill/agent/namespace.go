package agent

import (
	"context"
	"net/rpc"
	"os"
	"path/filepath"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// NamespaceCommand is the hidden subcommand of "drill" that runs an agent for the runner that started it.
const NamespaceCommand = "namespace-agent"

// The variables through which NamespaceCommand receives its Config.
const (
	serverExecutableVariable = "DRILL_AGENT_SERVER_BINARY"
	dataDirectoryVariable    = "DRILL_AGENT_DATA_DIR"
	resultDirectoryVariable  = "DRILL_AGENT_RESULT_DIR"
)

// The ports of a replica in a namespace, which lie below the ephemeral ones.
const firstNamespacePort, lastNamespacePort = 12000, 13999

// StartInNamespace starts an agent process on host, and returns its connection. Closing the connection ends the
// agent's run. waitForExit returns once the agent has removed its processes and files.
func StartInNamespace(
	config Config, host network.Host, name string,
) (client *rpc.Client, waitForExit func() error, err error) {
	logPath := filepath.Join(config.ResultDirectory, logDirectory, name+".log")
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return nil, nil, err
	}
	started, err := startChildProcess(name, localcell.ProcessConfig{
		Executable: config.Executable, Arguments: []string{"drill", NamespaceCommand}, LogPath: logPath,
		PrepareThread: host.EnterOnThread,
		Environment: []string{
			serverExecutableVariable + "=" + config.ServerExecutable,
			dataDirectoryVariable + "=" + config.DataDirectory,
			resultDirectoryVariable + "=" + config.ResultDirectory,
		},
	})
	if err != nil {
		return nil, nil, err
	}
	return started.client, func() error { return started.stop(context.Background()) }, nil
}

// RunNamespaceProcess is the main function of NamespaceCommand.
func RunNamespaceProcess(ctx context.Context, systems []system.System) error {
	ctx, conn, err := connectToParent(ctx)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return NewServer(Config{
		Systems: systems, Executable: executable, ServerExecutable: os.Getenv(serverExecutableVariable),
		DataDirectory: os.Getenv(dataDirectoryVariable), ResultDirectory: os.Getenv(resultDirectoryVariable),
		FirstPort: firstNamespacePort, LastPort: lastNamespacePort,
	}).ServeConnection(ctx, conn, 0)
}
