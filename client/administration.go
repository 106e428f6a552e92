package client

import (
	"context"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ReplicaStatus is one replica's view of itself and of the cell.
type ReplicaStatus struct {
	Name string
	// Role is "primary", "backup", "gateway-only", "standby", "replaced", "recovering" or "uninitialized".
	Role string
	// Primary is the name of the primary, or empty.
	Primary                         string
	Term, AppliedIndex, CommitIndex uint64
	CellID                          uint64
	Revision                        Revision
	// Generation orders the cells that replace each other. A restore raises it.
	Generation uint64
	// StateChecksum is the checksum of the state at AppliedIndex.
	StateChecksum uint64
	// IsReady is true on a caught-up voter or gateway-only member that has a primary. Otherwise
	// Problem gives the reason.
	IsReady bool
	Problem string
	Members []MemberStatus
	// Election is set by the primary.
	Election   ElectionTiming
	Version    string
	Conditions []HealthCondition
}

// HealthCondition is a state that needs an operator's attention, such as a quota that is nearly used up.
type HealthCondition struct {
	// Name is a stable identifier, such as "session_quota_reached". Message has the values and the remedy.
	Name, Message string
	// IsRefusing is true if some valid requests are refused or wait, and false for a warning.
	IsRefusing bool
	// IsCellWide is true if every current replica reports the condition.
	IsCellWide bool
}

// MemberStatus describes one member of the cell.
type MemberStatus struct {
	Name        string
	PeerAddress string
	IsVoter     bool
	// IsGatewayOnly is true for a member that serves clients and never votes.
	IsGatewayOnly bool
	// IsStandby is true for a standby member. Lag is then the age of its state.
	IsStandby bool
	Lag       time.Duration
	// Only the primary sets the remaining fields.
	IsReachable, IsCaughtUp bool
	LagEntries              uint64
}

// ElectionTiming holds the primary's wall clock at each step of the election that it won. A step
// that did not occur has the zero time.
type ElectionTiming struct {
	LastHeartbeat, Suspected, LeaseEnded, Elected, FirstCommit time.Time
}

// GetStatus returns the status of the replica that answers, which needs no primary. Use
// Config.PinnedEndpoint to select the replica.
func (c *Client) GetStatus(ctx context.Context) (ReplicaStatus, error) {
	return c.requestStatus(ctx, &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}})
}

// InitializeCell forms a cell from uninitialized replicas and waits for its primary. Revisions,
// sequencers and session IDs start above floor; 0 selects the Unix time in microseconds. It fails with
// [ErrUnavailable] if a replica is missing for 10 s, and with [ErrFailedPrecondition] if the cell exists.
//
// Like the membership changes, it has no request ID and is sent only once.
func (c *Client) InitializeCell(ctx context.Context, floor uint64) (ReplicaStatus, error) {
	return c.requestStatus(ctx, &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{Floor: floor}}})
}

// ListMembers returns the primary's status, which describes every member.
func (c *Client) ListMembers(ctx context.Context) (ReplicaStatus, error) {
	return c.administer(ctx, wire.Administer_LIST_MEMBERS, "", "")
}

// AddMember adds a replica to the cell.
func (c *Client) AddMember(ctx context.Context, name, peerAddress string) (ReplicaStatus, error) {
	return c.administer(ctx, wire.Administer_ADD_MEMBER, name, peerAddress)
}

// AddGatewayOnlyMember adds a replica that holds the state and serves clients, but never votes.
func (c *Client) AddGatewayOnlyMember(ctx context.Context, name, peerAddress string) (ReplicaStatus, error) {
	return c.requestStatus(ctx, &wire.Request{Operation: &wire.Request_Administer{
		Administer: &wire.Administer{Action: wire.Administer_ADD_MEMBER, Name: name, PeerAddress: peerAddress, GatewayOnly: true},
	}})
}

// RemoveMember removes a replica from the cell, unless that would lose the majority.
func (c *Client) RemoveMember(ctx context.Context, name string) (ReplicaStatus, error) {
	return c.administer(ctx, wire.Administer_REMOVE_MEMBER, name, "")
}

// ReplaceMember gives a member a new peer address.
func (c *Client) ReplaceMember(ctx context.Context, name, peerAddress string) (ReplicaStatus, error) {
	return c.administer(ctx, wire.Administer_REPLACE_MEMBER, name, peerAddress)
}

