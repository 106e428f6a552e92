package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoweredStartDelayAppliesToAStartingGroup(t *testing.T) {
	f := newFleet(t, "shard_count:1000 start_delay_ms:1800000")
	workers := f.start(2)
	require.Empty(t, f.owners)
	f.changeGroup("CONFIGURE settings{start_delay_ms:3000}")
	f.runFor(time.Second)
	f.requireBalance(workers...)
}

func TestShardThatIsDisabledDuringItsMoveIsNeverOfferedToItsSuccessor(t *testing.T) {
	f := newFleet(t, "shard_count:2")
	owner := f.start(1)[0]
	owner.isStuck = true
	successor := f.join("")
	f.runFor(settleTime)
	f.changeGroup(fmt.Sprint("DISABLE index:", owner.revoked[0].Index))
	owner.isStuck, successor.isStuck = false, true
	f.releaseRevokedShards()
	require.True(t, f.listGrants(successor)[0].Revoked)
}

func TestRepeatedJoinChangesWhetherAWorkerPrepares(t *testing.T) {
	f := newFleet(t, "shard_count:2")
	workers := f.start(2)
	workers[1].prepareTime = time.Hour
	f.executeAs(workers[1], "join_group", `name:"w1" prepares:true`)
	f.reopen()
	f.changeGroup(`CORDON worker_name:"w0"`)
	f.settle()
	require.Len(t, workers[1].preparations, 1)
	f.requireBalance(workers...)

	f.executeAs(workers[1], "join_group", `name:"w1"`)
	f.settle()
	require.Empty(t, workers[1].preparations)
	f.requireBalance(workers[1])
}

func TestRaisedStartDelayWithholdsNoShardAfterTheFirstGrants(t *testing.T) {
	for _, closeDelay := range []time.Duration{0, settleTime} {
		f := newFleet(t, "shard_count:600")
		workers := []*worker{f.join(""), f.join(""), f.join("")}
		f.runFor(7 * time.Second)
		f.requireBalance(workers...)
		f.changeGroup("CONFIGURE settings{start_delay_ms:300000}")
		f.runFor(closeDelay)
		f.closeSession(workers[0])
		require.Equal(t, closeDelay == 0, f.getInfo().Starting)
		f.settle()
		f.requireBalance(workers[1:]...)
	}
}
