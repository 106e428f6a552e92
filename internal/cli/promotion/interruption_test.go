package promotion_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/cli/promotion"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// addressPropagationTime lets the standby members of a new cell learn the client addresses of its voters.
const addressPropagationTime = 5 * time.Second

func (f *fixture) newPlannedOptions(selected members) promotion.Options {
	options := f.newOptions(selected)
	options.IsPlanned = true
	return options
}

// interruptPromotion ends a run after stepCount requests, at which all standby members must be at least frozen.
func (f *fixture) interruptPromotion(options promotion.Options, stepCount int32) {
	f.t.Helper()
	endAfterSteps(&options, stepCount)
	_, err := f.tryPromotion(options)
	require.ErrorAs(f.t, err, new(promotion.IncompleteError))
	for _, standby := range f.Standbys {
		require.NotNil(f.t, f.getStatus(standby).Promotion)
	}
}

func (f *fixture) requireRefusal(options promotion.Options, expected string) {
	f.t.Helper()
	_, err := f.tryPromotion(options)
	require.ErrorContains(f.t, err, expected)
	require.ErrorAs(f.t, err, new(promotion.RefusalError))
}

func TestMoveAfterACancelledOneLosesNoWrite(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.interruptPromotion(f.newPlannedOptions(f.Standbys), 4)
		stopAll(f.Standbys)
		_, err := f.writer.RemoveMember(celltest.NewContext(f.t), f.Standbys[0].Name)
		require.NoError(f.t, err)
		f.putAndReplicate("/file", "after the cancellation")

		f.cutOff(f.Replicas, f.Standbys)
		startAll(f.Standbys)
		f.requireRefusal(f.newPlannedOptions(f.Standbys), "no voter confirms that it is sealed")
		f.SetRules()
		f.waitUntilReady(f.Standbys...)
		require.True(f.t, f.promote(f.newPlannedOptions(f.Standbys)).Promotion.IsPlanned)
		f.requireContent("/file", "after the cancellation")
	})
}

func TestFrozenMembersFollowACellThatHasContinued(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.cutOff(f.Replicas, f.Standbys)
		time.Sleep(wire.PromotionSilence)
		f.interruptPromotion(f.newOptions(f.Standbys), 3)
		f.requireRefusal(f.newPlannedOptions(f.Standbys), "--planned needs a serving cell")
		stopAll(f.Standbys)
		f.SetRules()
		f.putAndReplicate("/file", "after the partition")

		startAll(f.Standbys)
		f.requireRefusal(f.newOptions(f.Standbys), "still reaches the serving primary")
		f.promote(f.newPlannedOptions(f.Standbys))
		f.requireContent("/file", "after the partition")
	})
}

func TestRestoredMembersDoNotReplaceACellThatHasContinued(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		runWithCell(t, func(f *fixture) {
			time.Sleep(addressPropagationTime)
			options := f.newPlannedOptions(f.Standbys)
			f.interruptPromotion(options, 7)
			require.NotZero(f.t, f.getStatus(f.Standbys[0]).Promotion.Index)
			if !isCancelled {
				require.True(f.t, f.promote(options).Promotion.IsPlanned)
				return
			}
			_, err := f.writer.RemoveMember(celltest.NewContext(f.t), f.Standbys[0].Name)
			require.NoError(f.t, err)
			f.requireRefusal(options, "the cell has continued")
			f.requireRefusal(f.newOptions(f.Standbys), "the cell has continued")
		})
	}
}

func TestRestoredMembersDoNotReplaceACellThatHasReturned(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		time.Sleep(addressPropagationTime)
		stopAll(f.Replicas)
		time.Sleep(wire.PromotionSilence)
		f.interruptPromotion(f.newOptions(f.Standbys), 6)
		startAll(f.Replicas)
		f.waitUntilReady(f.Replicas...)
		f.requireRefusal(f.newOptions(f.Standbys), "the cell has continued")
	})
}

// restoreAndCancelMove returns once the cell has acknowledged a write that the restored standby members lack.
func (f *fixture) restoreAndCancelMove(options promotion.Options) {
	time.Sleep(addressPropagationTime)
	f.interruptPromotion(options, 7)
	require.Contains(f.t, f.getStatus(f.Standbys[0]).Problem, "repeat `lockcell promote`")
	f.cancelMove()
}

