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

// Standby is a standby member with its lag.
type Standby struct {
	Name  string `json:"name"`
	LagMs uint32 `json:"lag_ms"`
}

// Report is the health of a cell. A warning leaves the cell healthy, and a problem does not.
type Report struct {
	State   string `json:"state"`
	Primary string `json:"primary"`
	// Generation is that of the most current replica. It is nil if no replica of a cell has answered.
	Generation *uint64 `json:"generation,omitempty"`
	// Standbys are the standby members that the most current replica lists.
	Standbys []Standby `json:"standbys,omitempty"`
	// NextStep is the first problem, or else the first warning.
	NextStep string `json:"next_step,omitempty"`
	// Problems starts with the one that an operator should solve first.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
	// Each of Conditions is also described in Problems or in Warnings.
	Conditions []Condition `json:"conditions"`

	// Moves are those of all replicas that have answered, the latest first.
	Moves []apijson.Move `json:"moves,omitempty"`

	// ranks has the rank of each of Problems.
	ranks []problemRank
}

// problemRank orders causes before their symptoms.
type problemRank int

const (
	rankWrongAddress problemRank = iota
	rankOutage
	rankRefusal
	rankAbsentMember
	// rankSymptom is for a problem that another one explains, or that ends by itself.
	rankSymptom
)

func (r *Report) addProblem(rank problemRank, format string, arguments ...any) {
	index, _ := slices.BinarySearch(r.ranks, rank+1)
	r.ranks = slices.Insert(r.ranks, index, rank)
	r.Problems = slices.Insert(r.Problems, index, fmt.Sprintf(format, arguments...))
	r.NextStep = r.Problems[0]
}

func (r *Report) addWarning(description string) {
	r.Warnings, r.NextStep = append(r.Warnings, description), cmp.Or(r.NextStep, description)
}

// DiagnoseCell derives the health of a cell from the answers of its endpoints. primary may be nil, and need not be among them.
func DiagnoseCell(endpoints []Endpoint, primary *apijson.ReplicaStatus) Report {
	if primary != nil && findAnswer(GetAnswers(endpoints), primary.Name) == nil {
		endpoints = append(slices.Clip(endpoints), Endpoint{Endpoint: primary.Name, ReplicaStatus: primary})
	}
	report := Report{State: StateHealthy, Problems: []string{}, Warnings: []string{}, Conditions: []Condition{}}
	answers := GetAnswers(endpoints)
	current := FindMostCurrent(answers)
	if current != nil && current.CellID != "" {
		report.Generation = &current.Generation
	}
	if current != nil && current.Ready {
		report.Primary = current.Primary
		for _, member := range current.Members {
			if member.IsStandby() && member.Subscription != nil {
				report.Standbys = append(report.Standbys, Standby{member.Name, member.LagMs})
			}
		}
	} else {
		report.State = StateUnavailable
		report.addProblem(rankOutage, "%s", explainOutage(current, endpoints))
	}
	for _, endpoint := range endpoints {
		switch {
		case endpoint.isAtConnectionLimit():
			report.addCondition(Condition{Replica: endpoint.Endpoint, HealthCondition: apijson.HealthCondition{
				Name: "connection_limit_reached", Severity: wire.ConditionSeverity_REFUSING.Name(),
				Message: "it refused the connection of this query; raise --max-connections and the descriptor limit, or add gateway-only members",
			}})
		case endpoint.ReplicaStatus == nil && current != nil && isStandbyAddress(current, endpoint.Endpoint):
			report.addWarning(fmt.Sprintf("the standby member at %s does not answer: %s", endpoint.Endpoint, endpoint.Error))
		case endpoint.ReplicaStatus == nil:
			report.addProblem(rankSymptom, "endpoint %s does not answer: %s", endpoint.Endpoint, endpoint.Error)
		case endpoint.CellID != "" && endpoint.CellID != current.CellID:
			report.addProblem(rankWrongAddress, "endpoint %s belongs to cell %s, but replica %s to cell %s; correct --endpoints",
				endpoint.Endpoint, endpoint.CellID, current.Name, current.CellID)
		default:
			report.addReplica(endpoint.ReplicaStatus, current)
			report.Moves = append(report.Moves, endpoint.Moves...)
		}
	}
	slices.SortStableFunc(report.Moves, func(a, b apijson.Move) int { return cmp.Compare(a.AgeMs, b.AgeMs) })
	if primary != nil {
		report.addMemberProblems(primary.Members, answers)
	} else if report.State != StateUnavailable {
		report.addProblem(rankAbsentMember, "the primary %s does not answer, so the other members were not checked", current.Primary)
	}
	if report.State == StateHealthy && len(report.Problems) > 0 {
		report.State = StateDegraded
	}
	return report
}

