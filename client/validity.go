package client

import "context"

// RunWhileValid calls work once in each period in which the lock is valid, with a context that ends
// with that period or with ctx and that reads the clock like Lock.Context. If work returns while its
// context is live, RunWhileValid returns its result. Otherwise it returns an error once the lock was
// released, or its session or ctx has ended. It does not release the lock.
//
// Closing the session or its client also ends the context, and releases the lock only after work has returned.
func (l *Lock) RunWhileValid(ctx context.Context, work func(ctx context.Context) error) error {
	for ctx.Err() == nil {
		if err := l.WaitUntilValid(ctx); err != nil {
			return err
		}
		if err := l.session.beginWork(); err != nil {
			return err
		}
		if isInterrupted, err := l.runOnePeriod(ctx, work); !isInterrupted {
			return err
		}
	}
	return newStopError(ctx.Err())
}

func (l *Lock) runOnePeriod(ctx context.Context, work func(context.Context) error) (isInterrupted bool, err error) {
	defer l.session.finishWork()
	validity, workLifetime := l.Context(), l.session.workLifetime
	period := newCheckedContext(ctx, nil)
	period.check = func() {
		if validity.Err() != nil {
			period.cancel(context.Cause(validity))
		} else if workLifetime.Err() != nil {
			period.cancel(context.Cause(workLifetime))
		}
	}
	defer period.cancel(nil)
	defer context.AfterFunc(validity, period.check)()
	defer context.AfterFunc(workLifetime, period.check)()
	if period.Err() == nil {
		err = work(period)
	}
	return period.Err() != nil, err
}

// beginWork fails once Close has begun. After a success the caller must call finishWork.
func (s *Session) beginWork() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cause := context.Cause(s.workLifetime); cause != nil {
		return newStopError(cause)
	}
	s.workCount++
	s.client.workingSessions.Store(s, nil)
	return nil
}

func (s *Session) finishWork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.workCount--; s.workCount == 0 {
		s.client.workingSessions.Delete(s)
		s.signalChangeLocked()
	}
}

// waitForWork follows endWork. It also waits in a session that has ended locally, whose locks the cell
// may still hold.
func (s *Session) waitForWork(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.workCount > 0 {
		if err := s.waitForChangeLocked(ctx); err != nil && s.workCount > 0 {
			return newStopError(err)
		}
	}
	return nil
}

// checkedContext is a cancellable context that runs check, which may cancel it, before it answers.
type checkedContext struct {
	context.Context
	cancel context.CancelCauseFunc
	check  func()
}

func newCheckedContext(parent context.Context, check func()) *checkedContext {
	ctx, cancel := context.WithCancelCause(parent)
	return &checkedContext{Context: ctx, cancel: cancel, check: check}
}

func (c *checkedContext) Done() <-chan struct{} {
	c.maybeCheck()
	return c.Context.Done()
}

func (c *checkedContext) Err() error {
	c.maybeCheck()
	return c.Context.Err()
}

func (c *checkedContext) maybeCheck() {
	if c.Context.Err() == nil {
		c.check()
	}
}
