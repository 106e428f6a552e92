// Command lockcell-bench runs lockcell's drill against lockcell, etcd, ZooKeeper and an echo server.
package main

import (
	"context"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/bench/internal/breadth"
	"github.com/rookline/lockcell/bench/internal/echo"
	"github.com/rookline/lockcell/bench/internal/etcd"
	"github.com/rookline/lockcell/bench/internal/matrix"
	"github.com/rookline/lockcell/bench/internal/probe"
	"github.com/rookline/lockcell/bench/internal/zookeeper"
	"github.com/rookline/lockcell/internal/drill/command"
	"github.com/rookline/lockcell/internal/drill/lockcellsystem"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/server/localcell"
)

func main() {
	// etcd installs its own signal handlers.
	if len(os.Args) > 1 && os.Args[1] == etcd.ServerCommand {
		etcd.RunServer(os.Args[2:])
	}
	executable, err := os.Executable()
	cobra.CheckErr(err)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if newRootCommand(executable).ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newRootCommand(executable string) *cobra.Command {
	lockcellBinary := filepath.Join(filepath.Dir(executable), "lockcell")
	systems := []system.System{
		lockcellSystem{benchBinary: executable, lockcellBinary: lockcellBinary},
		etcd.System{}, etcd.System{IsTuned: true},
		zookeeper.System{}, zookeeper.System{IsTuned: true},
		echo.System{},
	}
	root := &cobra.Command{Use: "lockcell-bench", Short: "Compare lockcell with etcd and ZooKeeper", SilenceUsage: true}
	root.AddCommand(
		command.New(command.Config{Systems: systems}),
		matrix.NewCompareCommand(systems), matrix.NewPeakCommand(systems), matrix.NewTableCommand(),
		breadth.NewCommand(lockcellBinary), probe.NewCommand(), newEchoServerCommand(),
	)
	return root
}

// lockcellSystem starts replicas from the lockcell binary beside this program, unless --server-binary
// names another.
type lockcellSystem struct {
	lockcellsystem.System
	benchBinary, lockcellBinary string
}

func (s lockcellSystem) BuildProcess(launch system.Launch) (localcell.ProcessConfig, error) {
	if launch.Executable == s.benchBinary {
		launch.Executable = s.lockcellBinary
	}
	return s.System.BuildProcess(launch)
}

func newEchoServerCommand() *cobra.Command {
	return &cobra.Command{
		Use: echo.ServerCommand + " HOST:PORT...", Short: "Answer the requests of probe round-trip",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, addresses []string) error {
			servers, ctx := errgroup.WithContext(command.Context())
			for _, address := range addresses {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return err
				}
				servers.Go(func() error { return echo.Serve(ctx, listener) })
			}
			return servers.Wait()
		},
	}
}
