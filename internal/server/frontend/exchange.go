package frontend

import (
	"context"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/administration"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxInputsPerRound is the number of inputs that the Gateway takes from one socket loop, which then reads no more.
const maxInputsPerRound = 2048

func truncate[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// input is for the Gateway. One of its pointers is set.
type input struct {
	request, executedRead *gateway.Call
	sender, closed        *gateway.Client
	run                   func(*gateway.Gateway)
	sentBytes             int
}

// output is for a socket loop. One of its fields is set.
type output struct {
	reply gateway.Reply
	read  *gateway.Call
	run   func()
}

// snapshot is the state of the Gateway at the end of a round.
type snapshot struct {
	gateway.Load
	hello     *wire.ServerHello
	isClosing bool
}

func newSnapshot() snapshot {
	return snapshot{hello: &wire.ServerHello{ProtocolVersion: wire.ProtocolVersion, Status: new(wire.GatewayStatus)}}
}

func (s *Service) getSnapshot() snapshot {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	return s.snapshot
}

// Post makes the next Deliver call run.
func (s *Service) Post(run func(*gateway.Gateway)) {
	s.inputs.Put(input{run: run})
}

// Poll starts a round of each socket loop that may have input. With isPaced that is every one.
func (s *Service) Poll(isPaced bool) {
	s.isPaced.Store(isPaced)
	now := s.readClock()
	for _, loop := range s.loops {
		isReady := loop.poller.TakeReadiness()
		if isReady || isPaced || now >= time.Duration(loop.dueAt.Load()) {
			loop.needsPoll.Store(true)
			s.config.Scheduler.Start(&loop.task)
		}
	}
}

// FinishRound runs the inline tasks, and returns the longest time for which the Gateway's loop may then block in
// Config.Poller. Unless isPaced, the input of a client ends that wait.
func (s *Service) FinishRound(isPaced bool) (timeout time.Duration) {
	needsRound := s.config.Scheduler.RunInline()
	if !needsRound {
		timeout = sweepInterval
	}
	if isPaced {
		return timeout
	}
	now := s.readClock()
	for _, loop := range s.loops {
		switch {
		case !loop.task.IsIdle():
			timeout = min(timeout, maxReadStall)
		case loop.isClosed:
		case len(loop.unread) == 0 && loop.poller.Watch():
			timeout = min(timeout, time.Duration(loop.dueAt.Load())-now)
		default:
			loop.dueAt.Store(0)
			timeout = min(timeout, pollInterval)
		}
	}
	return timeout
}

// Collect takes the pending inputs. It precedes the clock reading of a round, which a master lease relies on.
func (s *Service) Collect() {
	s.collected = s.inputs.TakeAll(s.collected)
	for _, loop := range s.loops {
		s.spareInputs = loop.inputs.TakeAll(s.spareInputs)
		s.collected = append(s.collected, s.spareInputs...)
		if len(s.spareInputs) >= maxInputsPerRound {
			s.config.Scheduler.Start(&loop.task) // It has stopped reading.
		}
	}
}

// Deliver passes the collected inputs to core, during a round.
func (s *Service) Deliver(core *gateway.Gateway) {
	s.observeQueueDelay(s.collected)
	for _, next := range s.collected {
		switch {
		case next.request != nil:
			core.Submit(next.request)
		case next.executedRead != nil:
			core.FinishRead(next.executedRead)
		case next.sender != nil:
			core.ReportSent(next.sender, next.sentBytes)
		case next.closed != nil:
			core.Disconnect(next.closed)
		default:
			next.run(core)
		}
	}
}

// Flush passes the outputs of a round of core to the socket loops.
func (s *Service) Flush(core *gateway.Gateway) {
	for _, loop := range s.loops {
		loop.maybeAbandonReads()
		waitingCount := loop.outputs.PutWithoutWakeup(loop.unpostedOutputs...)
		loop.unpostedOutputs = truncate(loop.unpostedOutputs)
		if waitingCount > 0 {
			s.config.Scheduler.Start(&loop.task)
		}
	}
	hello := core.GetHello()
	if hello.Status != s.snapshot.hello.Status {
		s.handshakes.setStatus(hello.Status)
		s.httpHandshakes.setStatus(hello.Status)
	}
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.snapshot = snapshot{core.GetLoad(), hello, s.isClosing}
}

// Send implements gateway.Effects.
func (s *Service) Send(reply gateway.Reply) {
	if loop := getLoop(reply.Client); loop != nil {
		loop.unpostedOutputs = append(loop.unpostedOutputs, output{reply: reply})
	} else {
		s.deliverHTTPReply(reply)
	}
}

// ExecuteRead implements gateway.Effects.
func (*Service) ExecuteRead(call *gateway.Call) {
	loop := getLoop(call.Client)
	loop.unpostedOutputs = append(loop.unpostedOutputs, output{read: call})
}

// RunTask implements gateway.Effects.
func (s *Service) RunTask(work, done func()) {
	go func() {
		work()
		s.Post(func(*gateway.Gateway) { done() })
	}()
}

// OpenBackup implements gateway.Effects.
func (s *Service) OpenBackup(origin gateway.Origin, minIndex uint64) io.ReadCloser {
	// The record precedes the transfer, because a client can cancel that after it has most of the data.
	s.config.Audit.RecordChange(getIdentity(origin.Client), origin.Annotation.(*administration.Change), 0, nil)
	ctx, cancel := context.WithCancel(s.ctx)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { _ = reader.Close() })
	go func() { _ = writer.CloseWithError(s.config.WriteBackup(ctx, writer, minIndex)) }()
	return backupReader{reader, cancel}
}

type backupReader struct {
	io.Reader
	cancel context.CancelFunc
}

func (r backupReader) Close() error {
	r.cancel()
	return nil
}
