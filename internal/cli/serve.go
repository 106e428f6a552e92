//go:build linux

package cli

import (
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/base/logqueue"
	"github.com/rookline/lockcell/internal/base/memory"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/server/audit"
	"github.com/rookline/lockcell/internal/server/companion"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

// serveFlags holds the settings of a replica before those that are text have been parsed.
type serveFlags struct {
	config       server.Config
	peers        string
	tls          tlsFlags
	clientCAFile string
	httpDomain   string
	logLevel     slog.Level
	logFormat    string
}

func newServeCommand() *cobra.Command {
	settings := &serveFlags{}
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one replica",
		Long: "Run one replica. The same command line starts it for the first time, restarts it, and repairs it after\n" +
			"the loss of its data directory. A new cell serves only after `lockcell init`.\n" +
			"On SIGTERM the replica transfers the primary role, finishes its requests and exits.",
		Example: "  lockcell serve --name a --data-dir data/a --listen-client 127.0.0.1:7401 --listen-http 127.0.0.1:7501 \\\n" +
			"    --peers a=127.0.0.1:7601,b=127.0.0.1:7602,c=127.0.0.1:7603",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := settings.completeConfig(queueStandardError(command)); err != nil {
				return err
			}
			slog.SetDefault(settings.config.Logger)         // For libraries that use package log.
			if settings.config.Role == server.RoleGateway { // A slow page fault in a voter could cause an election.
				memory.RequestHugePages()
			}
			go memory.MapProgramWithHugePages()
			companions := companion.Start(settings.config.Logger)
			defer companions.Close()
			settings.config.CrashNotifier = companions
			return server.Run(command.Context(), settings.config)
		},
	}
	settings.register(command)
	return command
}

func (f *serveFlags) register(command *cobra.Command) {
	flags, config, timing := command.Flags(), &f.config, consensus.DefaultTiming()
	flags.StringVar(&config.Name, "name", "", "`name` of this replica (required)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` of this replica's data (required)")
	flags.StringVar(&config.Role, "role", server.RoleVoter,
		"`role`: voter; gateway, which serves clients without a vote; or standby, which keeps a copy for 'promote'")
	flags.StringVar(&config.Zone, "zone", "", "`name` of this member's zone or region; members and clients prefer peers in their own")
	flags.Int32Var(&config.PrimaryPriority, "primary-priority", 0,
		"the healthy voter with the highest `number` is the primary; among equals, the fastest")
	flags.StringVar(&f.peers, "peers", "", "`NAME=HOST:PORT,...` of every voter, and of this member (required)")
	flags.StringVar(&config.ClientAddress, "listen-client", "127.0.0.1:7401", "`address` for the Go client and the CLI")
	flags.StringVar(&config.HTTPAddress, "listen-http", "127.0.0.1:7501", "`address` of the HTTP API, metrics and status page")
	flags.StringVar(&config.PeerAddress, "listen-peer", "", "`address` for other replicas (default: this replica's address in --peers)")
	flags.StringVar(&config.AdvertisedClientAddress, "advertise-client", "",
		"`address` at which clients reach --listen-client (default: that address, with the host in --peers instead of a wildcard)")
	flags.StringVar(&config.AdvertisedHTTPAddress, "advertise-http", "",
		"`address` at which clients reach --listen-http (default: that address, with the host in --peers instead of a wildcard)")
	flags.StringVar(&f.httpDomain, "advertise-http-domain", "",
		"advertise the IP address of --advertise-http as a name in this `domain`, as in 10-1-2-3.DOMAIN")
	flags.StringVar(&config.DebugAddress, "listen-debug", "", "loopback `address` that serves Go profiles under /debug/pprof/")
	f.tls.register(flags)
	flags.StringVar(&f.clientCAFile, "tls-client-ca", "",
		"PEM `file` with further CA certificates, which can certify only clients")
	flags.BoolVar(&config.Insecure, "insecure", false, "without TLS, allow other local users and addresses other than loopback; anyone who connects has every permission")
	flags.BoolVar(&config.Confirmations.CopiedDisk, "confirm-copied-data", false, "declare that a copied data directory holds this replica's latest data")
	flags.BoolVar(&config.Confirmations.DisputedState, "confirm-disputed-state", false, "declare that this replica's state is correct, although another replica has disputed it; also lets a damaged sole voter serve")
	// With --always-confirm-disk any majority serves after a reboot, with no operator. It is off because one reverted
	// volume could then lose acknowledged writes. It suits sites that never revert one; see
	// journal/decisions/cold-start.md.
	flags.BoolVar(&config.Confirmations.UnverifiedDisk, "always-confirm-disk", false, "declare that this replica's volume is never reverted, so that a bare majority serves after a reboot")
	flags.StringVar(&config.RuntimeDirectory, "runtime-dir", continuity.DefaultDirectory, "`directory` on tmpfs for the record with which the replica verifies its disk after a restart")
	flags.IntVar(&config.Gateway.MaxConnections, "max-connections", 0, "limit of client and HTTP connections (default: the descriptor limit less a reserve)")
	flags.IntVar(&config.Gateway.MaxWatches, "max-watches", gateway.DefaultMaxWatches, "limit of open watches")
	flags.Uint64Var(&config.LogRetentionBytes, "log-retention-bytes", server.DefaultLogRetentionBytes, "applied log to keep for backups that return after a failure")
	flags.DurationVar(&config.PollInterval, "round-interval", node.DefaultPollInterval, "time between two polls of the clients under load; 0 reacts to each packet")
	flags.DurationVar(&config.Timing.HeartbeatInterval, "heartbeat-interval", timing.HeartbeatInterval, "period of the primary's heartbeats")
	flags.DurationVar(&config.Timing.MasterLease, "master-lease", timing.MasterLease,
		"serve reads without a quorum round for this long after one; a machine that is paused with its clock can then serve stale reads")
	flags.DurationVar(&config.Timing.SilenceTimeout, "silence-timeout", timing.SilenceTimeout, "shortest silence after which a backup suspects the primary")
	flags.DurationVar(&config.Timing.MaxSilenceTimeout, "max-silence-timeout", timing.MaxSilenceTimeout, "bound to which late heartbeats raise the silence timeout; 0 keeps it fixed")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "`format` of the log on standard error: text or json")
}

