package command

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/control"
)

type agentFlags struct {
	agent.Config
	listenAddress, tokenPath, portRange string
}

func newAgentCommand(config Config) *cobra.Command {
	flags := agentFlags{Config: agent.Config{Systems: config.Systems}}
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run replicas and workers on this machine for a drill with --inventory",
		Long: "Run replicas and workers on this machine for a drill with --inventory.\n\n" +
			"The agent accepts only a runner that has the same token, and only the drill's typed operations.\n" +
			"It removes the processes and files of a run when the runner disconnects or is silent for a minute.",
		Example: "  (umask 077; openssl rand -hex 32 > drill.token)    # once; copy it to every machine\n" +
			"  lockcell drill agent --token-file drill.token",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runAgent(command, config) },
	}
	set := command.Flags()
	set.StringVar(&flags.listenAddress, "listen", ":"+strconv.Itoa(agent.DefaultPort), "`address` on which to accept a runner")
	set.StringVar(&flags.tokenPath, "token-file", "", "`file` with the secret that runner and agents share (required)")
	set.StringVar(&flags.DataDirectory, "data-dir", os.TempDir(), "`directory` for the temporary data of runs; put it on the disk under test")
	set.StringVar(&flags.portRange, "replica-ports", "12000-13999", "`FIRST-LAST` ports for replicas; 0-0 selects ephemeral ports")
	set.StringVar(&flags.ServerExecutable, "server-binary", "", serverBinaryUsage)
	return command
}

func (f *agentFlags) runAgent(command *cobra.Command, config Config) error {
	if err := f.resolveFlags(); err != nil {
		return config.WrapInputError(err)
	}
	tlsConfig, err := control.LoadTLSConfig(f.tokenPath)
	if err != nil {
		return config.WrapInputError(err)
	}
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return err
	}
	f.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	f.Logger.Info("drill agent listening", "address", listener.Addr().String())
	return agent.NewServer(f.Config).Serve(command.Context(), listener, tlsConfig)
}

func (f *agentFlags) resolveFlags() (err error) {
	if f.tokenPath == "" {
		return errors.New("--token-file is required: create it with `openssl rand -hex 32`")
	}
	firstText, lastText, _ := strings.Cut(f.portRange, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first > last {
		return fmt.Errorf("--replica-ports is %q, expected FIRST-LAST", f.portRange)
	}
	f.FirstPort, f.LastPort = int(first), int(last)
	if f.DataDirectory, err = filepath.Abs(f.DataDirectory); err != nil {
		return err
	}
	return resolveExecutables(&f.Config)
}
