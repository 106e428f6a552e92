package filestore

import "slices"

// Prefetch implements kv.Prefetcher. It asks the kernel to read ahead, so it needs no goroutine, and costs one system
// call for a record that is already in the page cache. It ignores errors, which the lookups will meet again.
//
// A record's location is in the hash index. So it first requests all index pages that are missing, and then waits for
// them while it requests the records.
func (s *Store) Prefetch(keys [][]byte) {
	current, err := s.acquireVersion()
	if err != nil {
		return
	}
	defer current.releaseWithoutBlocking()
	type lookup struct {
		partition *partition
		keyHash   uint64
	}
	lookups := make([]lookup, 0, 64)
	for _, key := range keys {
		if p := findPartition(current.partitions, key); p != nil {
			keyHash := s.hashKey(key)
			p.readAheadBuckets(keyHash)
			p.prefetchBuckets(keyHash)
			lookups = append(lookups, lookup{p, keyHash})
		}
	}
	for _, l := range lookups {
		l.partition.readAheadRecord(l.keyHash)
	}
}

// readAheadBuckets requests the index page of keyHash in each table that has not cached it.
func (p *partition) readAheadBuckets(keyHash uint64) {
	for _, table := range p.tables {
		pageIndex := selectBucket(keyHash, table.BucketCount) * bucketBytes / indexPageBytes
		if table.indexPages[pageIndex].Load() == nil {
			p.file.readAhead(extent{table.BucketsOffset + pageIndex*indexPageBytes, indexPageBytes})
		}
	}
}

// readAheadRecord requests the newest record with keyHash, if there is one.
func (p *partition) readAheadRecord(keyHash uint64) {
	for _, table := range slices.Backward(p.tables) {
		found, err := table.searchIndex(keyHash, func(estimate extent) (bool, error) {
			p.file.readAhead(extent{estimate.offset, max(estimate.length, 1)}) // A deletion has length 0.
			return true, nil
		})
		if found || err != nil {
			return
		}
	}
}

func (f *dataFile) readAhead(source extent) {
	_ = f.handle.Prefetch(int64(source.offset), int64(source.length))
}
