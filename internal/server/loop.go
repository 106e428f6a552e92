package server

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const stallWarningThreshold = 30 * time.Millisecond

// startLoop starts the goroutine that owns the node. It must outlive every caller of callNode.
func (s *server) startLoop() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(s.loopEnded)
		s.runLoop(ctx)
	}()
	return func() {
		cancel()
		s.mesh.Wake()
		<-s.loopEnded
	}
}

// runLoop blocks only between two rounds.
func (s *server) runLoop(ctx context.Context) {
	n, readClock := node.New(s.config.Name, s.gatewayNonce, nodeEffects{s}, s.config.Gateway.Limits, s.service), s.config.Environment.ReadClock
	var inputs []node.Input
	commits := commitTimer{monitor: s.metrics.latency}
	for wakeup := readClock(); ctx.Err() == nil; wakeup = n.NextWakeup() {
		s.mesh.Wait(wakeup - readClock())
		inputs = s.inbox.TakeAll(inputs)
		s.service.Collect()
		// A read index is valid only if the lease is checked at a time after the request arrived.
		now := readClock()
		if delay := now - wakeup; delay > stallWarningThreshold {
			s.logger.Warn("consensus was stalled: the process was paused or short of CPU", "delay", delay)
		}
		n.Advance(now)
		for _, input := range inputs {
			n.Step(input)
		}
		s.service.Deliver(n.Gateway())
		n.Flush()
		s.mesh.Flush()
		s.service.Flush(n.Gateway())
		commits.observeRound(n)
		s.mesh.Sleep(n.NextRound(min(s.config.Gateway.RoundInterval, s.config.Timing.HeartbeatInterval)) - readClock())
	}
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

func (s nodeEffects) SetMachine(machine *state.Machine) { s.machine.Store(machine) }

func (nodeEffects) Publish(replica.Publication) {}

func (s nodeEffects) AddConditions(status *wire.ReplicaStatus, done node.Input) {
	go func() {
		s.addConditions(status)
		s.inbox.Put(done)
	}()
}
