package transport

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// Buffer capacities are powers of two.
const (
	minBufferShift   = 10
	maxPooledShift   = 22
	maxUndeniedBytes = 512 << 10
)

// MinAccountedBytes is the size of the smallest buffer for which a MemoryAccount is charged.
const MinAccountedBytes = 8 << 10

var bufferPools [maxPooledShift + 1]sync.Pool

// buffer is pooled memory that a connection holds only while it has bytes to read or write.
type buffer struct {
	data []byte
}

func getBufferShift(capacity int) int {
	return max(minBufferShift, bits.Len(uint(capacity-1)))
}

// acquireBuffer returns an empty buffer that can hold capacity bytes.
func (c *Conn) acquireBuffer(capacity int) *buffer {
	shift := getBufferShift(capacity)
	if 1<<shift >= MinAccountedBytes {
		c.addBufferedBytes(1 << shift)
	}
	if shift <= maxPooledShift {
		if pooled, ok := bufferPools[shift].Get().(*buffer); ok {
			return pooled
		}
	}
	return &buffer{data: make([]byte, 0, 1<<shift)}
}

// mayGrowTo denies large buffers at twice the account's limit, which bounds the memory while the
// account's owner has yet to react.
func (c *Conn) mayGrowTo(capacity int) bool {
	account := c.options.Memory
	return account == nil || capacity <= maxUndeniedBytes || account.UsedBytes() < 2*account.limitBytes
}

// releaseBuffer accepts nil.
func (c *Conn) releaseBuffer(b *buffer) {
	if b == nil {
		return
	}
	if cap(b.data) >= MinAccountedBytes {
		c.addBufferedBytes(-int64(cap(b.data)))
	}
	if shift := getBufferShift(cap(b.data)); shift <= maxPooledShift {
		b.data = b.data[:0]
		bufferPools[shift].Put(b)
	}
}

func (c *Conn) addBufferedBytes(delta int64) {
	c.bufferedBytes.Add(delta)
	if c.options.Memory != nil {
		c.options.Memory.Add(delta)
	}
}

// BufferedBytes returns the connection's share of its MemoryAccount.
func (c *Conn) BufferedBytes() int64 { return c.bufferedBytes.Load() }

// MemoryAccount sums the capacity of the read and write buffers of many connections, so that their
// owner can close the largest holders. It ignores buffers under 8 KiB.
type MemoryAccount struct {
	limitBytes int64
	usedBytes  atomic.Int64
	exceeded   chan struct{}
}

// NewMemoryAccount returns an account that signals Exceeded above limitBytes.
func NewMemoryAccount(limitBytes int64) *MemoryAccount {
	return &MemoryAccount{limitBytes: limitBytes, exceeded: make(chan struct{}, 1)}
}

// UsedBytes returns the current sum.
func (a *MemoryAccount) UsedBytes() int64 { return a.usedBytes.Load() }

// Exceeded receives a value after an allocation left the sum above the limit.
func (a *MemoryAccount) Exceeded() <-chan struct{} { return a.exceeded }

// Add changes the sum by delta bytes.
func (a *MemoryAccount) Add(delta int64) {
	if a.usedBytes.Add(delta) > a.limitBytes && delta > 0 {
		wakeup.Notify(a.exceeded)
	}
}
