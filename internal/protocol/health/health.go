// Package health derives the health of a cell from the status of its replicas, for the status command and the status page.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The states of a cell.
const (
	StateHealthy     = "healthy"
	StateDegraded    = "degraded"
	StateUnavailable = "unavailable"
)

// Endpoint has either the answer of one replica or the reason why there is none.
type Endpoint struct {
	Endpoint string `json:"endpoint"`
	*apijson.ReplicaStatus
	Error string `json:"error,omitempty"`
	Cause error  `json:"-"`
}

func (e Endpoint) isAtConnectionLimit() bool {
	return strings.Contains(e.Error, wire.ConnectionLimitText)
}

// Condition is a condition of one replica or, if Replica is empty, of the cell.
type Condition struct {
	apijson.HealthCondition
	Replica string `json:"replica,omitempty"`
}

// Report is the health of a cell. A warning leaves the cell healthy, and a problem does not.
type Report struct {
	State   string `json:"state"`
	Primary string `json:"primary"`
	// Problems starts with the cause, if the cell is unavailable.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
	// Each of Conditions is also described in Problems or in Warnings.
	Conditions []Condition `json:"conditions"`
}

func (r *Report) addProblem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

// DiagnoseCell derives the health of a cell from the answers of its endpoints. primary may be nil, and need not be among them.
func DiagnoseCell(endpoints []Endpoint, primary *apijson.ReplicaStatus) Report {
	if primary != nil && !slices.ContainsFunc(GetAnswers(endpoints), func(answer Endpoint) bool { return answer.Name == primary.Name }) {
		endpoints = append(slices.Clip(endpoints), Endpoint{Endpoint: primary.Name, ReplicaStatus: primary})
	}
	report := Report{State: StateHealthy, Problems: []string{}, Warnings: []string{}, Conditions: []Condition{}}
	answers := GetAnswers(endpoints)
	current := FindMostCurrent(answers)
	if current != nil && current.Ready {
		report.Primary = current.Primary
	} else {
		report.State = StateUnavailable
		report.addProblem("%s", explainOutage(current, endpoints))
	}
	for _, endpoint := range endpoints {
		switch {
		case endpoint.isAtConnectionLimit():
			report.addCondition(Condition{Replica: endpoint.Endpoint, HealthCondition: apijson.HealthCondition{
				Name: "connection_limit_reached", Severity: wire.ConditionSeverity_REFUSING.Name(),
				Message: "it refused the connection of this query; raise --max-connections and the descriptor limit, or add gateway-only members",
			}})
		case endpoint.ReplicaStatus == nil:
			report.addProblem("endpoint %s does not answer: %s", endpoint.Endpoint, endpoint.Error)
		case endpoint.CellID != "" && endpoint.CellID != current.CellID:
			report.addProblem("endpoint %s belongs to cell %s, but replica %s to cell %s; correct --endpoints",
				endpoint.Endpoint, endpoint.CellID, current.Name, current.CellID)
		default:
			report.addReplica(endpoint.ReplicaStatus, current)
		}
	}
	if primary != nil {
		report.addMemberProblems(primary.Members)
	}
	if report.State == StateHealthy && len(report.Problems) > 0 {
		report.State = StateDegraded
	}
	return report
}

// addReplica takes the conditions of the cell only from current, because any other state may be out of date.
func (r *Report) addReplica(replica, current *apijson.ReplicaStatus) {
	describesProblem := func(condition apijson.HealthCondition) bool { return condition.Message == replica.Problem }
	if !replica.Ready && current.CellID != "" && !slices.ContainsFunc(replica.Conditions, describesProblem) {
		r.addProblem("replica %s is not ready: %s", replica.Name, replica.Problem)
	}
	for _, condition := range replica.Conditions {
		if !condition.CellWide {
			r.addCondition(Condition{condition, replica.Name})
		} else if replica == current {
			r.addCondition(Condition{HealthCondition: condition})
		}
	}
}

func (r *Report) addCondition(condition Condition) {
	r.Conditions = append(r.Conditions, condition)
	subject := condition.Name
	if condition.Replica != "" {
		subject += " on replica " + condition.Replica
	}
	if description := subject + ": " + condition.Message; condition.Severity == wire.ConditionSeverity_WARNING.Name() {
		r.Warnings = append(r.Warnings, description)
	} else {
		r.Problems = append(r.Problems, description)
	}
}

func (r *Report) addMemberProblems(members []apijson.Member) {
	for _, member := range members {
		switch getProgressState(member) {
		case memberUnreachable:
			r.addProblem("the primary cannot reach replica %s at %s; start it, or use 'lockcell member replace' if it has moved",
				member.Name, member.PeerAddress)
		case memberCatchingUp:
			r.addProblem("replica %s is catching up, %d entries behind the primary", member.Name, member.LagEntries)
		}
	}
}

// explainOutage names the reason why no replica is ready. current is nil if none answered.
func explainOutage(current *apijson.ReplicaStatus, endpoints []Endpoint) string {
	answers := GetAnswers(endpoints)
	switch {
	case slices.ContainsFunc(endpoints, Endpoint.isAtConnectionLimit):
		return "no ready replica accepts a new connection; clients that are connected may still be served"
	case current == nil:
		return "no endpoint answers; check --endpoints and the TLS flags, or start a local cell with 'lockcell dev'"
	case current.CellID == "" && current.Role != wire.RoleUninitialized:
		return fmt.Sprintf("replica %s is not ready: %s", current.Name, current.Problem)
	case current.CellID == "":
		return "the replicas that answer belong to no cell; if the cell is new, run 'lockcell init'"
	case current.Primary != "":
		return fmt.Sprintf("no replica that answers is ready, although replica %s reports %s as the primary", current.Name, current.Primary)
	}
	var missingNames []string
	voterCount := 0
	for _, member := range current.Members {
		if !member.Voter {
			continue
		}
		voterCount++
		hasAnswered := func(answer Endpoint) bool { return answer.Name == member.Name && answer.CellID == current.CellID }
		if !isAnswering(member) && !slices.ContainsFunc(answers, hasAnswered) {
			missingNames = append(missingNames, member.Name)
		}
	}
	if presentCount, majority := voterCount-len(missingNames), voterCount/2+1; presentCount < majority && voterCount > 0 {
		return fmt.Sprintf("no majority: %d of %d voters answer with their data, and %d are required; start or reconnect %s",
			presentCount, voterCount, majority, strings.Join(missingNames, ", "))
	}
	return "a majority of the voters answers but has no primary; if this persists, check their disks and the network between their peer addresses"
}

// GetAnswers returns the endpoints that have a status.
func GetAnswers(endpoints []Endpoint) []Endpoint {
	return slices.DeleteFunc(slices.Clone(endpoints), func(endpoint Endpoint) bool { return endpoint.ReplicaStatus == nil })
}

// FindMostCurrent returns the answer with the best knowledge of the cell, or nil if there is none.
func FindMostCurrent(answers []Endpoint) *apijson.ReplicaStatus {
	if len(answers) == 0 {
		return nil
	}
	return slices.MaxFunc(answers, func(a, b Endpoint) int {
		return cmp.Or(
			compareBools(a.Ready, b.Ready),
			compareBools(a.CellID != "", b.CellID != ""),
			cmp.Compare(a.Term, b.Term),
			compareBools(a.Role == wire.RolePrimary, b.Role == wire.RolePrimary),
			cmp.Compare(a.AppliedIndex, b.AppliedIndex),
		)
	}).ReplicaStatus
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}
