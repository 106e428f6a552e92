// Package agent runs the replicas and workers of a drill on one machine.
//
// The methods in this file are all that a runner can ask of an agent. None takes a command line, a
// program, a file path or a process ID, and each acts only on what the agent started for this run.
package agent

import (
	"net/netip"
	"time"

	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// ProtocolVersion changes with every incompatible change of the methods below.
const ProtocolVersion = 4

// The methods of an agent. A run starts with OpenRun and ends with its connection.
const (
	OpenRun control.Method[OpenRequest, OpenReply] = "Agent.OpenRun"
	// ReadClock returns clock.Now. The agent ends a run that makes no call for IdleTimeout.
	ReadClock control.Method[control.Empty, time.Duration] = "Agent.ReadClock"

	// CreateReplica reserves the ports of a replica and returns its advertised addresses.
	CreateReplica control.Method[CreateReplicaRequest, system.Member] = "Agent.CreateReplica"
	// SetMembers gives the addresses of all replicas. It follows the last CreateReplica.
	SetMembers      control.Method[[]system.Member, control.Empty]   = "Agent.SetMembers"
	ControlReplica  control.Method[ControlRequest, ControlReply]     = "Agent.ControlReplica"
	ChangeDisk      control.Method[ChangeDiskRequest, control.Empty] = "Agent.ChangeDisk"
	ObserveReplica  control.Method[string, Observation]              = "Agent.ObserveReplica"
	Administer      control.Method[AdministerRequest, control.Empty] = "Agent.Administer"
	ProfileReplica  control.Method[ProfileRequest, control.Empty]    = "Agent.ProfileReplica"
	SetNetworkRules control.Method[network.Rules, control.Empty]     = "Agent.SetNetworkRules"
	// SendPromotionRequest returns an encoded wire.Response.
	SendPromotionRequest control.Method[PromotionRequest, []byte] = "Agent.SendPromotionRequest"
	// SampleReplica returns ProcessID 0 for a replica that is not running.
	SampleReplica control.Method[string, history.ResourceSample] = "Agent.SampleReplica"

	StartWorkerProcess control.Method[StartWorkerRequest, control.Empty] = "Agent.StartWorkerProcess"
	Execute            control.Method[ExecuteRequest, WorkerResult]      = "Agent.Execute"
	// StopWorkerProcess completes the history of the worker process with the given index.
	StopWorkerProcess control.Method[int, control.Empty] = "Agent.StopWorkerProcess"

	// StopSampling returns what the machine and its processes have used since OpenRun.
	StopSampling control.Method[control.Empty, history.Machine] = "Agent.StopSampling"
	// FinishRun ends every process and returns the relative paths of the result files.
	FinishRun control.Method[control.Empty, []string] = "Agent.FinishRun"
	// ReadResult returns one S2-compressed block, which is shorter than ResultBlockBytes only at the end.
	ReadResult control.Method[ReadResultRequest, []byte] = "Agent.ReadResult"
)

const (
	// IdleTimeout is how long either side waits for a silent peer.
	IdleTimeout = time.Minute
	// ResultBlockBytes is the uncompressed size of a reply to ReadResult.
	ResultBlockBytes = 1 << 20
)

// OpenRequest describes a run.
type OpenRequest struct {
	ProtocolVersion int
	System          string
	// Host is the name or address at which the other machines reach this one.
	Host         string
	Prefix       string
	ServeOptions map[string]string
	// Network is script.NetworkProxy, script.NetworkNftables or, without network faults, empty.
	Network string
	// HasClientFaults is true if a network fault affects the traffic of workers.
	HasClientFaults bool
	// AnnouncesZones makes the workers tell the proxies their zones.
	AnnouncesZones bool
	// NeedsShaper is true if the machine must delay or limit packets.
	NeedsShaper                                     bool
	NeedsProfiling, NeedsCPULimits, NeedsDiskLimits bool
	// HasBystander gives a second principal access, so that the cell limits each to its share.
	HasBystander bool
}

// OpenReply describes the machine.
type OpenReply struct {
	Version   string
	CoreCount int
	// ShaperAddress is the address of the machine if it has a shaper.
	ShaperAddress netip.Addr
}

// Credentials holds PEM data. The zero value means no TLS.
type Credentials struct {
	CA []byte
	pki.KeyPair
}

// CreateReplicaRequest adds the member that FormatMemberName names after Index and its role.
type CreateReplicaRequest struct {
	Index                    int
	IsGatewayOnly, IsStandby bool
	Zone                     string
	// HasOwnMachine is true if its machine runs no other member and no worker.
	HasOwnMachine     bool
	Replica, Operator Credentials
}

// FormatMemberName returns the name of the member that r adds.
func (r *CreateReplicaRequest) FormatMemberName() string {
	switch {
	case r.IsGatewayOnly:
		return localcell.FormatGatewayName(r.Index)
	case r.IsStandby:
		return localcell.FormatStandbyName(r.Index)
	default:
		return localcell.FormatReplicaName(r.Index)
	}
}

// Action is an operation on one replica.
type Action string

// Each action has taken effect when ControlReplica returns.
const (
	ActionStart      Action = "start"
	ActionKill       Action = "kill"
	ActionTerminate  Action = "terminate"
	ActionPause      Action = "pause"
	ActionResume     Action = "resume"
	ActionInitialize Action = "initialize"
	// ActionSaveDisk makes the copy that script.DiskOld and script.DiskRollback restore.
	ActionSaveDisk Action = "save the disk of"
)

// ControlRequest applies Action to a replica.
type ControlRequest struct {
	Replica string
	Action  Action
}

// ControlReply identifies the latest process of the replica.
type ControlReply struct{ ProcessID int }

// ChangeDiskRequest applies a disk fault to a stopped replica.
type ChangeDiskRequest struct {
	Replica string
	Disk    script.Disk
	Seed    uint64
}

// Observation is the state of a replica. Its times, those in Election included, are readings of
// clock.Now on the agent's machine. If the replica did not answer, Problem gives the cause.
type Observation struct {
	system.Status
	ProcessID int
	Time      time.Duration
}

// AdministerRequest sends a membership request about Member to Replica.
type AdministerRequest struct {
	Replica string
	Action  wire.Administer_Action
	Member  system.Member
}

// PromotionRequest sends an encoded wire.Request that is a step of a promotion to Replica.
type PromotionRequest struct {
	Replica string
	Request []byte
}

// ProfileRequest captures a profile as a result file.
type ProfileRequest struct {
	Replica  string
	Kind     string
	Duration time.Duration
	// Number makes the file name unique.
	Number int
}

// StartWorkerRequest starts the worker process whose history is FormatHistoryPath(Index).
type StartWorkerRequest struct {
	Index       int
	Zone        string
	Credentials Credentials
	// ThreadCount is the GOMAXPROCS of the process. 0 keeps the default.
	ThreadCount int
}

// ExecuteRequest sends an operation to a worker process.
type ExecuteRequest struct {
	Index     int
	Operation workload.Operation
}

// WorkerResult is the result of an operation, with the CPU time that the process had used at Time.
type WorkerResult struct {
	workload.Result
	Time, CPU time.Duration
}

// ReadResultRequest selects a block of the file at FileIndex in the reply to FinishRun.
type ReadResultRequest struct {
	FileIndex int
	Offset    int64
}
