// Package etcd lets the drill start etcd members and run its load against them.
package etcd

import (
	"context"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"google.golang.org/grpc"

	"github.com/rookline/lockcell/bench/internal/monitor"
	"github.com/rookline/lockcell/bench/internal/options"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// ServerCommand is the subcommand of the benchmark program that calls RunServer.
const ServerCommand = "etcd-server"

// Values of the option route.
const (
	// routeStandard is the official client: round robin over all members.
	routeStandard = "standard"
	routeLeader   = "leader"
	routeFollower = "follower"
)

const (
	// maxReadyLagEntries is the apply backlog below which a returning follower is given requests.
	maxReadyLagEntries = 2000
	maxElectionTime    = 500 * time.Millisecond
	problemNoLeader    = "the member has no leader"
)

var definitions = options.Definitions{
	"heartbeat_ms":    {Tuned: "10"},
	"election_ms":     {Tuned: "100"},
	"catchup_entries": {Tuned: "200000"},
	"snapshot_count":  {},
	"gogc":            {Tuned: "400"},
	"route": {
		Default: routeStandard, Tuned: routeLeader, Choices: []string{routeStandard, routeLeader, routeFollower},
	},
	"attempt_timeout_ms": {Default: "2000", Tuned: "5000"},
	"poll_ms":            {Default: "10", Tuned: "10"},
}

// RunServer is the main function of the etcd program. It does not return.
func RunServer(arguments []string) { etcdmain.Main(append([]string{"etcd"}, arguments...)) }

// System implements system.System.
type System struct{ IsTuned bool }

// Name implements system.System.
func (s System) Name() string {
	if s.IsTuned {
		return "etcd-tuned"
	}
	return "etcd"
}

// ValidateOptions implements system.System.
func (System) ValidateOptions(overrides map[string]string, usesTLS bool) error {
	return definitions.Validate(overrides, usesTLS)
}

// BuildProcess implements system.System.
func (s System) BuildProcess(launch system.Launch) (localcell.ProcessConfig, error) {
	executable, err := os.Executable()
	if err != nil {
		return localcell.ProcessConfig{}, err
	}
	var cluster []string
	for _, member := range launch.Members {
		cluster = append(cluster, member.Name+"=http://"+member.FormatAddress(member.PeerPort))
	}
	self, listen, values := launch.Members[launch.Index], launch.Listen, definitions.Resolve(s.IsTuned, launch.Options)
	arguments := append([]string{
		ServerCommand,
		"--name=" + self.Name,
		"--data-dir=" + launch.DataDirectory,
		"--initial-cluster=" + strings.Join(cluster, ","),
		"--listen-peer-urls=http://" + listen.FormatAddress(listen.PeerPort),
		"--listen-client-urls=http://" + listen.FormatAddress(listen.ClientPort),
		"--initial-advertise-peer-urls=http://" + self.FormatAddress(self.PeerPort),
		"--advertise-client-urls=http://" + self.FormatAddress(self.ClientPort),
		// The default quota of 2 GiB is too small for a million files and their history.
		"--quota-backend-bytes=8589934592",
		"--log-level=error",
	}, values.Format(map[string]string{
		"heartbeat_ms":    "--heartbeat-interval=%s",
		"election_ms":     "--election-timeout=%s",
		"catchup_entries": "--snapshot-catchup-entries=%s",
		"snapshot_count":  "--snapshot-count=%s",
	})...)
	environment := values.Format(map[string]string{"gogc": "GOGC=%s"})
	return localcell.ProcessConfig{Executable: executable, Arguments: arguments, Environment: environment}, nil
}

// NewAdmin implements system.System.
func (System) NewAdmin(replica system.Member, _ system.TLSFiles) (system.Admin, error) {
	return newAdmin(replica.FormatAddress(replica.ClientPort))
}

// NewDriver implements system.System.
func (s System) NewDriver(_ system.TLSFiles, overrides map[string]string) (workload.Driver, error) {
	values := definitions.Resolve(s.IsTuned, overrides)
	return &driver{
		route:          values["route"],
		attemptTimeout: values.GetMilliseconds("attempt_timeout_ms"),
		monitors:       monitor.Registry{NewProbe: newProbe, Interval: values.GetMilliseconds("poll_ms")},
	}, nil
}

type admin struct{ connection *grpc.ClientConn }

func newAdmin(address string) (*admin, error) {
	connection, err := dialMember(address, nil, adminReconnectDelay)
	return &admin{connection}, err
}

// newProbe keeps a follower in service through an election or an apply backlog. Moving its watches then
// would only add load.
func newProbe(address string) monitor.Probe {
	member, err := newAdmin(address)
	if err != nil {
		return func(context.Context) (system.Status, error) { return system.Status{}, err }
	}
	var followedAt time.Time
	return func(ctx context.Context) (system.Status, error) {
		status, err := member.GetStatus(ctx)
		switch {
		case err != nil || status.IsPrimary:
			followedAt = time.Time{}
		case status.Problem == problemNoLeader:
			status.IsReady = time.Since(followedAt) < maxElectionTime
		case status.IsReady || !followedAt.IsZero():
			status.IsReady, followedAt = true, time.Now()
		}
		return status, err
	}
}

func (a *admin) GetStatus(ctx context.Context) (system.Status, error) {
	reply, err := etcdserverpb.NewMaintenanceClient(a.connection).Status(ctx, &etcdserverpb.StatusRequest{})
	if err != nil {
		return system.Status{}, err
	}
	status := system.Status{
		IsPrimary:    reply.GetLeader() == reply.GetHeader().GetMemberId(),
		Term:         reply.GetRaftTerm(),
		AppliedIndex: reply.GetRaftAppliedIndex(),
	}
	switch {
	case reply.GetLeader() == 0:
		status.Problem = problemNoLeader
	case !status.IsPrimary && reply.GetRaftIndex() > reply.GetRaftAppliedIndex()+maxReadyLagEntries:
		status.Problem = "the member is applying a backlog"
	}
	status.IsReady = status.Problem == ""
	return status, nil
}

// Initialize has nothing to do: the members form the cluster from --initial-cluster.
func (a *admin) Initialize(context.Context, string, []string) error { return nil }

func (a *admin) Close() error { return a.connection.Close() }
