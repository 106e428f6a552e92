package server

import (
	"context"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const stallWarningThreshold = 30 * time.Millisecond

// nodeLoop owns the node and the peer sockets, and starts the tasks of the applier and of the client sockets.
// It moves to a new goroutine whenever such a task stalls on the current one.
type nodeLoop struct {
	server  *server
	node    *node.Node
	inputs  []node.Input
	commits commitTimer
	// wakeup is the time at which the next round is due.
	wakeup time.Duration
}

// startLoop starts the loop, which must outlive every caller of callNode.
func (s *server) startLoop() (stop func()) {
	l := &nodeLoop{server: s, commits: commitTimer{monitor: s.metrics.latency}, wakeup: s.config.Environment.ReadClock()}
	l.node = node.New(s.config.Name, s.gatewayNonce, nodeEffects{s}, s.config.Gateway.Limits, s.service)
	l.node.PollInterval = min(s.config.PollInterval, s.config.Timing.HeartbeatInterval)
	ctx, cancel := context.WithCancel(context.Background())
	go l.run(ctx)
	var watchdog sync.WaitGroup
	watchdog.Go(func() { s.scheduler.WatchForStalls(ctx, func() { l.run(ctx) }) })
	return func() {
		cancel()
		s.mesh.Wake()
		watchdog.Wait()
		<-s.loopEnded
	}
}

// run does not return if another goroutine has continued the loop.
func (l *nodeLoop) run(ctx context.Context) {
	s, n, readClock := l.server, l.node, l.server.config.Environment.ReadClock
	for timeout := time.Duration(0); ctx.Err() == nil; {
		s.mesh.Wait(timeout)
		if n.BeginPoll(readClock()) {
			s.service.Poll(n.IsPaced())
			s.scheduler.RunInline()
		}
		l.runRound()
		// The results of an inline applier share the frames of the round that has started it.
		hasApplied := s.scheduler.RunInline()
		if hasApplied {
			l.runRound()
		}
		s.mesh.Flush()
		s.service.Flush(n.Gateway())
		timeout = s.service.FinishRound(n.IsPaced())
		timeout = min(timeout, l.wakeup-readClock())
	}
	s.scheduler.Close()
	close(s.loopEnded)
}

func (l *nodeLoop) runRound() {
	s, n := l.server, l.node
	l.inputs = s.inbox.TakeAll(l.inputs)
	s.service.Collect()
	// A read index is valid only if the lease is checked at a time after the request arrived.
	now := s.config.Environment.ReadClock()
	if delay := now - l.wakeup; delay > stallWarningThreshold {
		s.logger.Warn("consensus was stalled: the process was paused or short of CPU", "delay", delay)
	}
	n.Advance(now)
	for _, input := range l.inputs {
		n.Step(input)
	}
	s.service.Deliver(n.Gateway())
	n.Flush()
	s.cellStateFormat.Store(n.Gateway().GetStateFormat())
	l.commits.observeRound(n)
	l.wakeup = n.NextWakeup()
}

// callNode runs query in the next round. It returns the zero value if the loop has ended.
func callNode[T any](s *server, query func(*node.Node) T) (result T) {
	reply := make(chan T, 1)
	s.inbox.Put(node.Func(func(n *node.Node) { reply <- query(n) }))
	select {
	case result = <-reply:
	case <-s.loopEnded:
	}
	return result
}

// waitUntil evaluates isDone on the loop after every round, and returns false if ctx ends or timeout passes first.
func (s *server) waitUntil(ctx context.Context, timeout time.Duration, isDone func(*node.Node) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	done := make(chan struct{})
	s.inbox.Put(node.Wait(func(n *node.Node) bool {
		if !isDone(n) {
			return ctx.Err() != nil
		}
		close(done)
		return true
	}))
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// nodeEffects implements node.Effects.
type nodeEffects struct{ *server }

func (s nodeEffects) SetMachine(machine *state.Machine) {
	machine.SetWallClock(time.Now)
	s.machine.Store(machine)
}

func (nodeEffects) Publish(apply.Publication) {}

func (s nodeEffects) AddConditions(status *wire.ReplicaStatus, done node.Input) {
	go func() {
		s.conditionsMutex.Lock()
		defer s.conditionsMutex.Unlock()
		s.addConditions(status)
		s.inbox.Put(done)
	}()
}
