package state

import "github.com/rookline/lockcell/internal/storage/kv"

const (
	fileInfoCacheBytes    = 24 << 20
	historyHeadCacheBytes = 8 << 20
)

// recordCache saves Apply the store lookups for the metadata of hot files and the history heads of
// hot locks. The two have separate caches, because the heads are larger and change more often.
type recordCache struct {
	fileInfos, historyHeads *kv.Cache
	value                   []byte
}

func newRecordCache() recordCache {
	return recordCache{fileInfos: kv.NewCache(fileInfoCacheBytes), historyHeads: kv.NewCache(historyHeadCacheBytes)}
}

// selectCache returns nil for a key that is not cached.
func (c *recordCache) selectCache(key []byte) *kv.Cache {
	switch {
	case key[0] == kindFileInfo:
		return c.fileInfos
	case key[0] == kindLockHistory && key[len(key)-1] == 0:
		return c.historyHeads
	default:
		return nil
	}
}

// get returns a value that is valid until its next call.
func (c *recordCache) get(key []byte) (lookup kv.CacheLookup) {
	if cache := c.selectCache(key); cache != nil {
		lookup = cache.Get(key, c.value)
		c.value = lookup.Value
	}
	return lookup
}

// fill records the state of key in the store, after get returned miss.
func (c *recordCache) fill(miss kv.CacheLookup, key, value []byte, exists bool) {
	if cache := c.selectCache(key); cache != nil {
		cache.Fill(miss, key, value, exists)
	}
}

// Set implements kv.Writer.
func (c *recordCache) Set(key, value []byte) {
	if cache := c.selectCache(key); cache != nil {
		cache.Set(key, value)
	}
}

// Delete implements kv.Writer.
func (c *recordCache) Delete(key []byte) {
	if cache := c.selectCache(key); cache != nil {
		cache.Delete(key)
	}
}
