package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

// runWorkload appends, overwrites, truncates and resets across several segments, until an error.
func runWorkload(k *tracker) error {
	for round := uint64(1); round <= 16; round++ {
		firstIndex := k.getCurrent().getLastIndex() + 1
		if round%5 == 0 {
			firstIndex -= 3
		}
		err := k.appendEntries(hardState{term: round, vote: round}.toProto(), newEntries(firstIndex, round, 100, 9000))
		if err == nil && round%7 == 0 {
			err = k.setVoteMetadata(strings.Repeat("m", int(round)))
		}
		if err == nil && round%4 == 0 {
			err = k.truncateLog(firstIndex - 3)
		}
		if err == nil && round == 10 {
			err = k.resetLog(firstIndex+100, round)
		}
		if err == nil && round%3 != 0 {
			err = k.syncLog()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPowerLosses cuts the power before every write of the workload and after its end. It returns
// the first recovery that fails or loses a synced write. Syncs of matching paths are skipped.
func checkPowerLosses(t *testing.T, open opener, skipsSync func(path string) bool) error {
	t.Helper()
	type crash struct {
		fs         *disktest.FS
		candidates []model
	}
	var crashes []crash
	fs := disktest.NewFS()
	k := newTracker(open.createLog(t, fs), model{})
	recordCrashes := func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		for _, unsyncedPercent := range []int{0, 60, 100} {
			crashes = append(crashes,
				crash{fs.CloneAfterPowerLoss(unsyncedPercent, uint64(len(crashes))), slices.Clone(k.candidates)})
		}
	}
	fs.SetHook(func(operation disktest.Operation) error {
		if operation.IsWrite {
			recordCrashes()
		}
		if operation.IsSync && skipsSync(operation.Path) {
			return disktest.ErrSkipSync
		}
		return nil
	})
	require.NoError(t, errors.Join(runWorkload(k), k.log.Close()))
	recordCrashes()
	t.Logf("%d power losses", len(crashes))
	for i, crashed := range crashes {
		actual, err := open.recoverModel(crashed.fs)
		if err == nil {
			err = checkCandidates(actual, crashed.candidates)
		}
		if err != nil {
			return fmt.Errorf("power loss %d: %w", i, err)
		}
	}
	return nil
}

func TestPowerLossAtEveryWriteKeepsSyncedEntries(t *testing.T) {
	for name, open := range diskOpeners {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkPowerLosses(t, open, func(string) bool { return false }))
		})
	}
}

func TestPowerLossCheckDetectsEachMissingSync(t *testing.T) {
	for suffix, open := range map[string]opener{
		segmentSuffix: OpenSegments, stagingName: OpenSegments, testPath: OpenSegments,
	} {
		require.Error(t, checkPowerLosses(t, open, func(path string) bool {
			return strings.HasSuffix(path, suffix)
		}), suffix)
	}
}

func TestFullDiskAtEveryWriteIsStickyAndRecoverable(t *testing.T) {
	for name, open := range diskOpeners {
		t.Run(name, func(t *testing.T) {
			for limit := int64(0); ; limit++ {
				fs := disktest.NewFS()
				k := newTracker(open.createLog(t, fs), model{})
				var writeCount atomic.Int64
				fs.SetHook(func(operation disktest.Operation) error {
					if operation.IsWrite && writeCount.Add(1) > limit {
						return syscall.ENOSPC
					}
					return nil
				})
				err := runWorkload(k)
				fs.SetHook(nil)
				if err == nil {
					require.Positive(t, limit)
					require.NoError(t, k.log.Close())
					return
				}
				require.NotErrorIs(t, err, kv.ErrCorrupt)
				for _, err := range []error{
					err, k.log.Append(hardState{}.toProto(), nil), k.log.Sync(), k.log.Reset(1, 1),
					k.log.Truncate(1, 0),
				} {
					require.ErrorIs(t, err, syscall.ENOSPC, "limit %d", limit)
				}
				require.NoError(t, k.log.Close())
				actual, err := open.recoverModel(fs)
				require.NoError(t, err, "limit %d", limit)
				require.NoError(t, checkCandidates(actual, k.candidates), "limit %d", limit)
			}
		})
	}
}
