package raftlog

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/testing/disktest"
)

// restarter closes log and opens it again, after a power loss unless unsyncedPercent is 100.
type restarter func(log Log, unsyncedPercent int, seed uint64) Log

var logFactories = map[string]func(require.TestingT) (Log, restarter){
	"memory":   createMemoryLog,
	"segments": opener(OpenSegments).createRestartableLog,
}

func createMemoryLog(require.TestingT) (Log, restarter) {
	return NewMemoryLog(), func(log Log, _ int, _ uint64) Log { return log.(*MemoryLog).CloneDurable() }
}

func (open opener) createRestartableLog(t require.TestingT) (Log, restarter) {
	fs := disktest.NewFS()
	return open.createLog(t, fs), func(log Log, unsyncedPercent int, seed uint64) Log {
		if unsyncedPercent < 100 {
			fs = fs.CloneAfterPowerLoss(unsyncedPercent, seed)
		}
		require.NoError(t, log.Close())
		log, err := open.reopenLog(fs)
		require.NoError(t, err)
		return log
	}
}

// stateMachine has the actions of TestRandomOperationsMatchModel.
type stateMachine struct {
	*tracker
	restart restarter
	term    uint64
}

func (s *stateMachine) Append(t *rapid.T) {
	s.term += rapid.SampledFrom([]uint64{0, 0, 1}).Draw(t, "termIncrement")
	lastIndex := s.getCurrent().getLastIndex()
	overlap := min(lastIndex, rapid.SampledFrom([]uint64{0, 0, 0, 0, 1, 3, 9}).Draw(t, "overlap"))
	sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 10, 700, 5000, 40000}), 0, 5).Draw(t, "sizes")
	var state *raftpb.HardState
	if rapid.Bool().Draw(t, "hasHardState") {
		state = hardState{term: s.term, vote: rapid.Uint64().Draw(t, "vote"), commit: lastIndex - overlap}.toProto()
	}
	require.NoError(t, s.appendEntries(state, newEntries(lastIndex+1-overlap, s.term, sizes...)))
}

func (s *stateMachine) AppendSeveral(t *rapid.T) {
	for range 3 {
		s.Append(t)
	}
}

func (s *stateMachine) SetVoteMetadata(t *rapid.T) {
	require.NoError(t, s.setVoteMetadata(rapid.StringN(0, 20, -1).Draw(t, "metadata")))
}

func (s *stateMachine) Sync(t *rapid.T) { require.NoError(t, s.syncLog()) }

func (s *stateMachine) TruncateOrReset(t *rapid.T) {
	current := s.getCurrent()
	index := rapid.Uint64Range(current.baseIndex, current.getLastIndex()+1).Draw(t, "index")
	if rapid.IntRange(0, 4).Draw(t, "kind") == 3 {
		require.NoError(t,
			s.resetLog(rapid.SampledFrom([]uint64{index, 1<<32 - 2, 1<<53 - 2}).Draw(t, "resetIndex"), s.term))
	} else {
		require.NoError(t, s.truncateLog(index))
	}
}

func (s *stateMachine) Restart(t *rapid.T) {
	s.log = s.restart(s.log, rapid.SampledFrom([]int{0, 50, 90, 100}).Draw(t, "unsyncedPercent"),
		rapid.Uint64().Draw(t, "seed"))
	actual, err := readModel(s.log)
	require.NoError(t, err)
	require.NoError(t, checkCandidates(actual, s.candidates))
	s.tracker = newTracker(s.log, actual)
}

func (s *stateMachine) ReadRange(t *rapid.T) {
	current := s.getCurrent()
	low := rapid.IntRange(0, len(current.entries)).Draw(t, "low")
	high := rapid.IntRange(low, len(current.entries)).Draw(t, "high")
	maxBytes := rapid.Uint64Range(0, 50000).Draw(t, "maxBytes")
	expected := current.entries[low:high]
	for len(expected) > 1 && measureEntries(expected) > maxBytes {
		expected = expected[:len(expected)-1]
	}
	actual, err := s.log.Entries(current.baseIndex+1+uint64(low), current.baseIndex+1+uint64(high), maxBytes)
	require.NoError(t, err)
	require.True(t, areEntriesEqual(expected, actual), "%d entries, expected %d", len(actual), len(expected))
}

func (s *stateMachine) Check(t *rapid.T) {
	actual, err := readModel(s.log)
	require.NoError(t, err)
	require.NoError(t, checkCandidates(actual, []model{s.getCurrent()}))
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for name, create := range logFactories {
		t.Run(name, func(t *testing.T) {
			rapid.Check(t, func(t *rapid.T) {
				log, restart := create(t)
				machine := &stateMachine{tracker: newTracker(log, model{}), restart: restart, term: 1}
				defer func() { _ = machine.log.Close() }()
				t.Repeat(rapid.StateMachineActions(machine))
			})
		})
	}
}

func TestIndexesOutOfRangeAreRejected(t *testing.T) {
	for name, create := range logFactories {
		t.Run(name, func(t *testing.T) {
			log, _ := create(t)
			defer log.Close()
			require.NoError(t, log.Reset(10, 2))
			require.Error(t, log.Append(nil, newEntries(12, 2, 1)))
			require.Error(t, log.Append(nil, append(newEntries(11, 2, 1), newEntries(13, 2, 1)...)))
			require.NoError(t, log.Append(nil, newEntries(11, 2, 1)))
			// The Raft library compares these errors with ==.
			_, err := log.Term(9)
			require.Same(t, raft.ErrCompacted, err)
			_, err = log.Term(12)
			require.Same(t, raft.ErrUnavailable, err)
			_, err = log.Entries(10, 12, math.MaxUint64)
			require.Same(t, raft.ErrCompacted, err)
			_, err = log.Entries(11, 13, math.MaxUint64)
			require.Same(t, raft.ErrUnavailable, err)
		})
	}
}

