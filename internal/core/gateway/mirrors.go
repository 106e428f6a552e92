package gateway

import (
	"context"
	"sync"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A watch with tree_updates receives the changed files instead of events, which saves its mirror a request. The
// watches of one path and caller that have an event wait in one queue. In each round, its goroutine runs an ordinary
// ReadTree for the first of them, from their lowest revision, and sends the result to each without blocking. If the
// result is incomplete, or does not fit a client's queue or the buffer memory, the batch has no update, and the
// mirror reads at its own rate.

// maxMirrorsPerRound bounds the packets that one queue puts ahead of ordinary responses: the read of the next round
// needs a message to another replica, which waits behind them. See journal/mirrors.md.
const maxMirrorsPerRound = 768

type mirrorQueueKey struct {
	path, principal string
	isOperator      bool
}

// mirrorTable has a key for as long as the goroutine of its queue runs.
type mirrorTable struct {
	mutex  sync.Mutex
	queues map[mirrorQueueKey][]*mirrorWatch
}

type mirrorWatch struct {
	ctx          context.Context
	connection   *connection
	call         *openRead
	sendProgress func(*wire.WatchBatch) error

	// mirrorTable.mutex guards these. revision is one that the mirror reaches through the batches sent so far.
	revision, lastEventRevision uint64
	isQueued                    bool
}

// handleBatch is the watch.Options.Send of w.
func (w *mirrorWatch) handleBatch(batch *wire.WatchBatch) error {
	s := w.connection.service
	table := &s.openReads.mirrors
	if len(batch.Events) == 0 {
		err := w.sendProgress(batch)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		w.revision = max(w.revision, batch.Cursor)
		return err
	}
	if err := w.connection.frames.WaitForQueue(w.ctx, streamPauseQueuedBytes); err != nil {
		return err
	}
	key := mirrorQueueKey{w.call.request.GetWatch().Path, w.call.caller.GetPrincipal(), w.call.caller.GetOperator()}
	if table.enqueueWatch(key, w, batch.Events[len(batch.Events)-1].Revision) {
		s.startTask(func() { s.serveMirrorQueue(key) }) // If it cannot start, Close has ended every watch.
	}
	return nil
}

// enqueueWatch makes w wait for eventRevision, and reports whether that created its queue.
func (t *mirrorTable) enqueueWatch(key mirrorQueueKey, w *mirrorWatch, eventRevision uint64) (isNewQueue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w.lastEventRevision = eventRevision; w.isQueued || eventRevision <= w.revision {
		return false
	}
	if t.queues == nil {
		t.queues = map[mirrorQueueKey][]*mirrorWatch{}
	}
	queue, exists := t.queues[key]
	t.queues[key], w.isQueued = append(queue, w), true
	return !exists
}

// startRound returns the watch of the next round that has the lowest revision. Without one it removes the queue.
func (t *mirrorTable) startRound(key mirrorQueueKey) (oldest *mirrorWatch, revision uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	for _, w := range queue[:min(len(queue), maxMirrorsPerRound)] {
		if oldest == nil || w.revision < revision {
			oldest, revision = w, w.revision
		}
	}
	if oldest == nil {
		delete(t.queues, key)
	}
	return oldest, revision
}

// finishRound returns the recipients of batch. A watch that still lacks its last event returns to the end of the queue.
func (t *mirrorTable) finishRound(key mirrorQueueKey, batch *wire.WatchBatch) (recipients []*mirrorWatch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	round := queue[:min(len(queue), maxMirrorsPerRound)]
	queue = queue[len(round):]
	for _, w := range round {
		if batch.Update == nil {
			recipients, w.revision = append(recipients, w), max(w.revision, w.lastEventRevision)
		} else if batch.UpdateAfterRevision <= w.revision && w.revision < batch.Cursor {
			recipients, w.revision = append(recipients, w), batch.Cursor
		}
		if w.isQueued = w.revision < w.lastEventRevision; w.isQueued {
			queue = append(queue, w)
		}
	}
	t.queues[key] = queue
	return recipients
}

func (s *Service) serveMirrorQueue(key mirrorQueueKey) {
	table := &s.openReads.mirrors
	for oldest, revision := table.startRound(key); oldest != nil; oldest, revision = table.startRound(key) {
		batch := s.readMirrorBatch(oldest.connection, key.path, revision)
		for _, w := range table.finishRound(key, batch) {
			w.sendBatch(batch)
		}
	}
}

// readMirrorBatch reads with the quota and the permissions of c. After any failure the batch has no update.
func (s *Service) readMirrorBatch(c *connection, path string, afterRevision uint64) *wire.WatchBatch {
	request := &wire.Request{Operation: &wire.Request_ReadTree{ReadTree: &wire.ReadTree{Path: path, Cursor: &wire.TreeCursor{Revision: afterRevision}}}}
	held, err := s.admit(&c.client, request, c.caller)
	if err != nil {
		return new(wire.WatchBatch)
	}
	defer s.release(held)
	update := s.read(request, c.caller).GetTree()
	if !update.GetCursor().IsComplete() || update.ClearsCopy || update.Cursor.Revision <= afterRevision {
		return new(wire.WatchBatch)
	}
	return &wire.WatchBatch{Cursor: update.Cursor.Revision, Update: update, UpdateAfterRevision: afterRevision}
}

// sendBatch does not block, and does not modify batch.
func (w *mirrorWatch) sendBatch(batch *wire.WatchBatch) {
	c, s := w.connection, w.connection.service
	if err := s.authorizeWatch(w.call); err != nil {
		s.failOpenRead(w.call, err)
		return
	}
	response := &wire.Response{Revision: batch.Cursor, Result: &wire.Response_Watch{Watch: batch}}
	sizeBytes := c.computeMemoryCharge(response)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasBacklog() || sizeBytes > 0 && !s.reserveMemory(sizeBytes, true) {
		response.Result = &wire.Response_Watch{Watch: &wire.WatchBatch{Cursor: batch.Cursor}}
	} else {
		defer s.memory.Add(-sizeBytes)
	}
	c.sendIfOpenLocked(w.call, response)
}
