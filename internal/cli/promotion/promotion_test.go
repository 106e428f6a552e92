package promotion_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/promotion"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

func hasRole(role string) func(*wire.ReplicaStatus) bool {
	return func(status *wire.ReplicaStatus) bool { return status.Role == role }
}

// divergeStandbys stops the voters, after which each standby member has another number of writes. It returns the
// revision of the last one, which wrote "3" to /file.
func (f *fixture) divergeStandbys() (revision uint64) {
	f.putAndReplicate("/file", "1")
	f.cutOff(f.Standbys[:1], f.Replicas)
	f.putAndReplicate("/file", "2")
	f.cutOff(members{f.Standbys[0], f.Standbys[2]}, f.Replicas)
	revision = f.putAndReplicate("/file", "3")
	stopAll(f.Replicas)
	f.SetRules()
	return revision
}

func TestPromotionTakesTheMostCurrentStateAndKeepsItsVoters(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		gateway := f.AddGateway()
		gateway.Start()
		lock := celltest.AcquireLock(f.t, f.writer, "/lock")
		revision := f.divergeStandbys()
		status := f.promote(f.newOptions(f.Standbys))
		require.Equal(f.t, revision, status.Promotion.Revision)
		require.WithinDuration(f.t, time.Now(), time.UnixMicro(status.Promotion.TimeUnixUs), 10*time.Second)
		require.EqualValues(f.t, 1, status.Generation)
		f.requireContent("/file", "3")
		<-lock.Session().Done()
		require.ErrorIs(f.t, lock.Session().Err(), client.ErrSessionExpired)
		require.Greater(f.t, celltest.AcquireLock(f.t, f.writer, "/lock").Sequencer(), lock.Sequencer())
		f.waitForStatus(gateway, func(s *wire.ReplicaStatus) bool { return s.Ready && s.CellId == status.CellId })

		result, err := f.tryPromotion(f.newOptions(f.Standbys))
		require.NoError(f.t, err)
		require.True(f.t, result.WasComplete)
		require.Equal(f.t, revision, result.Status.Promotion.Revision)

		f.putAndReplicate("/file", "4")
		stopAll(f.Standbys)
		replaceDisk(f.Standbys[0], disktest.NewFS())
		startAll(f.Standbys)
		f.waitUntilReady(f.Standbys...)
		f.waitForStatus(f.Standbys[0], func(s *wire.ReplicaStatus) bool { return s.Ready && s.Standby == nil })
		f.Standbys[1].Stop()
		f.requireContent("/file", "4")
	})
}

func TestGatewayThatRestartsAfterTheLossFollowsThePromotion(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		gateway := f.AddGateway()
		gateway.Start()
		f.waitUntilReady(gateway)
		stopAll(append(members{gateway}, f.Replicas...))
		cellID := f.promote(f.newOptions(f.Standbys)).CellId
		gateway.Start()
		f.waitForStatus(gateway, func(s *wire.ReplicaStatus) bool { return s.Ready && s.CellId == cellID })
	})
}

func TestAddedGatewayFollowsThePromotion(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		gateway := f.AddGateway()
		gateway.Role, gateway.Peers = server.RoleVoter, maps.Clone(gateway.Peers)
		gateway.Peers[gateway.Name] = gateway.PeerAddress
		gateway.Start()
		_, err := f.writer.AddGatewayOnlyMember(celltest.NewContext(f.t), gateway.Name, gateway.PeerAddress)
		require.NoError(f.t, err)
		f.waitUntilReady(gateway)
		f.putAndReplicate("/file", "content")
		requireGatewayOf := func(cellID uint64) {
			f.waitForStatus(gateway, func(s *wire.ReplicaStatus) bool { return s.Ready && s.CellId == cellID })
			celltest.RequireContent(f.t, f.NewClient(gateway.ClientAddress), "/file", "content")
		}
		cellID := f.promote(f.newPlannedOptions(f.Standbys)).CellId
		requireGatewayOf(cellID)
		gateway.Stop()
		gateway.Start()
		requireGatewayOf(cellID)
		f.waitForStatus(f.Standbys[0], func(s *wire.ReplicaStatus) bool {
			return slices.ContainsFunc(s.Members, func(m *wire.MemberStatus) bool {
				return m.Name == gateway.Name && m.IsSelfRegistered && m.CaughtUp
			})
		})

		for _, voter := range f.Replicas {
			f.waitForStatus(voter, hasRole(wire.RoleReplaced))
			f.restartAsStandby(voter)
		}
		f.waitUntilReady(f.Replicas...)
		time.Sleep(time.Second) // The gateway learns of the standby members.
		requireGatewayOf(f.promote(f.newPlannedOptions(f.Replicas)).CellId)
	})
}

