package tcpsocket

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// promptLookupTime is how long after the start of a lookup a dial waits for it, although it has an earlier answer.
	// With a healthy resolver, a name that has moved is thus followed at once.
	promptLookupTime = 100 * time.Millisecond
	lookupTimeout    = 30 * time.Second
	refreshInterval  = 30 * time.Second
	maxNameCount     = 4096
)

var processNames = &nameCache{lookUp: lookUpHost}

// nameCache keeps the last addresses of each host name. They never expire, and an error does not remove them.
type nameCache struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mutex        sync.Mutex
	recordByHost map[string]*nameRecord
}

type nameRecord struct {
	// addresses is the result of the last successful lookup, and is never modified. connected has last had a
	// connection.
	addresses []netip.Addr
	connected netip.Addr
	latest    *lookup
}

type lookup struct {
	startedAt time.Time
	// done is closed when hasEnded and err are set.
	done     chan struct{}
	hasEnded bool
	err      error
}

// resolve returns at least one address, in the order in which to dial them.
func (c *nameCache) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	c.mutex.Lock()
	record := c.maybeStartLookup(host, 0)
	pending := record.latest
	var fallback <-chan time.Time
	if len(record.addresses) > 0 || record.connected.IsValid() {
		fallback = time.After(promptLookupTime - time.Since(pending.startedAt))
	}
	c.mutex.Unlock()
	select {
	case <-pending.done:
	case <-fallback:
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(record.addresses) == 0 {
		if record.connected.IsValid() {
			return []netip.Addr{record.connected}, nil
		}
		return nil, pending.err
	}
	index := slices.Index(record.addresses, record.connected)
	if isCurrent := pending.hasEnded && pending.err == nil; isCurrent || index < 0 {
		return record.addresses, nil // A name server can balance load by their order.
	}
	return slices.Concat(record.addresses[index:], record.addresses[:index]), nil
}

func (c *nameCache) refresh(host string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maybeStartLookup(host, refreshInterval)
}

func (c *nameCache) recordConnection(host string, address netip.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record := c.recordByHost[host]; record != nil {
		record.connected = address
	}
}

// maybeStartLookup starts one unless the latest is in progress or has started within minInterval. The caller holds
// mutex.
func (c *nameCache) maybeStartLookup(host string, minInterval time.Duration) *nameRecord {
	record := c.recordByHost[host]
	if record == nil {
		record = c.addRecord(host)
	} else if !record.latest.hasEnded || time.Since(record.latest.startedAt) < minInterval {
		return record
	}
	started := &lookup{startedAt: time.Now(), done: make(chan struct{})}
	record.latest = started
	go func() {
		defer close(started.done)
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := c.lookUp(ctx, host)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		started.hasEnded, started.err = true, err
		if err == nil {
			record.addresses = addresses
		}
	}()
	return record
}

// addRecord replaces the least recently used name if the cache is full.
func (c *nameCache) addRecord(host string) *nameRecord {
	if c.recordByHost == nil {
		c.recordByHost = map[string]*nameRecord{}
	}
	if len(c.recordByHost) == maxNameCount {
		delete(c.recordByHost, slices.MinFunc(slices.Collect(maps.Keys(c.recordByHost)), func(a, b string) int {
			return c.recordByHost[a].latest.startedAt.Compare(c.recordByHost[b].latest.startedAt)
		}))
	}
	c.recordByHost[host] = &nameRecord{}
	return c.recordByHost[host]
}
