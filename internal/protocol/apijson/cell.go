package apijson

import "github.com/rookline/lockcell/internal/protocol/wire"

// Member is a replica in the membership of a cell.
type Member struct {
	Name        string `json:"name"`
	PeerAddress string `json:"peer_address"`
	Voter       bool   `json:"voter"`
	GatewayOnly bool   `json:"gateway_only"`
	// Role is "voter", "learner", "gateway" or "standby".
	Role string `json:"role"`
	Zone string `json:"zone,omitempty"`
	*Subscription
	// ClientAddress and HTTPAddress are empty until the member has advertised them.
	ClientAddress string `json:"client_address,omitempty"`
	HTTPAddress   string `json:"http_address,omitempty"`
	// Answers and LostData are set only by a replica without a primary.
	Answers  bool `json:"answers,omitempty"`
	LostData bool `json:"lost_data,omitempty"`
	// NewPeerAddress is set if the member has moved away from PeerAddress.
	NewPeerAddress string `json:"new_peer_address,omitempty"`
	*MemberProgress
}

// IsStandby reports whether m is a standby member.
func (m Member) IsStandby() bool { return m.Role == wire.RoleStandby }

// Subscription is what a member that subscribes to the log has last reported.
type Subscription struct {
	Parent string `json:"parent"`
	LagMs  uint32 `json:"lag_ms"`
	// IsSelfRegistered is false for a gateway that an operator has added to the membership.
	IsSelfRegistered bool `json:"-"`
}

// MemberProgress is what only the primary knows about a member.
type MemberProgress struct {
	Reachable  bool   `json:"reachable"`
	CaughtUp   bool   `json:"caught_up"`
	LagEntries Uint64 `json:"lag_entries"`
}

// HealthCondition is a state in which a replica refuses valid requests, or which needs an operator.
type HealthCondition struct {
	Name     string `json:"name"`
	Severity string `json:"severity"`
	Message  string `json:"message"`
	CellWide bool   `json:"cell_wide"`
}

func newHealthCondition(condition *wire.HealthCondition) HealthCondition {
	return HealthCondition{Name: condition.GetName(), Severity: condition.GetSeverity().Name(), Message: condition.GetMessage(), CellWide: condition.GetCellWide()}
}

// ReplicaStatus is one replica's view of itself and its cell.
type ReplicaStatus struct {
	Name          string            `json:"name"`
	Role          string            `json:"role"`
	Primary       string            `json:"primary"`
	Term          Uint64            `json:"term"`
	AppliedIndex  Uint64            `json:"applied_index"`
	CommitIndex   Uint64            `json:"commit_index"`
	Revision      Uint64            `json:"revision"`
	CellID        string            `json:"cell_id,omitempty"`
	Generation    uint64            `json:"generation"`
	StateChecksum string            `json:"state_checksum"`
	Ready         bool              `json:"ready"`
	Problem       string            `json:"problem,omitempty"`
	Version       string            `json:"version"`
	Members       []Member          `json:"members"`
	Conditions    []HealthCondition `json:"conditions"`
	// LagMs is set on a standby member.
	LagMs *uint64 `json:"lag_ms,omitempty"`

	ConnectionCount uint32 `json:"connection_count"`
	Moves           []Move `json:"moves,omitempty"`
}

// Move says why a replica is the primary, or why it has sent clients to other members.
type Move struct {
	Replica string `json:"replica"`
	AgeMs   uint64 `json:"age_ms"`
	Reason  string `json:"reason"`
}

// NewReplicaStatus converts the response to GetStatus, InitializeCell or Administer.
func NewReplicaStatus(response *wire.Response) ReplicaStatus {
	status := response.GetStatus()
	converted := ReplicaStatus{
		Name:          status.GetName(),
		Role:          status.GetRole(),
		Primary:       status.GetPrimary(),
		Term:          Uint64(status.GetTerm()),
		AppliedIndex:  Uint64(status.GetAppliedIndex()),
		CommitIndex:   Uint64(status.GetCommitIndex()),
		Revision:      Uint64(status.GetRevision()),
		Generation:    status.GetGeneration(),
		StateChecksum: formatHex(status.GetStateChecksum()),
		Ready:         status.GetReady(),
		Problem:       status.GetProblem(),
		Version:       status.GetVersion(),
		Conditions:    convertAll(status.GetConditions(), newHealthCondition),
		Members: convertAll(status.GetMembers(), func(member *wire.MemberStatus) Member {
			return newMember(member, status.GetRole() == wire.RolePrimary)
		}),
	}
	if standby := status.GetStandby(); standby != nil {
		converted.LagMs = &standby.LagMs
	}
	converted.ConnectionCount = status.GetConnectionCount()
	for _, move := range status.GetMoves() {
		converted.Moves = append(converted.Moves, Move{status.GetName(), move.AgeMs, move.Reason})
	}
	if status.GetCellId() != 0 {
		converted.CellID = formatHex(status.GetCellId())
	}
	return converted
}

