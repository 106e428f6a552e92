package wire

import (
	"fmt"
	"strings"
)

// ConnectionLimitText starts the error of a replica that refuses a connection, and therefore cannot report its conditions.
const ConnectionLimitText = "this replica is at its limit of"

// SlowConditionPrefix starts the name of each condition that delays requests.
const SlowConditionPrefix = "slow_"

// AddCondition reports a condition of this replica. The message names the values and the remedy.
func (s *ReplicaStatus) AddCondition(severity ConditionSeverity, name, format string, arguments ...any) {
	s.Conditions = append(s.Conditions, &HealthCondition{Name: name, Severity: severity, Message: fmt.Sprintf(format, arguments...)})
}

// AddCellCondition reports a condition that follows from the replicated state.
func (s *ReplicaStatus) AddCellCondition(severity ConditionSeverity, name, format string, arguments ...any) {
	s.AddCondition(severity, name, format, arguments...)
	s.Conditions[len(s.Conditions)-1].CellWide = true
}

// Name returns the severity as it appears in JSON and in metrics.
func (s ConditionSeverity) Name() string { return strings.ToLower(s.String()) }

// These parts of ReplicaStatus.Problem identify a replica that cannot use its disk.
const (
	DiskStalledText   = "the disk is stalled"
	StorageFailedText = "storage failed"
)

// PurgedHistoryText is part of the error of a read that precedes a purge of one of its paths.
const PurgedHistoryText = "because of a later purge"

// UnknownOperationText is the message of the error that a request gets from a member that predates its operation.
const UnknownOperationText = "request has no known operation"

// RestrictedGatewayText is the message of the error that an operator's change gets from a restricted gateway.
const RestrictedGatewayText = "an operator cannot make changes through a member with a gateway certificate; " +
	"connect to a voter"

// SilentPeerText follows the name and address of an unreachable peer in ReplicaStatus.Problem.
const SilentPeerText = "does not answer"

// SetAsideDataText follows the name of a replica whose set-aside data prevents a new cell, in ReplicaStatus.Problem.
const SetAsideDataText = "holds data of an earlier cell"

// ExistingCellText follows the name of a replica whose membership in a cell that it has not joined prevents a new cell,
// in ReplicaStatus.Problem.
const ExistingCellText = "is a member of a cell without a primary"
