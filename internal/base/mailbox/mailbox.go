// Package mailbox passes batches between goroutines.
package mailbox

import (
	"sync"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// Mailbox is a queue with many producers, which never block, and one consumer, which takes all items at once and
// so batches by itself under load. The producers bound its length.
type Mailbox[T any] struct {
	// Put calls Wake or, if that is nil, signals Ready, whose capacity is 1.
	Wake  func()
	Ready chan struct{}

	mutex sync.Mutex
	items []T
}

// Put adds items and wakes the consumer.
func (m *Mailbox[T]) Put(items ...T) {
	m.PutWithoutWakeup(items...)
	if m.Wake != nil {
		m.Wake()
	} else {
		wakeup.Notify(m.Ready)
	}
}

// PutWithoutWakeup adds items, and returns the number that wait.
func (m *Mailbox[T]) PutWithoutWakeup(items ...T) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = append(m.items, items...)
	return len(m.items)
}

// TakeAll removes and returns the items. It reuses spare, which is nil or an earlier result.
func (m *Mailbox[T]) TakeAll(spare []T) (items []T) {
	clear(spare)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items, m.items = m.items, spare[:0]
	return items
}
