// Package cache is a validating read cache for lockcell files.
//
// Every read asks the cell whether the cached revision is current, so reads stay linearizable and no
// writer waits for a client. A hit saves the transfer of the content, not the round trip.
package cache

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"sync"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/rawclient"
)

// entryOverheadBytes estimates the memory of an entry beyond its path and content.
const entryOverheadBytes = 200

// Cache holds the most recently read files. It is safe for concurrent use.
type Cache struct {
	cell     *client.Client
	maxBytes int

	mutex sync.Mutex
	// entries holds *entry values, the most recently used first.
	entries       list.List
	elementByPath map[string]*list.Element
	statistics    Statistics
}

// entry is immutable, so a read can use it after its eviction.
type entry struct {
	path    string
	content []byte
	// revision is the file's modify revision.
	revision client.Revision
	// cell ends when the cell of that revision is replaced. The next cell can give the same revision to other content.
	cell context.Context
}

func (e *entry) getSizeBytes() int { return len(e.path) + len(e.content) + entryOverheadBytes }

// Statistics counts the successful reads of a Cache and its memory.
type Statistics struct {
	HitCount, MissCount uint64
	UsedBytes           int
}

// New returns a Cache that reads through cell and holds at most maxBytes.
func New(cell *client.Client, maxBytes int) *Cache {
	return &Cache{cell: cell, maxBytes: maxBytes, elementByPath: make(map[string]*list.Element)}
}

// Get has the same results as Client.Get. The caller owns the returned content.
func (c *Cache) Get(ctx context.Context, path string) (client.File, error) {
	cached, cell := c.findEntry(path), rawclient.GetCellContext(c.cell)
	file, isModified, err := c.cell.GetIfModified(ctx, path, cached.revision)
	if err == nil && !isModified && cached.cell.Err() != nil {
		file, isModified, err = c.cell.GetIfModified(ctx, path, 0)
	}
	switch {
	case errors.Is(err, client.ErrNotFound):
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeLocked(c.elementByPath[path])
	case err != nil:
	case isModified:
		c.recordMiss(&entry{path: path, content: bytes.Clone(file.Content), revision: file.ModifyRevision, cell: cell})
	default:
		file.Content = bytes.Clone(cached.content)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.statistics.HitCount++
	}
	return file, err
}

// Statistics returns the current counts.
func (c *Cache) Statistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}

// findEntry returns the entry for path, or the zero entry, whose revision matches no file.
func (c *Cache) findEntry(path string) entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elementByPath[path]
	if element == nil {
		return entry{}
	}
	c.entries.MoveToFront(element)
	return *element.Value.(*entry)
}

// recordMiss stores added. If a concurrent read stored a newer revision first, the next read is a miss.
func (c *Cache) recordMiss(added *entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.MissCount++
	c.removeLocked(c.elementByPath[added.path])
	if added.getSizeBytes() > c.maxBytes {
		return
	}
	c.elementByPath[added.path] = c.entries.PushFront(added)
	c.statistics.UsedBytes += added.getSizeBytes()
	for c.statistics.UsedBytes > c.maxBytes {
		c.removeLocked(c.entries.Back())
	}
}

// removeLocked ignores a nil element.
func (c *Cache) removeLocked(element *list.Element) {
	if element != nil {
		removed := c.entries.Remove(element).(*entry)
		delete(c.elementByPath, removed.path)
		c.statistics.UsedBytes -= removed.getSizeBytes()
	}
}