func (f *fixture) cancelMove() {
	_, err := f.writer.RemoveMember(celltest.NewContext(f.t), f.Standbys[0].Name)
	require.NoError(f.t, err)
	f.putAndReplicate("/file", "after the cancellation")
}

// requireKeptWrites restarts the voters as standby members of the new cell.
func (f *fixture) requireKeptWrites() {
	f.t.Helper()
	for _, voter := range f.Replicas {
		f.waitForStatus(voter, hasRole(wire.RoleReplaced))
		f.restartAsStandby(voter)
	}
	f.waitUntilReady(f.Replicas...)
	for _, voter := range f.Replicas {
		require.NotNil(f.t, findCondition(f.getStatus(voter), "writes_lost"), voter.Name)
	}
}

func TestMoveWithoutAConfirmedSealCompletesAsAnUnplannedOne(t *testing.T) {
	for name, formCell := range map[string]func(*fixture){
		"promote": func(f *fixture) { f.promote(f.newOptions(f.Standbys)) },
		"init":    func(f *fixture) { require.NoError(f.t, f.Standbys[1].InitializeCell(celltest.NewContext(f.t))) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCell(t, func(f *fixture) {
				options := f.newPlannedOptions(f.Standbys)
				options.GrantDelay = 2 * time.Minute
				f.restoreAndCancelMove(options)
				stopAll(f.Replicas)
				f.requireRefusal(options, "no voter confirms that it is sealed")
				formCell(f)
				require.False(f.t, f.promote(f.newOptions(f.Standbys)).Promotion.IsPlanned)
				f.requireRefusal(options, "already promoted without --planned")
				time.Sleep(2 * wire.DefaultSessionLease)
				require.NotNil(f.t, findCondition(f.getStatus(f.Standbys[0]), "grants_suspended"))
				startAll(f.Replicas)
				f.requireKeptWrites()
			})
		})
	}
}

func TestRefusalNamesTheMemberWithWritesAfterACancelledMove(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.interruptPromotion(f.newPlannedOptions(f.Standbys), 5)
		f.cancelMove()
		following := slices.DeleteFunc(slices.Clone(f.Standbys), func(standby *servertest.Replica) bool {
			return f.getStatus(standby).Promotion.GetIndex() != 0
		})
		f.waitUntilReady(following...)
		stopAll(f.Replicas)
		remedy := "`lockcell backup extract` on the data directory of " + following[0].Name
		f.requireRefusal(f.newOptions(f.Standbys), remedy)
	})
}

func TestRunNoticesACancellationWhileItWaits(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		time.Sleep(addressPropagationTime)
		options := f.newPlannedOptions(f.Standbys)
		call, isCancelled := options.Call, false
		options.Call = func(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
			if request.GetInitializeCell() == nil || isCancelled {
				return call(ctx, endpoint, request)
			}
			isCancelled = true
			f.cancelMove()
			time.Sleep(2 * time.Second)
			return nil, context.DeadlineExceeded
		}
		f.requireRefusal(options, "the cell has continued")
	})
}

func TestVotersKeepTheWritesOfAMoveThatWasCancelledTooLate(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		time.Sleep(addressPropagationTime)
		f.interruptPromotion(f.newPlannedOptions(f.Standbys), 7)
		f.cutOff(f.Replicas, f.Standbys)
		require.True(f.t, f.promote(f.newPlannedOptions(f.Standbys)).Promotion.IsPlanned)
		f.cancelMove()
		f.SetRules()
		f.requireKeptWrites()
	})
}

func (f *fixture) addSecondStandbySet() {
	for range 3 {
		f.AddStandby().Start()
	}
	f.waitUntilReady(f.Standbys...)
	time.Sleep(time.Second) // Each member applies the registrations of the others.
}

func TestUnplannedPromotionNeedsAMajorityOfTheStandbysOrAGeneration(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.addSecondStandbySet()
		stopAll(f.Replicas)
		f.cutOff(f.Standbys[:3], f.Standbys[3:])
		for index, selected := range []members{f.Standbys[:3], f.Standbys[3:]} {
			options := f.newOptions(selected)
			f.requireRefusal(options, "lists 3 of the cell's 6 standby members, expected more than half")
			options.MinGeneration = uint64(index + 1)
			require.Equal(f.t, options.MinGeneration, f.promote(options).Generation)
		}
	})
}

