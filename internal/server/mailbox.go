package server

import (
	"sync"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// mailbox is a queue with many producers, which never block, and one consumer, which takes all
// items at once and so batches by itself under load. Its length is bounded by its producers: Raft
// flow control and the gateway's admission control.
type mailbox[T any] struct {
	mutex        sync.Mutex
	items, taken []T
	// ready has a value whenever items is not empty, unless wakeConsumer has been replaced.
	ready        chan struct{}
	wakeConsumer func()
}

func newMailbox[T any]() *mailbox[T] {
	ready := make(chan struct{}, 1)
	return &mailbox[T]{ready: ready, wakeConsumer: func() { wakeup.Notify(ready) }}
}

func (m *mailbox[T]) put(items ...T) {
	if m.putWithoutWakeup(items...) {
		m.wakeConsumer()
	}
}

// putWithoutWakeup is for the consumer, which calls takeAll before it waits again.
func (m *mailbox[T]) putWithoutWakeup(items ...T) (wasEmpty bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = append(m.items, items...)
	return len(m.items) == len(items)
}

// takeAll returns the queued items, which are valid until the next call.
func (m *mailbox[T]) takeAll() []T {
	clear(m.taken)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items, m.taken = m.taken[:0], m.items
	return m.taken
}
