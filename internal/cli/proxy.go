package cli

import (
	"errors"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/proxy"
)

func newProxyCommand() *cobra.Command {
	var config proxy.Config
	var address string
	var server, link pki.Files
	command := &cobra.Command{
		Use: "proxy", Short: "Run the prototype of the multiplexing proxy", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			link.CA = server.CA
			serverCredentials, serverErr := pki.Load(server)
			linkCredentials, linkErr := pki.Load(link)
			listener, err := net.Listen("tcp", address)
			if err := errors.Join(serverErr, linkErr, err); err != nil {
				return err
			}
			config.ServerTLS, config.LinkTLS = serverCredentials.GatewayConfig(), linkCredentials.ClientConfig()
			return proxy.Serve(command.Context(), listener, config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&address, "listen", "", "address for clients")
	flags.StringSliceVar(&config.Endpoints, "replicas", nil, "client addresses of the replicas")
	flags.IntVar(&config.LoopCount, "loops", 2, "number of socket loops")
	flags.DurationVar(&config.RoundInterval, "round-interval", 2*time.Millisecond, "time between two polls of the sockets")
	flags.StringVar(&server.CA, "ca", "", "CA certificate")
	flags.StringVar(&server.Certificate, "server-cert", "", "replica certificate that clients see")
	flags.StringVar(&server.Key, "server-key", "", "key of --server-cert")
	flags.StringVar(&link.Certificate, "link-cert", "", "operator certificate with the name prototype-proxy")
	flags.StringVar(&link.Key, "link-key", "", "key of --link-cert")
	return command
}
