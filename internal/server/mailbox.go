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
	// ready has a value whenever items is not empty.
	ready chan struct{}
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{ready: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(items ...T) {
	m.mutex.Lock()
	isFirst := len(m.items) == 0
	m.items = append(m.items, items...)
	m.mutex.Unlock()
	if isFirst {
		wakeup.Notify(m.ready)
	}
}

// takeAll returns the queued items, which are valid until the next call.
func (m *mailbox[T]) takeAll() []T {
	clear(m.taken)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items, m.taken = m.taken[:0], m.items
	return m.taken
}
