package audit

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/rookline/lockcell/client"
)

// driver sends requests with one protocol.
type driver interface {
	// execute sends the request of r and sets its reply. owner is nil unless the request uses a session.
	execute(ctx context.Context, r *record, owner *session)
	// maintainSession keeps owner alive and reports its deadlines until it is lost or ctx ends.
	maintainSession(ctx context.Context, owner *session)
	// isLockValid reports whether the application may rely on the latest grant of owner.
	isLockValid(owner *session) bool
	// watch calls deliver with the initial cursor and then with each batch, until ctx ends or the watch fails.
	watch(ctx context.Context, arguments request, deliver func(events []event, cursor uint64)) error
}

type goDriver struct{ cell *client.Client }

func (d goDriver) execute(ctx context.Context, r *record, owner *session) {
	r.Protocol = "go"
	var err error
	switch r.Kind {
	case kindWrite:
		err = d.writeFiles(ctx, r, owner)
	case kindGet:
		err = d.getFile(ctx, r)
	case kindList:
		err = d.listFiles(ctx, r)
	case kindGetLock:
		var lock client.LockInfo
		lock, err = d.cell.GetLock(ctx, r.Path)
		r.Revision, r.Holders, r.Waiters = uint64(lock.Revision), convertClaims(lock.Holders), convertClaims(lock.Waiters)
	case kindCheckSequencer:
		err = d.cell.CheckSequencer(ctx, r.Path, client.Sequencer(r.Sequencer))
	case kindOpenSession:
		if owner.goSession, err = d.cell.NewSession(ctx, client.WithLease(r.Lease)); err == nil {
			r.Session = uint64(owner.goSession.ID())
		}
	case kindCloseSession:
		err = owner.goSession.Close(ctx)
	case kindAcquire:
		err = d.acquireLock(ctx, r, owner)
	case kindRelease:
		err = owner.goLock.Release(ctx)
	}
	classifyGoError(r, err)
}

func classifyGoError(r *record, err error) {
	if err == nil {
		r.Outcome = outcomeOK
		return
	}
	r.reply = reply{Outcome: outcomeMalformed, Message: err.Error()}
	var outcomes []string
	for class, outcome := range map[error]string{
		client.ErrRejected: outcomeRejected, client.ErrNotExecuted: outcomeNotExecuted, client.ErrOutcomeUnknown: outcomeUnknown,
	} {
		if errors.Is(err, class) {
			outcomes = append(outcomes, outcome)
		}
	}
	if errors.Is(err, context.DeadlineExceeded) && errors.Is(err, client.ErrRejected) {
		return // A call that timed out is worth repeating.
	}
	if failure, isTyped := errors.AsType[*client.Error](err); isTyped && len(outcomes) == 1 {
		r.Outcome, r.Code, r.Revision = outcomes[0], failure.Code, uint64(failure.Revision)
	}
}

func (d goDriver) writeFiles(ctx context.Context, r *record, owner *session) error {
	var transaction client.Transaction
	var options, conditionOptions []client.WriteOption
	if r.Key != "" {
		options = append(options, client.WithRequestID(r.Key))
	}
	for _, c := range r.Conditions {
		conditionOptions = append(conditionOptions, addCondition(&transaction, c))
	}
	if only := r.Changes[0]; len(r.Changes) == 1 && !only.IsEphemeral {
		options = append(options, conditionOptions...)
		if only.isDelete() {
			revision, err := d.cell.Delete(ctx, only.Path, options...)
			r.Revision = uint64(revision)
			return err
		}
		info, err := d.cell.Put(ctx, only.Path, only.buildContent(), options...)
		r.Revision, r.Files = uint64(info.ModifyRevision), []file{convertFileInfo(only.Path, info)}
		return err
	}
	for _, c := range r.Changes {
		switch {
		case c.isDelete():
			transaction.Delete(c.Path)
		case c.IsEphemeral:
			transaction.PutEphemeral(c.Path, c.buildContent(), owner.goSession)
		default:
			transaction.Put(c.Path, c.buildContent())
		}
	}
	result, err := d.cell.Commit(ctx, &transaction, options...)
	r.Revision = uint64(result.Revision)
	for index, info := range result.Files {
		r.Files = append(r.Files, convertFileInfo(r.Changes[index].Path, info))
	}
	return err
}