func newMember(member *wire.MemberStatus, hasProgress bool) Member {
	converted := Member{Name: member.GetName(), PeerAddress: member.GetPeerAddress(), Voter: member.GetVoter(), GatewayOnly: member.GetGatewayOnly()}
	converted.ClientAddress, converted.HTTPAddress = member.GetClientAddress(), member.GetHttpAddress()
	converted.Role, converted.Zone = "learner", member.GetZone()
	switch {
	case member.GetVoter():
		converted.Role = "voter"
	case member.GetGatewayOnly():
		converted.Role = "gateway"
	case member.GetIsStandby():
		converted.Role = wire.RoleStandby
	}
	if member.GetParent() != "" {
		converted.Subscription = &Subscription{member.GetParent(), member.GetLagMs(), member.GetIsSelfRegistered()}
	}
	converted.Answers = member.GetAnswers()
	converted.LostData = member.GetLostData()
	converted.NewPeerAddress = member.GetNewPeerAddress()
	if hasProgress {
		converted.MemberProgress = &MemberProgress{
			Reachable:  member.GetReachable(),
			CaughtUp:   member.GetCaughtUp(),
			LagEntries: Uint64(member.GetLagEntries()),
		}
	}
	return converted
}

// Limits are the quotas of a cell.
type Limits struct {
	MaxStoredBytes         uint64 `json:"max_stored_bytes"`
	MaxSessions            uint64 `json:"max_sessions"`
	MaxLockClaims          uint64 `json:"max_lock_claims"`
	ResultRetentionSeconds uint64 `json:"result_retention_seconds"`
}

// Usage is what a cell stores, with its quotas.
type Usage struct {
	StoredBytes    uint64 `json:"stored_bytes"`
	FileCount      uint64 `json:"file_count"`
	SessionCount   uint64 `json:"session_count"`
	LockClaimCount uint64 `json:"lock_claim_count"`
	Limits         Limits `json:"limits"`
}

// NewUsage converts the response to GetUsage.
func NewUsage(response *wire.Response) Usage {
	usage := response.GetUsage()
	return Usage{
		StoredBytes:    usage.GetStoredBytes(),
		FileCount:      usage.GetFileCount(),
		SessionCount:   usage.GetSessionCount(),
		LockClaimCount: usage.GetLockClaimCount(),
		Limits: Limits{
			MaxStoredBytes:         usage.GetLimits().GetMaxStoredBytes(),
			MaxSessions:            usage.GetLimits().GetMaxSessions(),
			MaxLockClaims:          usage.GetLimits().GetMaxLockClaims(),
			ResultRetentionSeconds: usage.GetLimits().GetResultRetentionSeconds(),
		},
	}
}

// PermissionNames has the name of each permission at the index of its bit.
var PermissionNames = []string{"read", "write", "lock", "admin"}

// ACLRule grants a principal permissions on a path and everything below it.
type ACLRule struct {
	Path        string   `json:"path"`
	Principal   string   `json:"principal"`
	Permissions []string `json:"permissions"`
}

// ACLList has the access rules of a cell.
type ACLList struct {
	Rules []ACLRule `json:"rules"`
}

// NewACLList converts the response to ListAcls.
func NewACLList(response *wire.Response) ACLList {
	return ACLList{Rules: convertAll(response.GetAcls().GetRules(), NewACLRule)}
}

// NewACLRule converts one rule.
func NewACLRule(rule *wire.AclRule) ACLRule {
	converted := ACLRule{Path: rule.GetPath(), Principal: rule.GetPrincipal(), Permissions: []string{}}
	for bitIndex, name := range PermissionNames {
		if rule.GetPermissions()&(1<<bitIndex) != 0 {
			converted.Permissions = append(converted.Permissions, name)
		}
	}
	return converted
}
