package supervisor

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// descendantMonitor lists the descendants in its own goroutine. A listing reads a file for each of their threads, so
// it can take seconds.
type descendantMonitor struct {
	processes *processTable
	requests  chan struct{}

	mutex               sync.Mutex
	lastListing         []processIdentity
	lastListingDuration time.Duration
	callbacks           []func(descendants []processIdentity)

	killerMutex sync.Mutex
	killer      exitKiller
}

// startDescendantMonitor returns a monitor that runs until ctx ends.
func startDescendantMonitor(ctx context.Context, processes *processTable) *descendantMonitor {
	m := &descendantMonitor{processes: processes, requests: make(chan struct{}, 1), killer: make(exitKiller)}
	go func() {
		for ; ; m.refreshDescendants() {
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

func (m *descendantMonitor) refreshDescendants() {
	m.mutex.Lock()
	callbacks := m.callbacks
	m.callbacks = nil
	m.mutex.Unlock()

	startTime := time.Now()
	descendants := m.processes.listDescendants()
	m.mutex.Lock()
	m.lastListing, m.lastListingDuration = descendants, time.Since(startTime)
	m.mutex.Unlock()

	targets := addProcessGroups(descendants)
	m.killerMutex.Lock()
	m.killer.setProcesses(targets)
	m.killerMutex.Unlock()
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

// killLastListing uses the pipes of m.killer as far as possible, because signalProcesses reads /proc for each process.
// The pipe of a process group also reaches the members that have none.
func (m *descendantMonitor) killLastListing() {
	descendants := m.takeLastListing()
	var remaining []processIdentity
	m.killerMutex.Lock()
	for owner := range m.killer {
		if owner.id < 0 {
			m.killer.sendSignal(owner, syscall.SIGKILL)
		}
	}
	for _, process := range descendants {
		if !m.killer.sendSignal(process, syscall.SIGKILL) {
			remaining = append(remaining, process)
		}
	}
	m.killerMutex.Unlock()
	m.processes.signalProcesses(remaining, syscall.SIGKILL)
}

// terminateProcesses sends SIGTERM and then SIGCONT, through the pipe of each process that has one.
func (m *descendantMonitor) terminateProcesses(processes []processIdentity) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT} {
		for _, process := range m.processes.orderDetectorsFirst(processes) {
			m.killerMutex.Lock()
			isSent := m.killer.sendSignal(process, signal)
			m.killerMutex.Unlock()
			if !isSent {
				m.processes.signalProcesses([]processIdentity{process}, signal)
			}
		}
	}
}

// getSlowListing returns the last listing if it took longer than pollInterval, and otherwise nil.
func (m *descendantMonitor) getSlowListing() []processIdentity {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastListingDuration <= pollInterval {
		return nil
	}
	return m.lastListing
}