func TestGrantDelayOfAMoveCoversOnlyTheLeasesOfHolders(t *testing.T) {
	for _, holdsLock := range []bool{false, true} {
		runWithCell(t, func(f *fixture) {
			const lease = 3 * wire.DefaultSessionLease
			session, err := f.writer.NewSession(celltest.NewContext(f.t), client.WithLease(lease))
			require.NoError(f.t, err)
			if holdsLock {
				_, err := session.TryAcquire(celltest.NewContext(f.t), "/lock")
				require.NoError(f.t, err)
			}
			f.promote(f.newPlannedOptions(f.Standbys))
			isSuspended := func() bool { return findCondition(f.getStatus(f.Standbys[0]), "grants_suspended") != nil }
			require.True(f.t, isSuspended())
			time.Sleep(lease - 2*time.Second)
			require.Equal(f.t, holdsLock, isSuspended())
		})
	}
}

func TestMemberThatLacksTheOthersLogGetsASnapshot(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		stopAll(f.Standbys)
		revision := f.putAndReplicate("/file", "after the stop")
		for _, standby := range f.Standbys[1:] {
			replaceDisk(standby, disktest.NewFS())
			standby.Start()
			f.waitUntilReady(standby)
		}
		stopAll(f.Replicas)
		f.Standbys[0].Start()
		require.Equal(f.t, revision, f.promote(f.newOptions(f.Standbys)).Promotion.Revision)
		celltest.RequireContent(f.t, f.NewClient(f.Standbys[0].ClientAddress), "/file", "after the stop")
	})
}

func TestCutOffVotersStopForGoodOnceTheyHearOfThePromotion(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.putAndReplicate("/file", "replicated")
		f.cutOff(f.Replicas, f.Standbys)
		f.putAndReplicate("/file", "lost")
		f.promote(f.newOptions(f.Standbys))
		staleLock := celltest.AcquireLock(f.t, f.writer, "/lock")
		newLock := celltest.AcquireLock(f.t, f.NewClient(listEndpoints(f.Standbys)...), "/lock")
		require.Greater(f.t, newLock.Sequencer(), staleLock.Sequencer())

		f.SetRules()
		for _, voter := range f.Replicas {
			f.waitForStatus(voter, hasRole(wire.RoleReplaced))
		}
		<-staleLock.Session().Done()
		f.requireContent("/file", "replicated")
		f.cutOff(f.Replicas, f.Standbys)
		stopAll(f.Replicas)
		startAll(f.Replicas)
		time.Sleep(3 * time.Second)
		for _, voter := range f.Replicas {
			require.Equal(f.t, wire.RoleReplaced, f.getStatus(voter).Role)
		}
	})
}

