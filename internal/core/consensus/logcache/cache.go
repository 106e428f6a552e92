// Package logcache keeps the Raft library's synchronous reads of the log off the disk. The library gets no entries
// while the caller fetches them, and asks again. The package reads only the terms of the log, which are in memory, and
// its one effect is the call that starts a read.
package logcache

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

const (
	// minReadBytes lets one read fill a follower's window twice.
	minReadBytes = 2 * raftadapter.MaxInflightBytes
	maxReadCount = 16
	// readLifetime is how long the entries of a read stay in memory without being used.
	readLifetime = time.Second
)

// Request holds the arguments of one call of raftlog.Log.Entries.
type Request struct{ Low, High, MaxBytes uint64 }

// Cache holds the reads that are in progress or recently used.
type Cache struct {
	log       raftlog.MemoryView
	startRead func(Request)
	reads     []*read
}

type read struct {
	low uint64
	// entries is empty while the read is in progress.
	entries []*raftpb.Entry
	usedAt  timing.AwakeTime
}

// New returns an empty cache. Each call of startRead must be followed by one of FinishRead.
func New(log raftlog.MemoryView, startRead func(Request)) Cache {
	return Cache{log: log, startRead: startRead}
}

// GetEntries returns a prefix of the requested entries, or starts a read and returns none.
func (c *Cache) GetEntries(request Request, now timing.AwakeTime) []*raftpb.Entry {
	c.RemoveObsoleteReads(now)
	for _, cached := range c.reads {
		if end := cached.low + uint64(len(cached.entries)); cached.low <= request.Low && request.Low < end {
			cached.usedAt = now
			entries := cached.entries[request.Low-cached.low : min(request.High, end)-cached.low]
			return raftlog.LimitEntries(entries, request.MaxBytes)
		}
	}
	request.MaxBytes = max(request.MaxBytes, minReadBytes)
	c.maybeStartRead(request)
	return nil
}

// RemoveObsoleteReads discards the entries that are unused or no longer those of the log. Two logs with the
// same term at one index are equal up to it.
func (c *Cache) RemoveObsoleteReads(now timing.AwakeTime) {
	c.reads = slices.DeleteFunc(c.reads, func(cached *read) bool {
		if len(cached.entries) == 0 {
			return false
		}
		last := cached.entries[len(cached.entries)-1]
		term, err := c.log.Term(last.GetIndex())
		return err != nil || term != last.GetTerm() || now.Sub(cached.usedAt) > readLifetime
	})
}

// maybeStartRead does nothing while maxReadCount reads are in progress. The library repeats every request.
func (c *Cache) maybeStartRead(request Request) {
	if slices.ContainsFunc(c.reads, func(cached *read) bool { return cached.low == request.Low }) {
		return
	}
	if len(c.reads) == maxReadCount {
		oldest := slices.IndexFunc(c.reads, func(cached *read) bool { return len(cached.entries) > 0 })
		if oldest < 0 {
			return
		}
		c.reads = slices.Delete(c.reads, oldest, oldest+1)
	}
	c.reads = append(c.reads, &read{low: request.Low})
	c.startRead(request)
}

// FinishRead stores the result of request. entries is empty if the log no longer has them.
func (c *Cache) FinishRead(request Request, entries []*raftpb.Entry, now timing.AwakeTime) {
	c.reads = slices.DeleteFunc(c.reads, func(cached *read) bool { return cached.low == request.Low })
	if len(entries) > 0 {
		c.reads = append(c.reads, &read{low: request.Low, entries: entries, usedAt: now})
	}
}
