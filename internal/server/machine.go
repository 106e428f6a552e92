package server

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/kv"
)

var errStateClosed = node.ErrStateReplaced

// ReadEvents implements gateway.Backend.
func (s *server) ReadEvents(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
	machine := s.machine.Load()
	if machine == nil {
		return nil, 0, errStateClosed
	}
	events, cursor, err = machine.ReadEvents(afterRevision, maxEvents)
	if err := s.waitUntilConfirmed(machine, machine.NewestIndex()); err != nil {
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
	isApplied := s.waitUntil(ctx, router.CallTimeout, func(*node.Node) bool {
		machine := s.machine.Load()
		return machine != nil && machine.Position().Index >= index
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
		if err := s.waitUntilConfirmed(machine, position.Index); err != nil {
			return err
		}
		return backup.Write(ctx, writer, view)
	})
}
