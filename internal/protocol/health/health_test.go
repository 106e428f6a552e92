package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newStatus(name, role string, conditions ...apijson.HealthCondition) *apijson.ReplicaStatus {
	return &apijson.ReplicaStatus{
		Name: name, Role: role, Primary: "r1", CellID: "1", Ready: true, Conditions: conditions,
		Members: []apijson.Member{{Name: "r1", Voter: true}, {Name: "r2", Voter: true}, {Name: "r3", Voter: true}},
	}
}

func TestCellConditionsComeOnlyFromThePrimary(t *testing.T) {
	outdated := apijson.HealthCondition{Name: "outdated", Severity: "refusing", CellWide: true}
	quota := apijson.HealthCondition{Name: "quota", Severity: "warning", Message: "a", CellWide: true}
	disk := apijson.HealthCondition{Name: "disk", Severity: "warning", Message: "b"}
	view := DiagnoseFromReplica(*newStatus("r2", wire.RoleBackup, outdated, quota, disk), newStatus("r1", wire.RolePrimary, quota, disk))
	require.Equal(t, StateHealthy, view.State)
	require.Equal(t, []string{"disk on replica r2: b", "quota: a", "disk on replica r1: b"}, view.Warnings)
}

func TestCellIsNotHealthyWithoutAnAnswerFromThePrimary(t *testing.T) {
	view := DiagnoseFromReplica(*newStatus("r2", wire.RoleBackup), nil)
	require.Equal(t, StateDegraded, view.State)
	require.Equal(t, memberUnknown, view.Members[0].State)
}

func TestRecoveringReplicaReportsNoLostMajority(t *testing.T) {
	own := newStatus("r2", wire.RoleRecovering)
	own.Ready, own.Problem = false, "the replica is catching up"
	require.Equal(t, StateDegraded, DiagnoseFromReplica(*own, newStatus("r1", wire.RolePrimary)).State)
	require.Contains(t, DiagnoseFromReplica(*own, nil).Problems[0], "reports r1 as the primary")
}

func TestCellIsNotHealthyWithoutTheStatusOfItsPrimary(t *testing.T) {
	report := DiagnoseCell(newHealthyCell().endpoints[1:2], nil)
	require.Equal(t, StateDegraded, report.State)
	require.Contains(t, report.NextStep, "were not checked")
}

func TestStoppedGatewayDegradesTheCellUnlessItHasRegisteredItself(t *testing.T) {
	for isSelfRegistered, expected := range map[bool]string{true: StateHealthy, false: StateDegraded} {
		primary := newStatus("r1", wire.RolePrimary)
		primary.Members = append(primary.Members, apijson.Member{
			Name: "g1", GatewayOnly: true, MemberProgress: &apijson.MemberProgress{},
			Subscription: &apijson.Subscription{Parent: "r2", IsSelfRegistered: isSelfRegistered},
		})
		require.Equal(t, expected, DiagnoseFromReplica(*primary, primary).State)
	}
}