// The first three standby members are stopped, so they learn of neither their removal nor the added ones.
func TestPromotionOfCurrentStandbysOutranksThatOfOutdatedOnes(t *testing.T) {
	for name, change := range map[string]struct{ removedCount, addedCount int }{
		"replaced": {3, 3}, "outnumbered": {0, 5}, "both": {1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCell(t, func(f *fixture) {
				outdated := f.Standbys[:3]
				time.Sleep(time.Second) // Each member applies the registrations of the others.
				stopAll(outdated)
				for _, standby := range outdated[:change.removedCount] {
					_, err := f.writer.RemoveMember(celltest.NewContext(f.t), standby.Name)
					require.NoError(f.t, err)
				}
				for range change.addedCount {
					f.AddStandby().Start()
				}
				current := f.Standbys[3:]
				f.waitUntilReady(current...)
				stopAll(f.Replicas)
				f.cutOff(outdated, current)
				startAll(outdated)
				require.EqualValues(f.t, 1, f.promote(f.newOptions(outdated)).Generation)
				require.EqualValues(f.t, 2, f.promote(f.newOptions(current)).Generation)
			})
		})
	}
}

func TestPromotionBeforeTheUpgradeNeedsAGeneration(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		stopAll(f.Replicas)
		options := f.newOptions(f.Standbys)
		call := options.Call
		options.Call = func(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
			response, err := call(ctx, endpoint, request)
			if status := response.GetStatus(); status != nil {
				status.StateFormat = wire.StateFormat5
			}
			return response, err
		}
		f.requireRefusal(options, "does not record its standby members")
		options.MinGeneration = 1
		require.EqualValues(f.t, 1, f.promote(options).Generation)
	})
}

func TestOneOfTwoConcurrentMovesIsRefused(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.addSecondStandbySet()
		var failures [2]error
		var runs sync.WaitGroup
		for index := range failures {
			runs.Go(func() { _, failures[index] = f.tryPromotion(f.newPlannedOptions(f.Standbys[3*index:][:3])) })
		}
		runs.Wait()
		require.NotEqual(f.t, failures[0] == nil, failures[1] == nil, "%v", failures)
		time.Sleep(5 * time.Second)
		for _, standby := range f.Standbys {
			require.Nil(f.t, findCondition(f.getStatus(standby), "writes_lost"), standby.Name)
		}
	})
}

func TestRestoredMembersFormACellAfterTheLossOfTheLastUnrestoredOne(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.putAndReplicate("/file", "content")
		stopAll(f.Replicas)
		time.Sleep(wire.PromotionSilence)
		f.interruptPromotion(f.newOptions(f.Standbys), 5)
		var restored, emptied members
		peers := map[string]string{}
		for _, standby := range f.Standbys {
			if f.getStatus(standby).Promotion.Index != 0 {
				restored, peers[standby.Name] = append(restored, standby), standby.Peers[standby.Name]
			} else {
				standby.Stop()
				replaceDisk(standby, disktest.NewFS())
				standby.Start()
				emptied = append(emptied, standby)
			}
		}
		f.requireRefusal(f.newPlannedOptions(f.Standbys), "already promoted without --planned")
		f.requireRefusal(f.newOptions(f.Standbys), "restart the other members with --role voter")

		stopAll(restored)
		for _, member := range restored {
			member.Role, member.Peers = server.RoleVoter, maps.Clone(peers)
		}
		startAll(restored)
		celltest.WaitUntil(f.t, func() error { return restored[0].InitializeCell(celltest.NewContext(f.t)) })
		f.requireContent("/file", "content")

		added := emptied[0]
		added.Stop()
		added.Role, peers[added.Name] = server.RoleVoter, added.Peers[added.Name]
		added.Peers = peers
		replaceDisk(added, disktest.NewFS())
		added.Start()
		_, err := f.writer.AddMember(celltest.NewContext(f.t), added.Name, peers[added.Name])
		require.NoError(f.t, err)
		f.waitUntilReady(added)
		time.Sleep(5 * time.Second) // The learner becomes a voter.
		restored[0].Stop()
		f.putAndReplicate("/file", "with the added voter")
	})
}
