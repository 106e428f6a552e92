package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/apijson"
	"github.com/rookline/lockcell/internal/wire"
)

// The states of a cell.
const (
	stateHealthy     = "healthy"
	stateDegraded    = "degraded"
	stateUnavailable = "unavailable"
)

// cellHealth is the result of status.
type cellHealth struct {
	State   string `json:"state"`
	Primary string `json:"primary"`
	// Problems starts with the cause, if the cell is unavailable.
	Problems []string         `json:"problems"`
	Replicas []endpointStatus `json:"replicas"`
}

func (h *cellHealth) addProblem(format string, arguments ...any) {
	h.Problems = append(h.Problems, fmt.Sprintf(format, arguments...))
}

// diagnoseCell derives the health of a cell from the answers of its endpoints. primary may be nil.
func diagnoseCell(endpoints []endpointStatus, primary *apijson.ReplicaStatus) cellHealth {
	health := cellHealth{State: stateHealthy, Problems: []string{}, Replicas: endpoints}
	answers := getAnswers(endpoints)
	current := findMostCurrent(answers)
	if current != nil && current.Ready {
		health.Primary = current.Primary
	} else {
		health.State = stateUnavailable
		health.addProblem("%s", explainOutage(current, answers))
	}
	for _, endpoint := range endpoints {
		switch {
		case endpoint.ReplicaStatus == nil:
			health.addProblem("endpoint %s does not answer: %s", endpoint.Endpoint, endpoint.Error)
		case endpoint.CellID != "" && endpoint.CellID != current.CellID:
			health.addProblem("endpoint %s belongs to cell %s, but replica %s to cell %s; correct --endpoints",
				endpoint.Endpoint, endpoint.CellID, current.Name, current.CellID)
		case !endpoint.Ready && current.CellID != "":
			health.addProblem("replica %s is not ready: %s", endpoint.Name, endpoint.Problem)
		}
	}
	if primary != nil {
		health.addMemberProblems(primary.Members)
	}
	if health.State == stateHealthy && len(health.Problems) > 0 {
		health.State = stateDegraded
	}
	return health
}

func (h *cellHealth) addMemberProblems(members []apijson.Member) {
	for _, member := range members {
		switch {
		case member.MemberProgress == nil:
		case !member.Reachable:
			h.addProblem("the primary cannot reach replica %s at %s; start it, or use 'lockcell member replace' if it has moved",
				member.Name, member.PeerAddress)
		case !member.CaughtUp || !member.Voter && !member.GatewayOnly:
			h.addProblem("replica %s is catching up, %d entries behind the primary", member.Name, member.LagEntries)
		}
	}
}

// explainOutage names the reason why no replica is ready. current is nil if none answered.
func explainOutage(current *apijson.ReplicaStatus, answers []endpointStatus) string {
	switch {
	case current == nil:
		return "no endpoint answers; check --endpoints and the TLS flags, or start a local cell with 'lockcell dev'"
	case current.CellID == "" && current.Role != wire.RoleUninitialized:
		return fmt.Sprintf("replica %s is not ready: %s", current.Name, current.Problem)
	case current.CellID == "":
		return "the replicas that answer belong to no cell; if the cell is new, run 'lockcell init'"
	}
	var missingNames []string
	voterCount := 0
	for _, member := range current.Members {
		if !member.Voter {
			continue
		}
		voterCount++
		hasAnswered := func(answer endpointStatus) bool { return answer.Name == member.Name && answer.CellID == current.CellID }
		if !slices.ContainsFunc(answers, hasAnswered) {
			missingNames = append(missingNames, member.Name)
		}
	}
	if presentCount, majority := voterCount-len(missingNames), voterCount/2+1; presentCount < majority && voterCount > 0 {
		return fmt.Sprintf("no majority: %d of %d voters answer with their data, and %d are required; start or reconnect %s",
			presentCount, voterCount, majority, strings.Join(missingNames, ", "))
	}
	return "a majority of the voters answers but has no primary; if this persists, check their disks and the network between their peer addresses"
}

func getAnswers(endpoints []endpointStatus) []endpointStatus {
	return slices.DeleteFunc(slices.Clone(endpoints), func(endpoint endpointStatus) bool { return endpoint.ReplicaStatus == nil })
}

// findMostCurrent returns the answer with the best knowledge of the cell, or nil if there is none.
func findMostCurrent(answers []endpointStatus) *apijson.ReplicaStatus {
	if len(answers) == 0 {
		return nil
	}
	return slices.MaxFunc(answers, func(a, b endpointStatus) int {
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
