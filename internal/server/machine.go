package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// readsPerGoroutine is the number of point reads that one goroutine executes sequentially.
	readsPerGoroutine = 32
	// maxUnconfirmedResponseBytes ends a series of responses that wait for one confirmation together.
	maxUnconfirmedResponseBytes = 256 << 10
)

var errStateClosed = errors.New("the replica's state is being replaced")

// executeReads spreads calls over goroutines. A listing gets its own, so that it delays no other read.
// Reads of several files share goroutines only with each other, which bounds the responses that exist at once.
func (s *server) executeReads(calls []*router.Call, minIndex uint64) {
	var multiFileCalls []*router.Call
	calls = slices.DeleteFunc(calls, func(call *router.Call) bool {
		switch call.Request.Operation.(type) {
		case *wire.Request_GetFile, *wire.Request_CheckSequencer, *wire.Request_GetLock, *wire.Request_WaitLock, *wire.Request_GetUsage:
			return false
		case *wire.Request_GetFiles, *wire.Request_ReadTree:
			multiFileCalls = append(multiFileCalls, call)
			return true
		default:
			go s.executeReadsSequentially([]*router.Call{call}, minIndex)
			return true
		}
	})
	for chunk := range slices.Chunk(calls, readsPerGoroutine) {
		go s.executeReadsSequentially(chunk, minIndex)
	}
	for chunk := range slices.Chunk(multiFileCalls, readsPerGoroutine) {
		go s.executeReadsSequentially(chunk, minIndex)
	}
}

func (s *server) executeReadsSequentially(calls []*router.Call, minIndex uint64) {
	machine := s.machine.Load()
	for len(calls) > 0 {
		responses := make([]*wire.Response, 0, readsPerGoroutine)
		for sizeBytes := 0; len(responses) < len(calls) && sizeBytes < maxUnconfirmedResponseBytes; {
			response := executeRead(machine.Machine, calls[len(responses)], minIndex)
			responses, sizeBytes = append(responses, response), sizeBytes+response.SizeVT()
		}
		err := machine.waitUntilConfirmed(machine.NewestIndex())
		for index, response := range responses {
			if err != nil {
				response = wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", err)
			}
			calls[index].Done(response)
		}
		calls = calls[len(responses):]
	}
}

func executeRead(machine *state.Machine, call *router.Call, minIndex uint64) *wire.Response {
	if call.Receiver != nil {
		if err := call.Receiver.CheckBacklog(); err != nil {
			return &wire.Response{Error: err}
		}
	}
	// A machine that was reopened since the router released the call can be behind its index.
	if machine.Position().Index < minIndex {
		return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", errStateClosed)
	}
	response := machine.Read(call.Request, call.Caller)
	if usage := response.GetUsage(); usage != nil {
		usage.ReadIndex = minIndex
	}
	return response
}

// ReadEvents implements gateway.Backend.
func (s *server) ReadEvents(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
	machine := s.machine.Load()
	if machine == nil {
		return nil, 0, errStateClosed
	}
	events, cursor, err = machine.ReadEvents(afterRevision, maxEvents)
	if err := machine.waitUntilConfirmed(machine.NewestIndex()); err != nil {
		return nil, 0, err
	}
	return events, cursor, err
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
	machine := s.machine.Load()
	if machine.Damage() != nil {
		// A client retries only before the first byte. The scrub finds out whether a write has repaired the record.
		wakeup.Notify(current.scrubs.wakeups)
		return machine.Damage()
	}
	return machine.ReadStore(func(view kv.Reader) error {
		// A new engine starts from the last flushed state, and counts as caught up before it has applied its log.
		position, err := state.ReadPosition(view)
		if err != nil || position.Index < minIndex {
			return errors.Join(errStateClosed, err)
		}
		if err := machine.waitUntilConfirmed(position.Index); err != nil {
			return err
		}
		return backup.Write(ctx, writer, view)
	})
}
