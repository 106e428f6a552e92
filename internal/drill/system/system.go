// Package system is the interface between the drill and the service under test. Implementations are
// compiled into the binary, so an agent never receives a command line.
package system

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// System starts and reaches one kind of replicated service.
type System interface {
	// Name is the value of --system.
	Name() string
	// ValidateOptions rejects unknown or malformed serve.OPTION variables, and TLS if it is not
	// supported. The runner and every agent call it before BuildProcess.
	ValidateOptions(options map[string]string, usesTLS bool) error
	// BuildProcess is called on the replica's machine before each start. It may write configuration
	// files. The agent sets LogPath.
	BuildProcess(launch Launch) (localcell.ProcessConfig, error)
	// NewAdmin returns the agent's handle on a replica of its machine. It must not dial.
	NewAdmin(replica Member, operator TLSFiles) (Admin, error)
	// NewDriver is called once in each worker process.
	NewDriver(worker TLSFiles, options map[string]string) (workload.Driver, error)
}

// PeerIdentifier is a System whose peer connections start with the name of their source. Network
// faults through the proxy require it; those through nftables do not.
type PeerIdentifier interface {
	ReadPeerName(connection io.Reader) (string, error)
}

// Admin reaches one replica across its restarts, unaffected by network faults. Calls may be concurrent.
type Admin interface {
	GetStatus(ctx context.Context) (Status, error)
	// Initialize is called on the first replica, after all were started, until it succeeds. It forms
	// the cell and lets principals use the directory prefix.
	Initialize(ctx context.Context, prefix string, principals []string) error
	Close() error
}

// MembershipAdmin is an Admin that supports removenode, addnode and transferprimary.
type MembershipAdmin interface {
	// Administer is retried until it succeeds, so it succeeds if the change has been made already.
	Administer(ctx context.Context, action wire.Administer_Action, member Member) error
}

// PromotionAdmin is an Admin that supports promote.
type PromotionAdmin interface {
	// SendPromotionRequest rejects a request that is not a step of a promotion.
	SendPromotionRequest(ctx context.Context, request *wire.Request) (*wire.Response, error)
}

// Usage is what a replica reports about itself.
type Usage struct {
	GoroutineCount uint64
	// HeapBytes is the heap that was live at the last garbage collection.
	HeapBytes uint64
	// StoredBytes counts against the storage quota.
	StoredBytes uint64
	// SentBytesByPeer has what the process has sent to each other member. It is empty if the replica does not say.
	SentBytesByPeer map[string]uint64
}

// ProfilingAdmin is an Admin of a Go process.
type ProfilingAdmin interface {
	// ReadUsage returns the fields that it could read, also with an error.
	ReadUsage(ctx context.Context) (Usage, error)
	// WriteProfile takes a kind of script.ProfileKinds.
	WriteProfile(ctx context.Context, output io.Writer, kind string, duration time.Duration) error
}

// Lockcell is the name of the only system whose history is checked. Runs of other systems are timed.
const Lockcell = "lockcell"

// The names in the certificates of the workers, and of the tasks with bystander=true.
const (
	WorkerPrincipal    = "drill-worker"
	BystanderPrincipal = "drill-bystander"
)

// Member is a replica and the ports at which it is reached.
type Member struct {
	Name                     string
	Host, Zone               string
	IsGatewayOnly, IsStandby bool
	// Faults between replicas affect PeerPort and, with nftables, AuxiliaryPort.
	PeerPort, AuxiliaryPort int
	// Faults that include clients affect ClientPort and HTTPPort.
	ClientPort, HTTPPort int
}

// FormatAddress returns HOST:PORT for one of the member's ports.
func (m Member) FormatAddress(port int) string { return net.JoinHostPort(m.Host, strconv.Itoa(port)) }

// TLSFiles names PEM files. The zero value means no TLS.
type TLSFiles struct{ CA, Certificate, Key string }

// Launch describes one start of a replica.
type Launch struct {
	// Executable is the agent's --server-binary, by default the running program.
	Executable string
	// Members are the advertised addresses of all replicas, and then of any standby and gateway-only members.
	// Members[Index] is this one.
	Members []Member
	Index   int
	// Listen holds the addresses on which this replica listens.
	Listen Member
	// DataDirectory is the directory that disk faults change. It may not exist yet.
	DataDirectory string
	// ConfigDirectory exists, belongs to this replica and is not affected by disk faults.
	ConfigDirectory string
	TLS             TLSFiles
	Options         map[string]string
	// NeedsProfiling is true if the script has a profilenode step.
	NeedsProfiling bool
}

// Status is what a replica reports about itself.
type Status struct {
	// IsVoter is true if the replica lists itself as a voter. Only a MembershipAdmin must set it.
	IsVoter   bool
	IsPrimary bool
	// IsSubscriber says that a gateway joins the cell by itself.
	IsSubscriber bool
	// IsStandby is true until the member's promotion. IsReplaced is true on a voter that has learned of a promotion.
	IsStandby, IsReplaced bool
	// IsReady is true on a caught-up voter that has a primary. Otherwise Problem gives the cause.
	IsReady bool
	Problem string
	// Term increases with each election. Only a primary must set it.
	Term uint64

	// The remaining fields are optional.
	Version                          string
	AppliedIndex, Revision, Checksum uint64
	Election                         Election
}

// Election holds the steps of a primary's election as wall-clock Unix nanoseconds, 0 if unknown.
type Election struct {
	LastHeartbeat, Suspected, LeaseEnded, Elected, FirstCommit int64
}

// Find returns the system with the given name.
func Find(systems []System, name string) (System, error) {
	var names []string
	for _, candidate := range systems {
		if candidate.Name() == name {
			return candidate, nil
		}
		names = append(names, candidate.Name())
	}
	return nil, fmt.Errorf("unknown system %q: this binary has %s", name, strings.Join(names, ", "))
}
