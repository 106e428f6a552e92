package raftlog

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/disktest"
)

func TestDropSegmentsKeepsUnappliedEntriesThroughAPowerLossAtEveryWrite(t *testing.T) {
	open := opener(OpenSegments)
	for _, appliedIndex := range []uint64{0, 9, 16, 24, 1000} {
		fs := disktest.NewFS()
		k := newTracker(open.createLog(t, fs), model{})
		for term := uint64(1); term <= 24; term++ { // Each append overwrites one entry.
			require.NoError(t, errors.Join(k.appendEntries(nil, newEntries(term, term, 9000, 9000)), k.syncLog()))
		}
		require.NoError(t, k.log.Close())

		var mutex sync.Mutex
		results := []*disktest.FS{fs}
		fs.SetHook(func(operation disktest.Operation) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, unsyncedPercent := range []int{0, 50, 100} {
				if operation.IsWrite {
					results = append(results, fs.CloneAfterPowerLoss(unsyncedPercent, uint64(len(results))))
				}
			}
			return nil
		})
		require.NoError(t, DropSegments(testPath, Options{FS: fs}, appliedIndex/2))
		require.NoError(t, DropSegments(testPath, Options{FS: fs}, appliedIndex))
		completed, err := open.recoverModel(fs)
		require.NoError(t, err)
		fs.SetHook(nil)
		require.GreaterOrEqual(t, completed.baseIndex+4, min(appliedIndex, 24),
			"at most two segments of applied entries remain")
		require.NotContains(t, strings.Join(disktest.ListFiles(t, fs, testPath), " "), droppedSuffix)

		for _, result := range results {
			actual, err := open.recoverModel(result)
			require.NoError(t, err)
			require.LessOrEqual(t, actual.baseIndex, appliedIndex)
			require.NoError(t, checkCandidates(actual, []model{k.getCurrent().applyTruncate(actual.baseIndex)}))
		}
	}
}
