package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/rookline/lockcell/internal/core/watch"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// openReadSink is the client end of open reads.
type openReadSink interface {
	// sendPart delivers a response that is not the last. It blocks while the client is behind,
	// until ctx ends.
	sendPart(ctx context.Context, call *openRead, response *wire.Response) error
	// sendLast is called exactly once per call and does not block.
	sendLast(call *openRead, response *wire.Response)
}

// openRead is a WaitLock, Watch or SaveBackup call. Its creator sets the first five fields.
type openRead struct {
	tag uint64
	// request is nil once a WaitLock has started, which leaves the garbage collector fewer objects to scan.
	request    *wire.Request
	caller     *wire.Caller
	sink       openReadSink
	subscriber *watch.Subscriber

	// isOpen is guarded by the mutex of the openReadTable.
	isOpen bool
	timing observation
	held   charge
	cancel context.CancelFunc // Watch and SaveBackup
	wait   lockWaitState      // WaitLock
}

// openReadTable holds the calls that have started and not ended.
type openReadTable struct {
	mutex   sync.Mutex
	streams map[*openRead]struct{}
	// lockWaits has the first call of each claim's list.
	lockWaits map[claim]*openRead
	// isSuspended is set during an outage longer than openReadOutageTimeout.
	isSuspended bool
	mirrors     mirrorTable
}

// startOpenRead never blocks. The call ends by itself or through endOpenRead.
func (s *Service) startOpenRead(c *client, call *openRead) {
	call.timing = startObservation(call.request)
	var err *wire.Error
	if call.held, err = s.admit(c, call.request, call.caller); err == nil {
		if call.held.kind == quotaLockWaits {
			err = s.startLockWait(call)
		} else {
			err = s.startStream(call)
		}
		if err == nil {
			return
		}
		s.release(call.held)
	}
	s.finishObservation(c, call.timing, err)
	call.sink.sendLast(call, &wire.Response{Error: err})
}

func (s *Service) registerOpenReadLocked(call *openRead) *wire.Error {
	switch {
	case s.isClosing.Load():
		return newShutdownError()
	case s.openReads.isSuspended:
		return newOutageError()
	}
	call.isOpen = true
	return nil
}

// startStream starts a Watch or SaveBackup, which holds its charge until its goroutine has
// returned and the call has ended.
func (s *Service) startStream(call *openRead) *wire.Error {
	ctx, cancel := context.WithCancel(context.Background())
	call.cancel = cancel
	s.openReads.mutex.Lock()
	err := s.registerOpenReadLocked(call)
	if err == nil {
		s.openReads.streams[call] = struct{}{}
	}
	s.openReads.mutex.Unlock()
	if err != nil {
		return err
	}
	run := s.startWatch
	if call.held.kind == quotaBackups {
		run = s.sendBackup
	}
	// If the task cannot start, Close has already ended the call.
	s.startTask(func() {
		if err := run(ctx, call); err != nil {
			s.failOpenRead(call, err)
		}
		context.AfterFunc(ctx, func() { s.release(call.held) })
	})
	return nil
}

// endOpenRead sends the last response of call, unless the call has already ended.
func (s *Service) endOpenRead(call *openRead, response *wire.Response) {
	table := &s.openReads
	table.mutex.Lock()
	if !call.isOpen {
		table.mutex.Unlock()
		return
	}
	call.isOpen = false
	if call.held.kind == quotaLockWaits {
		s.removeLockWaitLocked(call)
	} else {
		delete(table.streams, call)
		call.cancel()
	}
	table.mutex.Unlock()
	s.finishObservation(call.held.client, call.timing, response.Error)
	call.sink.sendLast(call, response)
}

func (s *Service) cancelOpenRead(call *openRead) {
	s.endOpenRead(call, wire.NewErrorResponse(wire.Code_CANCELLED, "the client cancelled the call"))
}

func (s *Service) endAllOpenReads(err *wire.Error) {
	s.openReads.mutex.Lock()
	calls := slices.AppendSeq(s.openReads.listLockWaitsLocked(), maps.Keys(s.openReads.streams))
	s.openReads.mutex.Unlock()
	for _, call := range calls {
		s.endOpenRead(call, &wire.Response{Error: err})
	}
}

func (t *openReadTable) setSuspended(isSuspended bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isSuspended = isSuspended
}
