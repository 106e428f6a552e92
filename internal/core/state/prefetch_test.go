package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// prefetchRecorder holds the paths of each call of Prefetch.
type prefetchRecorder struct {
	kv.Store
	calls [][]string
}

func (r *prefetchRecorder) Prefetch(keys [][]byte) {
	var paths []string
	for _, key := range keys {
		if key[0] == codec.KindFileInfo {
			paths = append(paths, string(key[1:]))
		}
	}
	r.calls = append(r.calls, paths)
}

func TestEntriesOfABacklogPrefetchTheirFilesTogether(t *testing.T) {
	store := &prefetchRecorder{Store: kv.NewMemoryStore()}
	h := openHarness(t, store, txn.DefaultBounds)
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{}})
	require.Empty(t, store.calls)
	var entries []*logwire.Entry
	var paths []string
	for index := range entriesPerPrefetch + 1 {
		checked, written := fmt.Sprint("/checked/", index), fmt.Sprint("/written/", index)
		request := newPutRequest(written, nil)
		request.GetTransaction().Conditions = []*wire.Condition{
			{Kind: wire.Condition_ABSENT, Path: checked}, {Kind: wire.Condition_ABSENT, Path: written},
		}
		entries, paths = append(entries, newLogEntry(nil, request)), append(paths, checked, written)
	}
	h.applyLogEntries(entries...)
	require.Equal(t, [][]string{paths[:2*entriesPerPrefetch], paths[2*entriesPerPrefetch:]}, store.calls)
	require.EqualValues(t, len(entries), h.Usage().FileCount)
}
