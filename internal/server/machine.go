package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/rookline/lockcell/internal/backup"
	"github.com/rookline/lockcell/internal/replica"
	"github.com/rookline/lockcell/internal/router"
	"github.com/rookline/lockcell/internal/state"
	"github.com/rookline/lockcell/internal/wire"
)

// readsPerGoroutine is the number of point reads that one goroutine executes sequentially.
const readsPerGoroutine = 32

var errStateClosed = errors.New("the replica's state is being replaced")

// publishMachine makes machine the one that serves reads.
func (s *server) publishMachine(machine *state.Machine) {
	s.machine.Store(machine)
	position := machine.Position()
	s.service.ResetEvents(position.Revision)
	s.postToRouter(func(r *router.Router) { r.ResetState(position.Index) })
}

// executeReads spreads calls over goroutines. A listing gets its own, so that it delays no other read.
func (s *server) executeReads(calls []*router.Call, minIndex uint64) {
	calls = slices.DeleteFunc(calls, func(call *router.Call) bool {
		switch call.Request.Operation.(type) {
		case *wire.Request_GetFile, *wire.Request_CheckSequencer, *wire.Request_GetLock, *wire.Request_WaitLock, *wire.Request_GetUsage:
			return false
		default:
			go s.executeReadsSequentially([]*router.Call{call}, minIndex)
			return true
		}
	})
	for chunk := range slices.Chunk(calls, readsPerGoroutine) {
		go s.executeReadsSequentially(chunk, minIndex)
	}
}

func (s *server) executeReadsSequentially(calls []*router.Call, minIndex uint64) {
	// A machine that was reopened since the router released the calls can be behind their index.
	machine := s.machine.Load()
	isCurrent := machine.Position().Index >= minIndex
	for _, call := range calls {
		if call.Receiver != nil {
			if err := call.Receiver.CheckBacklog(); err != nil {
				call.Done(&wire.Response{Error: err})
				continue
			}
		}
		if isCurrent {
			response := machine.Read(call.Request, call.Caller)
			if usage := response.GetUsage(); usage != nil {
				usage.ReadIndex = minIndex
			}
			call.Done(response)
		} else {
			call.Done(wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", errStateClosed))
		}
	}
}

// ReadEvents implements gateway.Backend.
func (s *server) ReadEvents(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
	machine := s.machine.Load()
	if machine == nil {
		return nil, 0, errStateClosed
	}
	return machine.ReadEvents(afterRevision, maxEvents)
}

// IsPermitted implements gateway.Backend.
func (s *server) IsPermitted(caller *wire.Caller, path string, permission uint32) bool {
	machine := s.machine.Load()
	return caller == nil || machine != nil && machine.IsPermitted(caller, path, permission)
}

// WaitForIndex implements gateway.Backend.
func (s *server) WaitForIndex(ctx context.Context, index uint64) error {
	isApplied := false
	pollUntil(ctx, router.CallTimeout, func() bool {
		machine := s.machine.Load()
		isApplied = machine != nil && machine.Position().Index >= index
		return isApplied
	})
	if !isApplied {
		return fmt.Errorf("the replica has not applied log index %d", index)
	}
	return nil
}

// WriteBackup implements gateway.Backend.
func (s *server) WriteBackup(ctx context.Context, writer io.Writer, minIndex uint64) error {
	current := s.engine.Load()
	if isCaughtUp, _ := callCore(current, (*replica.Core).IsCaughtUp); !isCaughtUp {
		return errStateClosed
	}
	view := current.directory.Store().NewView()
	// A new engine starts from the last flushed state, and counts as caught up before it has applied its log.
	if position, err := state.ReadPosition(view); err != nil || position.Index < minIndex {
		return errors.Join(errStateClosed, err, view.Close())
	}
	return errors.Join(backup.Write(ctx, writer, view), view.Close())
}
