package locks

import (
	"bytes"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
)

const (
	// maxHistoryCacheBytes covers about 40,000 busy locks. A full cache is emptied.
	maxHistoryCacheBytes = 24 << 20
	// cachedHistoryOverheadBytes estimates a cachedHistory and its slots in the index.
	cachedHistoryOverheadBytes = 112
	// cachedChunkCount is the number of chunks in a ring of the default size.
	cachedChunkCount = 16
)

// cachedHistory holds what the next event of one lock would otherwise read from the store.
type cachedHistory struct {
	// headKey has the generation, so the history of an earlier one is never found again.
	headKey slab.Span
	// head is the stored head, or empty if there is none.
	head     slab.Span
	headHash codec.RecordHash
	// chunkHashes is indexed by the position in the ring. It has AbsentRecord for a hash that is not known.
	chunkHashes [cachedChunkCount]codec.RecordHash
}

// historyCache holds the heads of the histories that entries have recently written. It changes no effect.
type historyCache struct {
	records   slab.Slab[cachedHistory]
	text      slab.Arena
	byHeadKey slab.Index
}

// findOrInsert returns the record of headKey, which is valid until the next call.
func (c *historyCache) findOrInsert(headKey []byte) (record *cachedHistory, isNew bool) {
	if c.byHeadKey == nil || c.text.GetSizeBytes()+len(c.byHeadKey)*cachedHistoryOverheadBytes >= maxHistoryCacheBytes {
		*c = historyCache{byHeadKey: slab.BuildIndex(0, nil)}
	}
	hash := uint32(slab.HashBytes(headKey))
	found := c.byHeadKey.Find(hash, func(r slab.Reference) bool {
		return bytes.Equal(c.text.Get(c.records.Get(r).headKey), headKey)
	})
	if found != slab.None {
		return c.records.Get(found), false
	}
	inserted, record := c.records.Allocate()
	record.headKey = slab.StoreInArena(&c.text, headKey)
	c.byHeadKey.Insert(hash, inserted)
	return record, true
}

func (c *historyCache) setHead(record *cachedHistory, value []byte, hash codec.RecordHash) {
	c.text.Release(record.head)
	record.head, record.headHash = slab.StoreInArena(&c.text, value), hash
}
