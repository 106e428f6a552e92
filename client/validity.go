package client

import "context"

// RunWhileValid calls work once in each period in which the lock is valid, with a context that ends
// with that period or with ctx and that reads the clock like Lock.Context. If work returns while its
// context is live, RunWhileValid returns its result. Otherwise it returns an error once the lock was
// released, or its session or ctx has ended. It does not release the lock.
func (l *Lock) RunWhileValid(ctx context.Context, work func(ctx context.Context) error) error {
	for ctx.Err() == nil {
		if err := l.WaitUntilValid(ctx); err != nil {
			return err
		}
		if isInterrupted, err := l.runOnePeriod(ctx, work); !isInterrupted {
			return err
		}
	}
	return newStopError(ctx.Err())
}

func (l *Lock) runOnePeriod(ctx context.Context, work func(context.Context) error) (isInterrupted bool, err error) {
	validity := l.Context()
	period := newCheckedContext(ctx, nil)
	period.check = func() {
		if validity.Err() != nil {
			period.cancel(context.Cause(validity))
		}
	}
	defer period.cancel(nil)
	defer context.AfterFunc(validity, period.check)()
	if period.Err() == nil {
		err = work(period)
	}
	return period.Err() != nil, err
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