// moveUnderLoad promotes selected while clients write, and requires that the new cell has each acknowledged write.
func (f *fixture) moveUnderLoad(selected members, generation uint64) {
	const writerCount = 4
	var acknowledged [writerCount]int
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
			defer cancel()
			for ; ; acknowledged[index]++ {
				path := fmt.Sprintf("/%d/%d/%d", generation, index, acknowledged[index])
				if _, err := f.writer.Put(ctx, path, nil); err != nil {
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	time.Sleep(time.Second)
	options := f.newOptions(selected)
	options.IsPlanned = true
	status := f.promote(options)
	writers.Wait()
	require.True(f.t, status.Promotion.IsPlanned)
	require.Equal(f.t, generation, status.Generation)
	for index, count := range acknowledged {
		require.Positive(f.t, count)
		for number := range count {
			f.requireContent(fmt.Sprintf("/%d/%d/%d", generation, index, number), "")
		}
	}
}

// restartAsStandby makes voter follow the promoted standby members.
func (f *fixture) restartAsStandby(voter *servertest.Replica) {
	voter.Stop()
	voter.Role, voter.Peers = server.RoleStandby, maps.Clone(voter.Peers)
	for _, promoted := range f.Standbys {
		voter.Peers[promoted.Name] = promoted.Peers[promoted.Name]
	}
	voter.Start()
}

func TestPlannedMovesLoseNoWrite(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		const delay = 35 * time.Millisecond
		f.SetRules(applyCondition(f.Replicas, f.Standbys, network.Condition{MinDelay: delay, MaxDelay: delay})...)
		f.moveUnderLoad(f.Standbys, 1)
		for _, voter := range f.Replicas {
			f.waitForStatus(voter, hasRole(wire.RoleReplaced))
			f.restartAsStandby(voter)
		}
		f.waitUntilReady(f.Replicas...)
		for _, voter := range f.Replicas {
			require.Nil(f.t, findCondition(f.getStatus(voter), "writes_lost"))
		}
		f.moveUnderLoad(f.Replicas, 2)
		for _, standby := range f.Standbys { // They need no restart to become standby members again.
			f.waitForStatus(standby, func(s *wire.ReplicaStatus) bool { return s.Ready && s.Standby != nil })
			require.Nil(f.t, findCondition(f.getStatus(standby), "writes_lost"))
		}
		f.moveUnderLoad(f.Standbys, 3)
		f.requireContent("/1/0/0", "")
	})
}

// endAfterSteps makes a run with options end after stepCount requests that change a member.
func endAfterSteps(options *promotion.Options, stepCount int32) {
	call, remaining := options.Call, new(atomic.Int32)
	remaining.Store(stepCount)
	options.Call = func(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
		if request.GetGetStatus() == nil && remaining.Add(-1) < 0 {
			return nil, context.Canceled
		}
		return call(ctx, endpoint, request)
	}
}

func TestRemovalOfTheSealingMemberCancelsAPlannedMove(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		session, err := f.writer.NewSession(celltest.NewContext(f.t))
		require.NoError(f.t, err)
		options := f.newPlannedOptions(f.Standbys)
		endAfterSteps(&options, 1)
		_, err = f.tryPromotion(options)
		require.ErrorAs(f.t, err, new(promotion.IncompleteError))
		require.NotNil(f.t, findCondition(f.getStatus(f.Replicas[0]), "cell_sealed"), "renewals keep the seal")
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err = f.writer.Get(ctx, "/file")
		require.ErrorIs(f.t, err, client.ErrUnavailable)

		time.Sleep(2 * wire.DefaultSessionLease)
		_, err = f.writer.RemoveMember(celltest.NewContext(f.t), f.Standbys[0].Name)
		require.NoError(f.t, err)
		f.putAndReplicate("/file", "served again")
		time.Sleep(2 * wire.DefaultSessionLease)
		_, err = session.TryAcquire(celltest.NewContext(f.t), "/lock")
		require.NoError(f.t, err, "the seal counts as an outage")
		_, standbys := f.listStandbys()
		require.Len(f.t, standbys, 3)
	})
}