// addCondition also returns the equivalent option of Put and Delete.
func addCondition(transaction *client.Transaction, c condition) client.WriteOption {
	switch c.Type {
	case "sequencer":
		transaction.RequireSequencer(c.Path, client.Sequencer(c.Sequencer))
		return client.IfSequencer(c.Path, client.Sequencer(c.Sequencer))
	case "revision":
		transaction.RequireRevision(c.Path, client.Revision(c.Revision))
		return client.IfRevision(client.Revision(c.Revision))
	case "absent":
		transaction.RequireAbsent(c.Path)
		return client.IfAbsent()
	default:
		transaction.RequireExists(c.Path)
		return client.IfExists()
	}
}

func (d goDriver) getFile(ctx context.Context, r *record) error {
	result, isModified, err := d.cell.GetIfModified(ctx, r.Path, client.Revision(r.CachedRevision))
	version := convertFileInfo(r.Path, result.FileInfo)
	if isModified {
		version.setContent(result.Content)
		r.Files = []file{version}
	}
	r.Revision, r.IsNotModified = uint64(result.Revision), !isModified
	return err
}

func (d goDriver) listFiles(ctx context.Context, r *record) error {
	page, err := d.cell.List(ctx, r.Path, client.ListOptions{Recursive: true, PageSize: uint32(r.PageSize)})
	r.Revision, r.HasNextPage = uint64(page.Revision), page.NextPageToken != ""
	for _, entry := range page.Entries {
		r.Files = append(r.Files, convertFileInfo(path.Join(r.Path, entry.Name), entry.FileInfo))
	}
	return err
}

func (goDriver) acquireLock(ctx context.Context, r *record, owner *session) (err error) {
	options := []client.AcquireOption{client.WithLockDelay(r.LockDelay)}
	if r.IsShared {
		options = append(options, client.Shared())
	}
	if r.Wait == 0 {
		owner.goLock, err = owner.goSession.TryAcquire(ctx, r.Path, options...)
	} else {
		waitCtx, cancel := context.WithTimeout(ctx, r.Wait)
		defer cancel()
		owner.goLock, err = owner.goSession.Acquire(waitCtx, r.Path, options...)
	}
	if err == nil {
		r.Sequencer = uint64(owner.goLock.Sequencer())
	}
	return err
}

func (goDriver) maintainSession(ctx context.Context, owner *session) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		// The clock is read first, so the reported deadline is never later than the client's.
		now := readClock()
		if validity := owner.goSession.ValidFor(); validity > 0 {
			owner.reportDeadline(now + validity)
		}
		if owner.goSession.State() == client.SessionExpired {
			owner.reportLoss()
			return
		}
	}
}

func (goDriver) isLockValid(owner *session) bool {
	return owner.goLock.IsValid() || owner.goLock.Context().Err() == nil
}

func (d goDriver) watch(ctx context.Context, arguments request, deliver func([]event, uint64)) error {
	options := client.WatchOptions{Recursive: true, Locks: arguments.WatchesLocks, AfterRevision: client.Revision(arguments.AfterRevision)}
	watcher, err := d.cell.Watch(ctx, arguments.Path, options)
	if err != nil {
		return err
	}
	defer watcher.Close()
	var batch []client.Event
	for ; err == nil; batch, err = watcher.Next(ctx) {
		var events []event
		for _, e := range batch {
			converted := event{Type: e.Type.String(), Path: e.Path, Cause: e.Cause.String(), Revision: uint64(e.Revision)}
			if e.SessionID != 0 {
				converted.claim = claim{uint64(e.SessionID), uint64(e.Sequencer), formatMode(e.IsShared)}
			}
			events = append(events, converted)
		}
		deliver(events, uint64(watcher.Cursor()))
	}
	return err
}

func convertFileInfo(path string, info client.FileInfo) file {
	return file{path, info.Size, info.Checksum, uint64(info.CreateRevision), uint64(info.ModifyRevision), uint64(info.EphemeralSessionID)}
}

func convertClaims(claims []client.LockClaim) (converted []claim) {
	for _, c := range claims {
		converted = append(converted, claim{uint64(c.SessionID), uint64(c.Sequencer), formatMode(c.IsShared)})
	}
	return converted
}
