// Package monitor tells the tuned clients of a compared system which member leads and which serve.
//
// One Monitor in each worker process polls the members. The clients thereby learn of a failover within
// one poll interval, without the short timeouts that cause retry storms. lockcell's clients get no
// such help: each of them has to detect faults on its own connections.
package monitor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// probeTimeout is long enough that an overloaded member is not mistaken for a failed one.
const probeTimeout = 2 * time.Second

// NoLeader is the value of View.Leader while no member is known to lead.
const NoLeader = -1

// Probe returns the status of one member.
type Probe func(ctx context.Context) (system.Status, error)

// View is an immutable snapshot of the cluster.
type View struct {
	Leader int
	// Followers holds the indexes of the other members that serve requests.
	Followers []int
	// Term ends when a leader of a later term is seen, which last happened at TermStart.
	Term      context.Context
	TermStart time.Time
	// Services holds a context for each member, which ends when it stops serving or is deposed.
	Services []context.Context
	// Changed is closed when a later View exists.
	Changed chan struct{}
}

// Monitor polls the members of one cluster.
type Monitor struct {
	view atomic.Pointer[View]

	mutex       sync.Mutex
	term        uint64
	endTerm     context.CancelFunc
	endServices []context.CancelFunc
}

// Start polls each member at the given interval until ctx ends.
func Start(ctx context.Context, probes []Probe, interval time.Duration) *Monitor {
	m := newMonitor(len(probes))
	for index, probe := range probes {
		go func() {
			for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; delay = interval {
				probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
				status, err := probe(probeContext)
				cancel()
				status.IsReady = status.IsReady && err == nil
				m.applyStatus(index, status)
			}
		}()
	}
	return m
}

func newMonitor(memberCount int) *Monitor {
	m := &Monitor{endServices: make([]context.CancelFunc, memberCount)}
	view := &View{Leader: NoLeader, Services: make([]context.Context, memberCount), Changed: make(chan struct{})}
	view.Term, m.endTerm = context.WithCancel(context.Background())
	for index := range memberCount {
		view.Services[index], m.endServices[index] = context.WithCancel(context.Background())
		m.endServices[index]()
	}
	m.view.Store(view)
	return m
}

// GetView returns the latest View.
func (m *Monitor) GetView() *View { return m.view.Load() }

func (m *Monitor) applyStatus(index int, status system.Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.GetView()
	isNewLeader := status.IsReady && status.IsPrimary && status.Term > m.term
	isServing := status.IsReady && (!status.IsPrimary || status.Term >= m.term)
	isLeader, wasServing := isServing && status.IsPrimary, previous.Services[index].Err() == nil
	if !isNewLeader && isServing == wasServing && isLeader == (previous.Leader == index) {
		return
	}

	// Contexts end after the new View is published, so that their users retry with it.
	next := *previous
	next.Services, next.Changed = slices.Clone(previous.Services), make(chan struct{})
	stoppedIndex := NoLeader
	if isNewLeader {
		defer m.endTerm()
		next.Term, m.endTerm = context.WithCancel(context.Background())
		m.term, next.TermStart = status.Term, time.Now()
		if previous.Leader != index {
			stoppedIndex = previous.Leader
		}
	}
	if isLeader {
		next.Leader = index
	} else if previous.Leader == index {
		next.Leader = NoLeader
	}
	if !isServing {
		stoppedIndex = index
	} else if !wasServing {
		next.Services[index], m.endServices[index] = context.WithCancel(context.Background())
	}
	next.Followers = next.listFollowers(stoppedIndex)
	m.view.Store(&next)
	close(previous.Changed)
	if stoppedIndex != NoLeader {
		m.endServices[stoppedIndex]()
	}
}

func (v *View) listFollowers(stoppedIndex int) []int {
	var followers []int
	for index, service := range v.Services {
		if index != v.Leader && index != stoppedIndex && service.Err() == nil {
			followers = append(followers, index)
		}
	}
	return followers
}

// SelectFollower returns the first follower in preferences, a permutation of the member indexes. Without
// a follower it returns Leader.
func (v *View) SelectFollower(preferences []int) int {
	for _, index := range preferences {
		if slices.Contains(v.Followers, index) {
			return index
		}
	}
	return v.Leader
}

// Registry holds the monitors of a worker process, which run until the process exits.
type Registry struct {
	// NewProbe returns the Probe of the member with a client address.
	NewProbe func(address string) Probe
	Interval time.Duration

	mutex    sync.Mutex
	monitors map[string]*Monitor
}

// GetMonitor returns the Monitor of replicas, and starts it on first use.
func (r *Registry) GetMonitor(replicas []workload.Replica) *Monitor {
	var key []byte
	for _, replica := range replicas {
		key = append(append(key, replica.ClientAddress...), ',')
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.monitors == nil {
		r.monitors = make(map[string]*Monitor)
	}
	if r.monitors[string(key)] == nil {
		var probes []Probe
		for _, replica := range replicas {
			probes = append(probes, r.NewProbe(replica.ClientAddress))
		}
		r.monitors[string(key)] = Start(context.Background(), probes, r.Interval)
	}
	return r.monitors[string(key)]
}
