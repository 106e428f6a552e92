package health

import "github.com/rookline/lockcell/internal/protocol/apijson"

// The states of a member.
const (
	memberCaughtUp    = "caught_up"
	memberCatchingUp  = "catching_up"
	memberUnreachable = "unreachable"
	// memberRunning answers, but no primary reports its progress.
	memberRunning = "running"
	memberUnknown = "unknown"
)

// Member is a member with its state.
type Member struct {
	apijson.Member
	State string `json:"state"`
}

// ReplicaView is the health of a cell as one replica sees it.
type ReplicaView struct {
	Report
	Replica apijson.ReplicaStatus `json:"replica"`
	Members []Member              `json:"members"`
}

// DiagnoseFromReplica is DiagnoseCell for the only endpoint own. primary is nil if there is none or it did not answer.
func DiagnoseFromReplica(own apijson.ReplicaStatus, primary *apijson.ReplicaStatus) ReplicaView {
	view := ReplicaView{Report: DiagnoseCell([]Endpoint{{Endpoint: own.Name, ReplicaStatus: &own}}, primary), Replica: own, Members: []Member{}}
	if primary != nil {
		for _, member := range primary.Members {
			view.Members = append(view.Members, Member{member, getProgressState(member)})
		}
		return view
	}
	for _, member := range own.Members {
		state := memberUnknown
		if member.Name == own.Name || isAnswering(member) {
			state = memberRunning
		} else if own.Primary == "" {
			state = memberUnreachable
		}
		view.Members = append(view.Members, Member{member, state})
	}
	return view
}

// getProgressState returns the state of a member in the status of the primary.
func getProgressState(member apijson.Member) string {
	switch {
	case member.MemberProgress == nil:
		return memberUnknown
	case !member.Reachable:
		return memberUnreachable
	case !member.CaughtUp || !member.Voter && !member.GatewayOnly && !member.IsStandby():
		return memberCatchingUp
	default:
		return memberCaughtUp
	}
}

// isAnswering reports whether member is known to answer the replica whose status lists it.
func isAnswering(member apijson.Member) bool {
	return member.Answers || member.MemberProgress != nil && member.Reachable
}
