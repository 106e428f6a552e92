package raftlog

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	testPath = "/log"
	// The small sizes make short tests rotate segments and read from the disk.
	testSegmentBytes = 16 << 10
	testCacheBytes   = 2 << 10
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type opener func(path string, options Options) (Log, error)

var diskOpeners = map[string]opener{"segments": OpenSegments}

func (open opener) reopenLog(fs vfs.FS) (Log, error) {
	return open(testPath, Options{FS: fs, SegmentBytes: testSegmentBytes, CacheBytes: testCacheBytes})
}

func (open opener) createLog(t require.TestingT, fs vfs.FS) Log {
	log, err := open(testPath,
		Options{FS: fs, SegmentBytes: testSegmentBytes, CacheBytes: testCacheBytes, Create: true})
	require.NoError(t, err)
	require.NoError(t, disk.SyncDirectory(fs, "/"))
	return log
}

// recoverModel opens the log in fs and reads all of it.
func (open opener) recoverModel(fs vfs.FS) (model, error) {
	log, err := open.reopenLog(fs)
	if err != nil {
		return model{}, err
	}
	defer log.Close()
	return readModel(log)
}

func newEntries(firstIndex, term uint64, sizes ...int) (entries []*raftpb.Entry) {
	for i, size := range sizes {
		index, data := firstIndex+uint64(i), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(term)}).Read(data)
		entries = append(entries,
			&raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(index % 3).Enum(), Data: data})
	}
	return entries
}

func areEntriesEqual(a, b []*raftpb.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() &&
			bytes.Equal(a.GetData(), b.GetData())
	})
}

// model is the reference for the content of a log. Its methods return changed copies.
type model struct {
	state               hardState
	voteMetadata        string
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
}

func readModel(log Log) (result model, err error) {
	result = model{
		state: convertHardState(log.HardState()), voteMetadata: string(log.VoteMetadata()),
		baseIndex: log.FirstIndex() - 1,
	}
	result.baseTerm, err = log.Term(result.baseIndex)
	if err != nil {
		return result, err
	}
	result.entries, err = log.Entries(log.FirstIndex(), log.LastIndex()+1, math.MaxUint64)
	for _, entry := range result.entries {
		if term, _ := log.Term(entry.GetIndex()); term != entry.GetTerm() {
			return result,
				fmt.Errorf("Term(%d) is %d, but the entry has term %d", entry.GetIndex(), term, entry.GetTerm())
		}
	}
	return result, err
}

func (m model) String() string {
	return fmt.Sprintf("{%+v, vote metadata %q, base %d in term %d, last %d}", m.state, m.voteMetadata, m.baseIndex,
		m.baseTerm, m.getLastIndex())
}

func (m model) getLastIndex() uint64 { return m.baseIndex + uint64(len(m.entries)) }

func (m model) isEqual(other model) bool {
	return m.state == other.state && m.voteMetadata == other.voteMetadata &&
		m.baseIndex == other.baseIndex && m.baseTerm == other.baseTerm && areEntriesEqual(m.entries, other.entries)
}

func (m model) applyAppend(state *raftpb.HardState, entries []*raftpb.Entry) model {
	if state != nil {
		m.state = convertHardState(state)
	}
	for _, entry := range entries {
		if entry.GetIndex() > m.baseIndex {
			m.entries = append(slices.Clone(m.entries[:entry.GetIndex()-m.baseIndex-1]), entry)
		}
	}
	return m
}

func (m model) applyTruncate(index uint64) model {
	for len(m.entries) > 0 && m.entries[0].GetIndex() <= index {
		m.baseIndex, m.baseTerm, m.entries = m.entries[0].GetIndex(), m.entries[0].GetTerm(), m.entries[1:]
	}
	return m
}

// tracker performs writes on a log and tracks the states that a crash may leave.
type tracker struct {
	log Log
	// mutex guards candidates, which runs from the last durable state to the write in progress.
	mutex      sync.Mutex
	candidates []model
}

func newTracker(log Log, current model) *tracker {
	return &tracker{log: log, candidates: []model{current}}
}

func (k *tracker) getCurrent() model { return k.candidates[len(k.candidates)-1] }

func (k *tracker) runWrite(next model, isDurable bool, write func() error) error {
	k.mutex.Lock()
	k.candidates = append(k.candidates, next)
	k.mutex.Unlock()
	err := write()
	if err == nil && isDurable {
		k.mutex.Lock()
		k.candidates = []model{next}
		k.mutex.Unlock()
	}
	return err
}

func (k *tracker) appendEntries(state *raftpb.HardState, entries []*raftpb.Entry) error {
	return k.runWrite(k.getCurrent().applyAppend(state, entries), false, func() error {
		return k.log.Append(state, entries)
	})
}

func (k *tracker) setVoteMetadata(metadata string) error {
	next := k.getCurrent()
	next.voteMetadata = metadata
	return k.runWrite(next, false, func() error { return k.log.SetVoteMetadata([]byte(metadata)) })
}

func (k *tracker) syncLog() error { return k.runWrite(k.getCurrent(), true, k.log.Sync) }

func (k *tracker) resetLog(index, term uint64) error {
	next := model{
		state: k.getCurrent().state, voteMetadata: k.getCurrent().voteMetadata, baseIndex: index, baseTerm: term,
	}
	return k.runWrite(next, true, func() error { return k.log.Reset(index, term) })
}

func (k *tracker) truncateLog(index uint64) error {
	return k.runWrite(k.getCurrent().applyTruncate(index), false, func() error { return k.log.Truncate(index, 0) })
}

func checkCandidates(actual model, candidates []model) error {
	if !slices.ContainsFunc(candidates, actual.isEqual) {
		return fmt.Errorf("log is %v, expected one of %v", actual, candidates)
	}
	return nil
}
