package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/watch"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

const backupChunkBytes = 128 << 10

// streamError is an error whose code is already decided.
type streamError struct{ reason *wire.Error }

func (e streamError) Error() string { return e.reason.Message }

func (s *Service) failOpenRead(call *openRead, err error) {
	reason := wire.NewError(wire.Code_UNAVAILABLE, "%s interrupted: %v", call.timing.operation, err)
	if decided, ok := errors.AsType[streamError](err); ok {
		reason = decided.reason
	} else if errors.Is(err, state.ErrCompacted) {
		reason = wire.NewError(wire.Code_HISTORY_COMPACTED,
			"the watch cursor is older than the retained history; read the current state and watch from its revision")
	}
	s.endOpenRead(call, &wire.Response{Error: reason})
}

// synchronizeState returns the result of readUsage once the local state is at least as new.
func (s *Service) synchronizeState(ctx context.Context, administrator *wire.Caller) (*wire.Response, error) {
	usage := s.readUsage(administrator)
	if usage.Error != nil {
		return nil, streamError{usage.Error}
	}
	if err := s.backend.WaitForIndex(ctx, usage.GetUsage().GetReadIndex()); err != nil {
		return nil, err
	}
	return usage, s.hub.WaitForRevision(ctx, usage.Revision)
}

// startWatch returns once the hub has the watch, which then runs until ctx ends.
func (s *Service) startWatch(ctx context.Context, call *openRead) error {
	usage, err := s.synchronizeState(ctx, nil)
	if err != nil {
		return err
	}
	send := func(batch *wire.WatchBatch) error {
		if err := s.authorizeWatch(call); err != nil {
			return err
		}
		return call.sink.sendPart(ctx, call, &wire.Response{Revision: batch.Cursor, Result: &wire.Response_Watch{Watch: batch}})
	}
	request, cursor := call.request.GetWatch(), usage.Revision
	if request.AfterRevision != 0 {
		cursor = request.AfterRevision
		if err := s.checkCursor(cursor, usage.Revision); err != nil {
			return err
		}
	}
	if err := send(&wire.WatchBatch{Cursor: cursor}); err != nil {
		return err
	}
	if c, isFramed := call.sink.(*connection); isFramed && request.TreeUpdates {
		mirror := &mirrorWatch{ctx: ctx, connection: c, call: call, sendProgress: send, revision: usage.Revision}
		send = mirror.handleBatch
	}
	started := call.subscriber.Watch(watch.Options{
		Selector:      watch.Selector{Path: request.Path, Recursive: request.Recursive, Locks: request.Locks},
		AfterRevision: cursor,
		Send:          send,
		HandleError:   func(err error) { s.failOpenRead(call, err) },
	})
	context.AfterFunc(ctx, started.Cancel)
	return nil
}

// checkCursor consults the stored history even if the hub's memory covers cursor, because only the
// former knows that a restore has invalidated it.
func (s *Service) checkCursor(cursor, cellRevision uint64) error {
	if cursor > cellRevision {
		return streamError{wire.NewError(wire.Code_HISTORY_COMPACTED,
			"after_revision %d is ahead of the cell's revision %d; read the current state and watch from its revision", cursor, cellRevision)}
	}
	_, _, err := s.backend.ReadEvents(cursor, 1)
	return err
}

// authorizeWatch runs before every batch, so removing a rule ends the watches that relied on it. A
// permission covers the whole subtree of its path, and therefore every event of the watch.
func (s *Service) authorizeWatch(call *openRead) error {
	if call.caller == nil || call.caller.Operator {
		return nil
	}
	request, permission := call.request.GetWatch(), wire.PermissionRead
	if request.Locks {
		permission |= wire.PermissionLock
	}
	if !s.backend.IsPermitted(call.caller, request.Path, permission) {
		return streamError{wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q may not watch %q", call.caller.Principal, request.Path)}
	}
	return nil
}

func (s *Service) sendBackup(ctx context.Context, call *openRead) error {
	usage, err := s.synchronizeState(ctx, call.caller)
	if err != nil {
		return err
	}
	// The record precedes the transfer, because a client can cancel that after it has most of the data.
	s.config.Audit.RecordChange(call.held.client.identity, audit.DescribeChange(call.request), 0, nil)
	chunks := &backupWriter{ctx: ctx, call: call, usage: usage}
	buffered := bufio.NewWriterSize(chunks, backupChunkBytes)
	if err := s.backend.WriteBackup(ctx, buffered, usage.GetUsage().GetReadIndex()); err != nil {
		return fmt.Errorf("write backup: %w", err)
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	s.endOpenRead(call, chunks.newResponse(nil, true))
	return nil
}

// backupWriter sends what is written to it as BackupChunk responses.
type backupWriter struct {
	ctx   context.Context
	call  *openRead
	usage *wire.Response
}

func (w *backupWriter) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, backupChunkBytes) {
		if err := w.call.sink.sendPart(w.ctx, w.call, w.newResponse(chunk, false)); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

func (w *backupWriter) newResponse(data []byte, isLast bool) *wire.Response {
	chunk := &wire.BackupChunk{Data: data, Last: isLast, EstimatedTotalBytes: w.usage.GetUsage().GetStoredBytes()}
	return &wire.Response{Revision: w.usage.Revision, Result: &wire.Response_Backup{Backup: chunk}}
}
