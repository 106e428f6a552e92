package server

import (
	"context"
	"errors"
	"io"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/kv"
)

var errStateClosed = errors.New("the replica's state is being replaced")

// waitUntilConfirmed returns nil once clients may see the state of machine at index.
func (s *server) waitUntilConfirmed(ctx context.Context, machine *state.Machine, index uint64) error {
	result := make(chan *wire.Error, 1)
	s.service.Post(func(core *gateway.Gateway) {
		core.AwaitIndex(machine, index, func(failure *wire.Error) { result <- failure })
	})
	select {
	case failure := <-result:
		if failure != nil {
			return errors.New(failure.Message)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *server) writeBackup(ctx context.Context, writer io.Writer, minIndex uint64) error {
	current := s.engine.Load()
	genesis, _ := callReplica(current, func() *peerwire.Genesis { return current.replica.Member.Genesis() })
	isCaughtUp, _ := callReplica(current, func() bool { return current.replica.Member.IsCaughtUp() })
	if !isCaughtUp || genesis == nil {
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
		if err := s.waitUntilConfirmed(ctx, machine, position.Index); err != nil {
			return err
		}
		return backup.Write(ctx, writer, view, genesis)
	})
}