func TestTruncateRetainsNewestBytes(t *testing.T) {
	for name, create := range logFactories {
		t.Run(name, func(t *testing.T) {
			log, restart := create(t)
			for index := uint64(1); index <= 100; index++ {
				require.NoError(t, log.Append(nil, newEntries(index, 1, 10000)))
			}
			require.NoError(t, log.Sync())
			log = restart(log, 0, 0)
			defer log.Close()
			require.NoError(t, log.Truncate(100, 200*10000))
			require.EqualValues(t, 1, log.FirstIndex())
			require.NoError(t, log.Truncate(20, 30*10000))
			require.EqualValues(t, 21, log.FirstIndex())
			require.NoError(t, log.Truncate(100, 30*10000))
			require.LessOrEqual(t, log.FirstIndex(), uint64(71))
			require.GreaterOrEqual(t, log.FirstIndex(), uint64(71-extentTargetBytes/10000-1))
		})
	}
}

func TestConcurrentReadsSeeOnlyWrittenEntries(t *testing.T) {
	for name, create := range logFactories {
		t.Run(name, func(t *testing.T) {
			log, _ := create(t)
			defer log.Close()
			var isDone atomic.Bool
			var readers sync.WaitGroup
			defer readers.Wait()
			defer isDone.Store(true)
			readers.Go(func() {
				for !isDone.Load() && !t.Failed() {
					low := log.FirstIndex()
					entries, err := log.Entries(low, log.LastIndex()+1, math.MaxUint64)
					if !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
						assert.NoError(t, err)
					}
					for i, entry := range entries {
						assert.True(t,
							areEntriesEqual(newEntries(low+uint64(i), entry.GetTerm(), 2000), entries[i:i+1]))
						assert.LessOrEqual(t, entries[max(0, i-1)].GetTerm(), entry.GetTerm())
					}
				}
			})
			for term := uint64(1); term <= 500; term++ {
				require.NoError(t,
					log.Append(nil, newEntries(max(log.LastIndex(), 3)-2, term, 2000, 2000, 2000, 2000, 2000)))
				require.NoError(t, log.Truncate(max(log.LastIndex(), 12)-12, 0))
				require.NoError(t, log.Sync())
				if term%50 == 0 {
					require.NoError(t, log.Reset(log.FirstIndex(), term))
				}
			}
		})
	}
}

func TestReadsDoNotWaitForSync(t *testing.T) {
	for name, open := range diskOpeners {
		t.Run(name, func(t *testing.T) {
			fs := disktest.NewFS()
			log := open.createLog(t, fs)
			defer log.Close()
			require.NoError(t, log.Append(nil, newEntries(1, 1, 3000)))
			require.NoError(t, log.Append(nil, newEntries(2, 1, 3000)))
			var readCount atomic.Int64
			fs.SetHook(func(operation disktest.Operation) error {
				if !operation.IsSync {
					return nil
				}
				actual, err := readModel(log)
				readCount.Add(int64(len(actual.entries)))
				return err
			})
			require.NoError(t, log.Sync())
			require.Positive(t, readCount.Load())
		})
	}
}

// TestLargeLogSurvivesReopen uses real files, the default sizes, thousands of terms, and an entry
// that is larger than a segment and a memtable.
func TestLargeLogSurvivesReopen(t *testing.T) {
	for name, open := range diskOpeners {
		t.Run(name, func(t *testing.T) {
			path := vfs.Default.PathJoin(t.TempDir(), "log")
			log, err := open(path, Options{Create: true})
			require.NoError(t, err)
			var expected model
			for index := uint64(1); index <= 6000; index++ {
				entries := newEntries(index, index,
					map[bool]int{false: 1000, true: defaultSegmentBytes + 1}[index == 5000])
				expected.entries = append(expected.entries, entries...)
				require.NoError(t, log.Append(nil, entries))
			}
			require.NoError(t, errors.Join(log.Sync(), log.Close()))
			require.ErrorIs(t, log.Sync(), ErrClosed)
			log, err = open(path, Options{})
			require.NoError(t, err)
			defer log.Close()
			actual, err := readModel(log)
			require.NoError(t, err)
			require.NoError(t, checkCandidates(actual, []model{expected}))
		})
	}
}

func TestMemoryLogClonesAreIndependent(t *testing.T) {
	original := NewMemoryLog()
	for index := uint64(1); index <= 3; index++ {
		require.NoError(t, errors.Join(original.Sync(), original.Append(nil, newEntries(index, 1, 1))))
	}
	logs := []*MemoryLog{original, original.Clone(), original.CloneDurable()}
	for i, log := range logs {
		require.NoError(t, log.Append(nil, newEntries(log.LastIndex()+1, uint64(i+2), 1)))
	}
	for i, keptSizes := range [][]int{{1, 1, 1}, {1, 1, 1}, {1, 1}} {
		actual, err := readModel(logs[i])
		require.NoError(t, err)
		expected := append(newEntries(1, 1, keptSizes...), newEntries(uint64(len(keptSizes)+1), uint64(i+2), 1)...)
		require.True(t, areEntriesEqual(expected, actual.entries), "log %d", i)
	}
}
