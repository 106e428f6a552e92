package promotion_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

func (f *fixture) listStandbys() (*wire.ReplicaStatus, []*wire.MemberStatus) {
	primary, _ := f.WaitUntilHealthy()
	status := f.getStatus(primary)
	return status, slices.DeleteFunc(status.Members, func(member *wire.MemberStatus) bool { return !member.IsStandby })
}

func TestStandbyReportsItsLagUntilAnOperatorRemovesIt(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		const delay = 35 * time.Millisecond
		f.SetRules(applyCondition(f.Replicas, f.Standbys, network.Condition{MinDelay: delay, MaxDelay: delay})...)
		time.Sleep(2 * registry.RenewalInterval)
		status, standbys := f.listStandbys()
		require.Nil(f.t, findCondition(status, "standby_lagging"))
		require.Len(f.t, standbys, 3)
		for _, standby := range standbys {
			require.InDelta(f.t, 2*delay.Milliseconds(), standby.LagMs, float64(delay.Milliseconds()))
		}

		stopped := f.Standbys[1]
		stopped.Stop()
		time.Sleep(2 * registry.Lease)
		status, standbys = f.listStandbys()
		require.Contains(f.t, findCondition(status, "standby_lagging").GetMessage(), stopped.Name+" is unreachable")
		require.GreaterOrEqual(f.t, int64(standbys[1].LagMs), (2*registry.Lease - time.Second).Milliseconds())

		_, err := f.writer.RemoveMember(celltest.NewContext(f.t), stopped.Name)
		require.NoError(f.t, err)
		status, standbys = f.listStandbys()
		require.Len(f.t, standbys, 2)
		require.Nil(f.t, findCondition(status, "standby_lagging"))
	})
}

func TestSlowStandbysDelayNoWriteAndRaiseAWarning(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies 13 MB to each of six members")
	}
	runWithCell(t, func(f *fixture) {
		content := strings.Repeat("x", 64<<10)
		measureWrites := func() (total time.Duration) {
			for range 100 {
				startedAt := time.Now()
				celltest.PutFile(f.t, f.writer, "/file", content)
				total += time.Since(startedAt)
				time.Sleep(100 * time.Millisecond)
			}
			return total
		}
		const delay = time.Millisecond
		voterRules := applyCondition(f.Replicas, f.Replicas, network.Condition{MinDelay: delay, MaxDelay: delay})
		f.SetRules(voterRules...)
		healthyTotal := measureWrites()
		slowRules := applyCondition(f.Replicas, f.Standbys, network.Condition{BytesPerSecond: 32 << 10})
		f.SetRules(append(slowRules, voterRules...)...)
		require.Less(f.t, measureWrites(), healthyTotal*3/2)
		status, _ := f.listStandbys()
		for _, standby := range f.Standbys {
			require.Contains(f.t, findCondition(status, "standby_lagging").GetMessage(), standby.Name)
		}
		f.SetRules()
		f.waitUntilReady(f.Standbys...)
	})
}

func TestStandbyServesNoClient(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.putAndReplicate("/file", "content")
		for _, request := range []*wire.Request{
			{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/file"}}},
			{Operation: &wire.Request_CreateSession{CreateSession: &wire.CreateSession{LeaseMs: 1000}}},
			{Operation: &wire.Request_Watch{Watch: &wire.Watch{Path: "/file"}}},
			{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}},
		} {
			response, err := f.Standbys[0].Call(celltest.NewContext(f.t), request)
			require.NoError(f.t, err)
			require.NotNil(f.t, response.Error, "%v", request)
		}
	})
}

func TestWritesOfOneSecondAgoSurviveAPowerLossOfAllStandbys(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		revision := f.putAndReplicate("/file", "durable")
		var disks []*disktest.FS
		for _, standby := range f.Standbys {
			disks = append(disks, standby.Disk.CloneAfterPowerLoss(0, 1))
		}
		stopAll(slices.Concat(f.Standbys, f.Replicas))
		for index, standby := range f.Standbys {
			replaceDisk(standby, disks[index])
			standby.Start()
		}
		require.Equal(f.t, revision, f.promote(f.newOptions(f.Standbys)).Promotion.Revision)
		f.requireContent("/file", "durable")
	})
}
