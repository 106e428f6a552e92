package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
)

// servedState is a machine, and the index up to which a second replica has confirmed its checksum.
type servedState struct {
	*state.Machine
	confirmedIndex atomic.Uint64
	// replaced is closed when another machine serves the reads.
	replaced chan struct{}

	mutex sync.Mutex
	// advanced, if not nil, is closed at the next confirmation.
	advanced chan struct{}
}

// publishMachine makes machine the one that serves reads.
func (s *server) publishMachine(machine *state.Machine) {
	if previous := s.machine.Swap(&servedState{Machine: machine, replaced: make(chan struct{})}); previous != nil {
		close(previous.replaced)
		previous.ClosePinnedViews()
	}
}

// Publish implements replica.Effects.
func (e *engine) Publish(publication replica.Publication) {
	s, position := e.server, publication.Position
	// Events come first: a watch that starts at a revision from a response must find it published.
	if publication.IsReset || publication.OmitsEvents {
		s.service.ResetEvents(position.Revision)
	} else {
		s.service.PublishEvents(publication.Events, position.Revision)
	}
	// If a snapshot has just replaced the machine, this index precedes all that the new one can answer.
	s.machine.Load().confirmIndex(position.Index)
	s.postToRouter(publication.DeliverTo)
}

func (m *servedState) confirmIndex(index uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.confirmedIndex.Store(index); m.advanced != nil {
		close(m.advanced)
		m.advanced = nil
	}
}

// subscribeBelow returns a channel that is closed at the next confirmation, or nil if index is confirmed.
func (m *servedState) subscribeBelow(index uint64) <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.confirmedIndex.Load() >= index {
		return nil
	}
	if m.advanced == nil {
		m.advanced = make(chan struct{})
	}
	return m.advanced
}

// waitUntilConfirmed returns nil once clients may see the state at index.
func (m *servedState) waitUntilConfirmed(index uint64) error {
	if m.confirmedIndex.Load() >= index {
		return nil
	}
	timeout := time.NewTimer(router.CallTimeout)
	defer timeout.Stop()
	for advanced := m.subscribeBelow(index); advanced != nil; advanced = m.subscribeBelow(index) {
		select {
		case <-advanced:
		case <-m.replaced:
			return errStateClosed
		case <-timeout.C:
			return fmt.Errorf("no other replica confirmed the state at index %d within %v", index, router.CallTimeout)
		}
	}
	return nil
}
