package supervisor

import (
	"context"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// descendantMonitor lists the descendants in its own goroutine. A listing reads a file for each of their threads, so
// it can take seconds.
type descendantMonitor struct {
	processes *processTable
	requests  chan struct{}

	mutex       sync.Mutex
	lastListing []processIdentity
	callbacks   []func(descendants []processIdentity)
}

// startDescendantMonitor returns a monitor that runs until ctx ends.
func startDescendantMonitor(ctx context.Context, processes *processTable) *descendantMonitor {
	m := &descendantMonitor{processes: processes, requests: make(chan struct{}, 1)}
	go func() {
		for killer := make(exitKiller); ; m.refreshDescendants(killer) {
			select {
			case <-m.requests:
			case <-time.After(pollInterval):
			case <-ctx.Done():
				return
			}
		}
	}()
	return m
}

func (m *descendantMonitor) refreshDescendants(killer exitKiller) {
	m.mutex.Lock()
	callbacks := m.callbacks
	m.callbacks = nil
	m.mutex.Unlock()

	descendants := m.processes.listDescendants()
	m.mutex.Lock()
	m.lastListing = descendants
	m.mutex.Unlock()

	killer.setProcesses(addProcessGroups(descendants))
	for _, callback := range callbacks {
		callback(descendants)
	}
}

// requestListing passes a listing that starts after the call to callback, which must not modify it. Callbacks run in
// the order of the calls, in the goroutine of m.
func (m *descendantMonitor) requestListing(callback func(descendants []processIdentity)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.callbacks = append(m.callbacks, callback)
	wakeup.Notify(m.requests)
}

// takeLastListing returns each listing at most once.
func (m *descendantMonitor) takeLastListing() []processIdentity {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	descendants := m.lastListing
	m.lastListing = nil
	return descendants
}