func (f *serveFlags) newLogger(destination io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.logLevel}
	var handler slog.Handler = slog.NewTextHandler(destination, options)
	if f.logFormat == "json" {
		handler = slog.NewJSONHandler(destination, options)
	}
	return slog.New(handler).With("replica", f.config.Name)
}

// newAuditHandlers makes each principal a source of logQueue, so that a full queue drops the records of the busiest one.
func (f *serveFlags) newAuditHandlers(logQueue *logqueue.Writer) *audit.Handlers {
	return &audit.Handlers{
		NewChangeHandler: func(principal string) slog.Handler {
			return f.newLogger(logQueue.NewSourceWriter(logqueue.HighPriority, principal)).Handler()
		},
		NewDenialHandler: func(principal string) slog.Handler {
			return f.newLogger(logQueue.NewSourceWriter(logqueue.LowPriority, principal)).Handler()
		},
	}
}

// formatAddressInDomain replaces the IP address in address by its name in the DNS of Kubernetes. A wildcard certificate
// covers such names, and cannot cover the IP addresses of future pods.
func formatAddressInDomain(address, domain string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	if err != nil || ip.IsUnspecified() {
		return "", newUsageError("--advertise-http is %q, but --advertise-http-domain requires IP:PORT", address)
	}
	label := strings.NewReplacer(".", "-", ":", "-").Replace(ip.StringExpanded())
	return net.JoinHostPort(label+"."+domain, port), nil
}

func (f *serveFlags) completeConfig(logQueue *logqueue.Writer) error {
	f.logFormat, f.config.Role = strings.ToLower(f.logFormat), strings.ToLower(f.config.Role)
	if f.logFormat != "text" && f.logFormat != "json" {
		return newUsageError("--log-format is %q, expected text or json", f.logFormat)
	}
	config := &f.config
	config.Logger, config.AuditHandlers = f.newLogger(logQueue), f.newAuditHandlers(logQueue)
	config.CountDroppedLogLines = logQueue.DroppedCount
	if config.Name == "" || config.DataDirectory == "" || f.peers == "" {
		return newUsageError("--name, --data-dir and --peers are required")
	}
	var err error
	if config.Peers, err = server.ParsePeers(f.peers); err != nil {
		return newUsageError("--peers: %w", err)
	}
	if f.httpDomain != "" {
		config.AdvertisedHTTPAddress, err = formatAddressInDomain(config.AdvertisedHTTPAddress, f.httpDomain)
		if err != nil {
			return err
		}
	}
	if err := config.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	if usesTLS, err := f.tls.isEnabled(); !usesTLS {
		if err == nil && f.clientCAFile != "" {
			err = newUsageError("--tls-client-ca requires --tls-ca, --tls-cert and --tls-key")
		}
		return err
	}
	config.Credentials, err = pki.Load(pki.Files{
		CA: f.tls.caFile, Certificate: f.tls.certificateFile, Key: f.tls.keyFile, ReplicaName: config.Name, Logger: config.Logger,
		ClientCA:  f.clientCAFile,
		IsGateway: config.Role == server.RoleGateway,
	})
	return err
}