// addReplica takes the conditions of the cell only from current, because any other state may be out of date.
func (r *Report) addReplica(replica, current *apijson.ReplicaStatus) {
	describesProblem := func(condition apijson.HealthCondition) bool { return condition.Message == replica.Problem }
	isMember := slices.ContainsFunc(current.Members, func(member apijson.Member) bool { return member.Name == replica.Name })
	switch {
	case replica.Role == wire.RoleStandby && !replica.Ready && current.Ready: // It costs the cell nothing.
		r.addWarning(fmt.Sprintf("standby member %s is not ready: %s", replica.Name, replica.Problem))
	case replica.Ready || current.CellID == "" || slices.ContainsFunc(replica.Conditions, describesProblem):
	case replica.Role == wire.RoleUninitialized && !isMember:
		r.addProblem(rankAbsentMember, "replica %s is no member of the cell; run 'lockcell member add %[1]s PEER_ADDRESS', or stop it",
			replica.Name)
	case replica.Role == wire.RoleUninitialized:
		r.addProblem(rankSymptom, "replica %s is not ready: it has no data, and has not heard from the cell", replica.Name)
	default:
		r.addProblem(rankSymptom, "replica %s is not ready: %s", replica.Name, replica.Problem)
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
	description := subject + ": " + condition.Message
	switch {
	case condition.Severity == wire.ConditionSeverity_WARNING.Name():
		r.addWarning(description)
	case condition.Name == "grants_suspended":
		r.addProblem(rankSymptom, "%s", description)
	default:
		r.addProblem(rankRefusal, "%s", description)
	}
}

func (r *Report) addMemberProblems(members []apijson.Member, answers []Endpoint) {
	for _, member := range members {
		state, own := getProgressState(member), findAnswer(answers, member.Name)
		switch {
		case member.Subscription != nil && member.IsSelfRegistered: // It needs no operator, even if it has vanished.
		case member.NewPeerAddress != "" && state == memberUnreachable:
			r.addProblem(rankWrongAddress, "replica %s has moved from %s to %s; run 'lockcell member replace %[1]s %[3]s'",
				member.Name, member.PeerAddress, member.NewPeerAddress)
		case state != memberCaughtUp && hasDiskProblem(own):
			r.addProblem(rankAbsentMember, "%s", describeDiskProblem(own))
		case state == memberUnreachable && own != nil:
			r.addProblem(rankAbsentMember, "the primary cannot reach replica %s at %s, although it runs; "+
				"check the network, its --peers and its certificate", member.Name, member.PeerAddress)
		case state == memberUnreachable:
			r.addProblem(rankAbsentMember, "the primary cannot reach replica %s at %s; "+
				"start it, or use 'lockcell member replace' if it has moved", member.Name, member.PeerAddress)
		case state == memberCatchingUp:
			r.addProblem(rankSymptom, "replica %s is catching up, %d entries behind the primary", member.Name, member.LagEntries)
		}
	}
}

func isStandbyAddress(current *apijson.ReplicaStatus, address string) bool {
	return slices.ContainsFunc(current.Members, func(member apijson.Member) bool {
		return member.IsStandby() && member.ClientAddress == address
	})
}

// findAnswer returns the status of the replica called name, or nil.
func findAnswer(answers []Endpoint, name string) *apijson.ReplicaStatus {
	for _, answer := range answers {
		if answer.Name == name {
			return answer.ReplicaStatus
		}
	}
	return nil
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
			compareBools(a.Role != wire.RoleStandby, b.Role != wire.RoleStandby),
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