// TransferPrimary makes the named member the primary, or any backup if name is empty.
func (c *Client) TransferPrimary(ctx context.Context, name string) (ReplicaStatus, error) {
	return c.administer(ctx, wire.Administer_TRANSFER_PRIMARY, name, "")
}

// CheckStop returns [ErrFailedPrecondition] if stopping the named member would lose the majority.
func (c *Client) CheckStop(ctx context.Context, name string) error {
	_, err := c.administer(ctx, wire.Administer_CHECK_STOP, name, "")
	return err
}

// SaveBackup writes a consistent backup of the cell to output. After an error, output is incomplete.
// progress, if not nil, is called after each chunk.
func (c *Client) SaveBackup(ctx context.Context, output io.Writer, progress func(writtenBytes, estimatedTotalBytes uint64)) error {
	var writtenBytes uint64
	return convertFailure(c.pool.SaveBackup(ctx, func(chunk *wire.BackupChunk) error {
		if _, err := output.Write(chunk.GetData()); err != nil {
			return err
		}
		if writtenBytes += uint64(len(chunk.GetData())); progress != nil {
			progress(writtenBytes, chunk.GetEstimatedTotalBytes())
		}
		return nil
	}))
}

func (c *Client) administer(ctx context.Context, action wire.Administer_Action, name, peerAddress string) (ReplicaStatus, error) {
	return c.requestStatus(ctx, &wire.Request{Operation: &wire.Request_Administer{
		Administer: &wire.Administer{Action: action, Name: name, PeerAddress: peerAddress},
	}})
}

func (c *Client) requestStatus(ctx context.Context, request *wire.Request) (ReplicaStatus, error) {
	response, err := c.execute(ctx, request)
	status := response.GetStatus()
	return ReplicaStatus{
		Name:          status.GetName(),
		Role:          status.GetRole(),
		Primary:       status.GetPrimary(),
		Term:          status.GetTerm(),
		AppliedIndex:  status.GetAppliedIndex(),
		CommitIndex:   status.GetCommitIndex(),
		CellID:        status.GetCellId(),
		Revision:      Revision(status.GetRevision()),
		Generation:    status.GetGeneration(),
		StateChecksum: status.GetStateChecksum(),
		IsReady:       status.GetReady(),
		Problem:       status.GetProblem(),
		Members:       convertSlice(status.GetMembers(), convertMemberStatus),
		Election:      convertElectionTiming(status.GetElection()),
		Version:       status.GetVersion(),
		Conditions:    convertSlice(status.GetConditions(), convertHealthCondition),
	}, err
}

func convertHealthCondition(condition *wire.HealthCondition) HealthCondition {
	return HealthCondition{
		Name:       condition.GetName(),
		Message:    condition.GetMessage(),
		IsRefusing: condition.GetSeverity() == wire.ConditionSeverity_REFUSING,
		IsCellWide: condition.GetCellWide(),
	}
}

func convertMemberStatus(member *wire.MemberStatus) MemberStatus {
	return MemberStatus{
		Name:          member.GetName(),
		PeerAddress:   member.GetPeerAddress(),
		IsVoter:       member.GetVoter(),
		IsGatewayOnly: member.GetGatewayOnly(), IsStandby: member.GetIsStandby(),
		Lag:         time.Duration(member.GetLagMs()) * time.Millisecond,
		IsReachable: member.GetReachable(),
		IsCaughtUp:  member.GetCaughtUp(),
		LagEntries:  member.GetLagEntries(),
	}
}

func convertElectionTiming(timing *wire.ElectionTiming) ElectionTiming {
	convert := func(nanoseconds int64) time.Time {
		return convertUnixMicroseconds(time.Duration(nanoseconds).Microseconds())
	}
	return ElectionTiming{
		LastHeartbeat: convert(timing.GetLastHeartbeatUnixNs()),
		Suspected:     convert(timing.GetSuspectedUnixNs()),
		LeaseEnded:    convert(timing.GetLeaseEndedUnixNs()),
		Elected:       convert(timing.GetElectedUnixNs()),
		FirstCommit:   convert(timing.GetFirstCommitUnixNs()),
	}
}