// repeatFromSameDisks calls attempt with 0, 1 and so on, each time on new standby members with the current disks, until
// it reports that the promotion was not interrupted. Each promotion must then have revision.
func (f *fixture) repeatFromSameDisks(revision uint64, attempt func(number int32) (wasInterrupted bool)) int32 {
	stopAll(f.Standbys)
	var disks []*disktest.FS
	for _, standby := range f.Standbys {
		disks = append(disks, standby.Disk)
	}
	for number := int32(0); ; number++ {
		for index, standby := range f.Standbys {
			replaceDisk(standby, disks[index].CloneAfterPowerLoss(100, 1))
			standby.Start()
		}
		time.Sleep(wire.PromotionSilence)
		wasInterrupted := attempt(number)
		status := f.promote(f.newOptions(f.Standbys))
		require.Equal(f.t, revision, status.Promotion.Revision, "attempt %d", number)
		require.Positive(f.t, status.Generation, "attempt %d", number)
		for _, standby := range f.Standbys {
			reader := f.NewClient(standby.ClientAddress)
			celltest.RequireContent(f.t, reader, "/file", "3")
			reader.Abort()
		}
		stopAll(f.Standbys)
		if !wasInterrupted {
			return number
		}
	}
}

func (f *fixture) isPromotedWithinOneSecond(options promotion.Options) bool {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	_, err := promotion.Run(ctx, options)
	return err == nil
}

func TestPromotionContinuesAfterACrashOfTheCommandAtEachStep(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		revision := f.divergeStandbys()
		f.writer.Abort()
		stepCount := f.repeatFromSameDisks(revision, func(number int32) bool {
			options := f.newOptions(f.Standbys)
			endAfterSteps(&options, number)
			return !f.isPromotedWithinOneSecond(options)
		})
		require.GreaterOrEqual(f.t, stepCount, int32(7))
	})
}

func TestMoveLosesNoWriteAfterACrashOfTheCommandAtEachStep(t *testing.T) {
	if testing.Short() {
		t.Skip("it repeats the planned move of the other tests about 10 times")
	}
	var stepCount int32
	for wasInterrupted := true; wasInterrupted && !t.Failed(); stepCount++ {
		runWithCell(t, func(f *fixture) {
			time.Sleep(addressPropagationTime)
			lock := celltest.AcquireLock(f.t, f.writer, "/lock")
			celltest.PutFile(f.t, f.writer, "/file", "before the crash")
			options := f.newPlannedOptions(f.Standbys)
			endAfterSteps(&options, stepCount)
			wasInterrupted = !f.isPromotedWithinOneSecond(options)
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			defer cancel()
			_, writeErr := f.writer.Put(ctx, "/later", nil)

			require.True(f.t, f.promote(f.newPlannedOptions(f.Standbys)).Promotion.IsPlanned, "step %d", stepCount)
			f.requireContent("/file", "before the crash")
			if writeErr == nil {
				f.requireContent("/later", "")
			}
			require.Greater(f.t, celltest.AcquireLock(f.t, f.writer, "/lock").Sequencer(), lock.Sequencer())
		})
	}
	require.Greater(t, stepCount, int32(8))
}

func TestPromotionContinuesAfterAPowerLossAtEachSync(t *testing.T) {
	if testing.Short() {
		t.Skip("it repeats the promotion of the other tests about 80 times")
	}
	for name, affectedCount := range map[string]int{"lagging member": 1, "all members": 3} {
		t.Run(name, func(t *testing.T) {
			runWithCell(t, func(f *fixture) {
				revision := f.divergeStandbys()
				f.writer.Abort()
				syncCount := f.repeatFromSameDisks(revision, func(number int32) bool {
					return f.losePowerAtSync(f.Standbys[:affectedCount], number*int32(affectedCount))
				})
				require.Greater(f.t, syncCount, int32(10))
			})
		})
	}
}

