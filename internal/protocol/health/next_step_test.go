package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// testCell holds the answers of three replicas, which share one list of members. The first replica is the primary.
type testCell struct {
	endpoints []Endpoint
	members   []apijson.Member
	primary   *apijson.ReplicaStatus
}

func newHealthyCell() *testCell {
	cell := &testCell{members: make([]apijson.Member, 3)}
	for index := range cell.members {
		name := fmt.Sprint("r", index+1)
		progress := &apijson.MemberProgress{Reachable: true, CaughtUp: true}
		cell.members[index] = apijson.Member{Name: name, PeerAddress: name + ":7601", Voter: true, MemberProgress: progress}
		status := newStatus(name, wire.RoleBackup)
		status.Members = cell.members
		cell.endpoints = append(cell.endpoints, Endpoint{Endpoint: name + ":7600", ReplicaStatus: status})
	}
	cell.primary = cell.endpoints[0].ReplicaStatus
	cell.primary.Role = wire.RolePrimary
	return cell
}

// replaceAnswer makes the replica at index unreachable for the primary. A nil status stops it.
func (c *testCell) replaceAnswer(index int, status *apijson.ReplicaStatus) *testCell {
	c.endpoints[index].ReplicaStatus = status
	c.members[index].MemberProgress = &apijson.MemberProgress{}
	return c
}

func (c *testCell) stopReplica(index int) *testCell { return c.replaceAnswer(index, nil) }

func (c *testCell) wipeDisk(index int) *testCell {
	c.members[index].LostData = true
	return c
}

func (c *testCell) moveReplica(index int, address string) *testCell {
	c.members[index].NewPeerAddress = address
	return c.replaceAnswer(index, newUninitializedStatus(c.members[index].Name))
}

func (c *testCell) addEndpoint(status *apijson.ReplicaStatus) *testCell {
	c.endpoints = append(c.endpoints, Endpoint{Endpoint: "other:7600", ReplicaStatus: status})
	return c
}

func (c *testCell) losePrimary() *testCell {
	c.primary = nil
	for _, answer := range GetAnswers(c.endpoints) {
		answer.Ready, answer.Primary = false, ""
	}
	return c
}

// addCondition reports a condition whose message is its name and the word "remedy".
func (c *testCell) addCondition(index int, severity wire.ConditionSeverity, name string) *testCell {
	condition := apijson.HealthCondition{Name: name, Severity: severity.Name(), Message: name + " remedy"}
	c.endpoints[index].Conditions = append(c.endpoints[index].Conditions, condition)
	return c
}

func newUninitializedStatus(name string) *apijson.ReplicaStatus {
	return &apijson.ReplicaStatus{Name: name, Role: wire.RoleUninitialized, Problem: "run `lockcell init`"}
}

func TestNextStepNamesTheRemedyOfTheCause(t *testing.T) {
	const refusing, warning = wire.ConditionSeverity_REFUSING, wire.ConditionSeverity_WARNING
	failedDisk := &apijson.ReplicaStatus{Name: "r2", Role: wire.RoleRecovering, Problem: wire.StorageFailedText}
	setAside := &apijson.ReplicaStatus{Name: "r2", Role: wire.RoleUninitialized, Problem: "r2 holds data of an earlier cell"}
	for state, test := range map[string]struct {
		cell     *testCell
		expected string
	}{
		"no answer":             {new(testCell).addEndpoint(nil), "check --endpoints"},
		"new cell":              {new(testCell).addEndpoint(newUninitializedStatus("r1")), "lockcell init"},
		"empty and failed":      {new(testCell).addEndpoint(newUninitializedStatus("r1")).addEndpoint(failedDisk), "repair the disk"},
		"set-aside data":        {new(testCell).addEndpoint(newUninitializedStatus("r1")).addEndpoint(setAside), "earlier cell"},
		"stopped backup":        {newHealthyCell().stopReplica(1), "r2 at r2:7601; start it"},
		"partitioned backup":    {newHealthyCell().replaceAnswer(1, &apijson.ReplicaStatus{Name: "r2"}), "check the network"},
		"failed disk":           {newHealthyCell().replaceAnswer(1, failedDisk), "repair the disk"},
		"moved replica":         {newHealthyCell().moveReplica(2, "new:7601"), "'lockcell member replace r3 new:7601'"},
		"new replica":           {newHealthyCell().addEndpoint(newUninitializedStatus("r4")), "'lockcell member add r4 "},
		"another cell":          {newHealthyCell().addEndpoint(&apijson.ReplicaStatus{CellID: "2"}), "correct --endpoints"},
		"stopped majority":      {newHealthyCell().stopReplica(1).stopReplica(2).losePrimary(), "start or reconnect r2, r3"},
		"stopped and wiped":     {newHealthyCell().wipeDisk(1).stopReplica(2).losePrimary(), "start or reconnect r3"},
		"wiped majority":        {newHealthyCell().wipeDisk(1).wipeDisk(2).losePrimary(), "'lockcell backup extract'"},
		"stopped and failed":    {newHealthyCell().replaceAnswer(1, failedDisk).stopReplica(2).losePrimary(), "repair the disk"},
		"partitioned majority":  {newHealthyCell().losePrimary(), "check the network"},
		"unconfirmed disk":      {newHealthyCell().addCondition(2, refusing, "disk_unconfirmed").losePrimary(), "disk_unconfirmed remedy"},
		"disputed state":        {newHealthyCell().addCondition(1, refusing, "state_disputed").losePrimary(), "state_disputed remedy"},
		"stopped and refusing":  {newHealthyCell().stopReplica(1).addCondition(2, refusing, "disks_full"), "disks_full remedy"},
		"stopped after restore": {newHealthyCell().addCondition(0, refusing, "grants_suspended").stopReplica(1), "start it"},
		"stopped and warning":   {newHealthyCell().addCondition(0, warning, "state_damaged").stopReplica(1), "start it"},
		"warning":               {newHealthyCell().addCondition(1, warning, "slow_disk"), "slow_disk remedy"},
	} {
		t.Run(state, func(t *testing.T) {
			require.Contains(t, DiagnoseCell(test.cell.endpoints, test.cell.primary).NextStep, test.expected)
		})
	}
	healthy := newHealthyCell()
	require.Empty(t, DiagnoseCell(healthy.endpoints, healthy.primary).NextStep)
}
