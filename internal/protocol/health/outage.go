package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// explainOutage names the reason why no replica is ready, and its remedy. current is nil if none answered.
func explainOutage(current *apijson.ReplicaStatus, endpoints []Endpoint) string {
	switch {
	case slices.ContainsFunc(endpoints, Endpoint.isAtConnectionLimit):
		return "no ready replica accepts a new connection; clients that are connected may still be served; " +
			"raise --max-connections and the descriptor limit, or add gateway-only members"
	case current == nil:
		return "no endpoint answers; check --endpoints and the TLS flags, or start a local cell with 'lockcell dev'"
	case current.Role == wire.RoleUninitialized && explainMissingData(GetAnswers(endpoints)) != "":
		return explainMissingData(GetAnswers(endpoints))
	case current.Problem == wire.UnformedPromotionText:
		return fmt.Sprintf("%s reports that %s", current.Name, current.Problem)
	case current.Role == wire.RoleUninitialized && !strings.Contains(current.Problem, wire.SilentPeerText):
		return "the replicas that answer belong to no cell; if the cell is new, run 'lockcell init'"
	case current.Role == wire.RoleUninitialized:
		return fmt.Sprintf("the replicas that answer belong to no cell; %s reports that %s", current.Name, current.Problem)
	}
	answers := GetAnswers(endpoints)
	cause := explainMissingMajority(current, answers)
	if cause == "" {
		cause = explainBlockedReplica(answers)
	}
	switch {
	case cause != "":
		return cause
	case current.CellID == "":
		return fmt.Sprintf("replica %s is not ready: %s", current.Name, current.Problem)
	case current.Primary != "":
		return fmt.Sprintf("no replica that answers is ready, although replica %s reports %s as the primary; "+
			"wait, or add the other replicas to --endpoints", current.Name, current.Primary)
	default:
		return "a majority of the voters answers but has no primary; run 'lockcell status' again in a few seconds, " +
			"and if this persists, check the network between their peer addresses"
	}
}

// explainMissingMajority returns "" if a majority of the voters runs with its data.
func explainMissingMajority(current *apijson.ReplicaStatus, answers []Endpoint) string {
	var absentNames, emptyNames []string
	presentCount := 0
	for _, member := range current.Members {
		own := findAnswer(answers, member.Name)
		switch {
		case !member.Voter:
		case member.LostData:
			emptyNames = append(emptyNames, member.Name)
		case isAnswering(member) || own != nil && own.CellID == current.CellID || hasDiskProblem(own):
			presentCount++
		default:
			absentNames = append(absentNames, member.Name)
		}
	}
	voterCount := presentCount + len(absentNames) + len(emptyNames)
	majority := voterCount/2 + 1
	switch {
	case current.Primary != "" || voterCount == 0 || presentCount >= majority:
		return ""
	case presentCount+len(absentNames) < majority:
		return fmt.Sprintf("no majority: %d of %d voters have lost their data (%s); start them on their old disks if those still exist, "+
			"or else run 'lockcell backup extract' on each other voter, and 'lockcell backup restore' with those files on all",
			len(emptyNames), voterCount, strings.Join(emptyNames, ", "))
	case slices.ContainsFunc(current.Members, apijson.Member.IsStandby):
		return fmt.Sprintf("no majority: %d of %d voters answer with their data, and %d are required; "+
			"start or reconnect %s, or replace the cell by its standby members with 'lockcell promote --endpoints %s'",
			presentCount, voterCount, majority, strings.Join(absentNames, ", "), formatStandbyEndpoints(current))
	default:
		return fmt.Sprintf("no majority: %d of %d voters answer with their data, and %d are required; start or reconnect %s",
			presentCount, voterCount, majority, strings.Join(absentNames, ", "))
	}
}

// formatStandbyEndpoints returns a placeholder if the operator must choose among the standby members.
func formatStandbyEndpoints(current *apijson.ReplicaStatus) string {
	var addresses []string
	for _, member := range current.Members {
		if member.IsStandby() && member.ClientAddress != "" {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	if !wire.IsPromotionSize(len(addresses)) {
		return "STANDBY,..."
	}
	return strings.Join(addresses, ",")
}

// explainMissingData returns why replicas that report no cell may not be new, or "".
func explainMissingData(answers []Endpoint) string {
	for _, answer := range answers {
		if strings.Contains(answer.Problem, wire.SetAsideDataText) || strings.Contains(answer.Problem, wire.ExistingCellText) {
			return cmp.Or(explainBlockedReplica(answers), fmt.Sprintf("replica %s reports: %s", answer.Name, answer.Problem))
		}
	}
	return explainBlockedReplica(answers)
}

// explainBlockedReplica returns why a running replica cannot take part in a majority, or "".
func explainBlockedReplica(answers []Endpoint) string {
	for _, answer := range answers {
		if hasDiskProblem(answer.ReplicaStatus) {
			return describeDiskProblem(answer.ReplicaStatus)
		}
	}
	for _, answer := range answers {
		for _, condition := range answer.Conditions {
			if condition.Name == "disk_unconfirmed" || condition.Name == "state_disputed" {
				return fmt.Sprintf("replica %s reports: %s", answer.Name, condition.Message)
			}
		}
	}
	return ""
}

// hasDiskProblem accepts nil.
func hasDiskProblem(replica *apijson.ReplicaStatus) bool {
	return replica != nil &&
		(strings.Contains(replica.Problem, wire.DiskStalledText) || strings.Contains(replica.Problem, wire.StorageFailedText))
}

func describeDiskProblem(replica *apijson.ReplicaStatus) string {
	return fmt.Sprintf("replica %s cannot use its disk (%s); free or add space, or repair the disk", replica.Name, replica.Problem)
}