// losePowerAtSync fails the disks of affected after syncCount syncs of a promotion, and restarts those members.
func (f *fixture) losePowerAtSync(affected members, syncCount int32) (hasLostPower bool) {
	var remaining atomic.Int32
	remaining.Store(syncCount)
	for _, member := range affected {
		member.Disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsSync && remaining.Add(-1) < 0 || operation.IsWrite && remaining.Load() < 0 {
				return syscall.EIO
			}
			return nil
		})
	}
	isPromoted := f.isPromotedWithinOneSecond(f.newOptions(f.Standbys))
	remaining.Store(-1)
	for _, member := range affected {
		member.Stop()
		replaceDisk(member, member.Disk.CloneAfterPowerLoss(50, uint64(syncCount)))
		member.Start()
	}
	return !isPromoted
}

func TestMistakesAreRefusedAndChangeNothing(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		requireRefusal := func(options promotion.Options, expected string) {
			f.t.Helper()
			_, err := f.tryPromotion(options)
			require.ErrorContains(f.t, err, expected)
			require.ErrorAs(f.t, err, new(promotion.RefusalError))
			require.NotErrorAs(f.t, err, new(promotion.IncompleteError))
			for _, standby := range f.Standbys[:3] {
				require.Nil(f.t, f.getStatus(standby).Promotion)
			}
		}
		withThird := func(third *servertest.Replica) promotion.Options {
			return f.newOptions(members{f.Standbys[0], f.Standbys[1], third})
		}
		requireRefusal(f.newOptions(f.Standbys), "still reaches the serving primary")
		response, err := f.newOptions(nil).Call(f.t.Context(), f.Standbys[0].ClientAddress, f.newFreezeRequest())
		require.ErrorContains(f.t, err, "has been without a primary for", "%v", response)

		// The voter of another cell, and a standby member of that cell.
		otherVoter, foreign := f.AddStandby(), f.AddStandby()
		otherPeers := map[string]string{otherVoter.Name: otherVoter.Peers[otherVoter.Name]}
		otherVoter.Role, otherVoter.Peers = server.RoleVoter, maps.Clone(otherPeers)
		otherPeers[foreign.Name] = foreign.Peers[foreign.Name]
		foreign.Peers = otherPeers
		startAll(members{otherVoter, foreign})
		celltest.WaitUntil(f.t, func() error { return otherVoter.InitializeCell(celltest.NewContext(f.t)) })
		f.waitUntilReady(foreign)
		stopAll(slices.Concat(f.Replicas, members{otherVoter}))
		empty, stopped := f.AddStandby(), f.AddStandby()
		startAll(members{empty, f.Replicas[0]})
		time.Sleep(2 * wire.PromotionSilence)

		requireRefusal(f.newOptions(f.Standbys[:2]), "expected those of 3 or 5 standby members")
		requireRefusal(withThird(f.Standbys[0]), "expected different standby members")
		requireRefusal(withThird(f.Replicas[0]), "expected a member with --role standby")
		requireRefusal(withThird(foreign), "correct --endpoints")
		requireRefusal(withThird(empty), "has not finished its first snapshot")
		requireRefusal(withThird(stopped), "endpoint "+stopped.ClientAddress)
		options := withThird(f.Standbys[2])
		options.MinGeneration = 1000
		requireRefusal(options, "--after-generation is too high")
		options.MinGeneration, options.IsPlanned = 8, true
		requireRefusal(options, "--planned needs a serving cell")
		options.IsPlanned = false
		require.EqualValues(f.t, 8, f.promote(options).Generation)
	})
}

func (f *fixture) newFreezeRequest() *wire.Request {
	plan := &wire.Promotion{CellId: f.getStatus(f.Standbys[0]).CellId}
	for _, standby := range f.Standbys {
		plan.Members = append(plan.Members, &wire.PeerAddress{Name: standby.Name, Address: standby.Peers[standby.Name]})
	}
	step := &wire.Promote{Step: wire.Promote_FREEZE, Promotion: plan}
	return &wire.Request{Operation: &wire.Request_Promote{Promote: step}}
}
