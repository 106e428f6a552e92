package workload

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// maxActiveJobCount bounds the memory of a task whose system has stopped answering.
	maxActiveJobCount     = 150_000
	maxIdleGoroutineCount = 128
)

// executor runs each job on its own goroutine at once. It reuses goroutines, whose stacks have
// already grown to the depth of a client call.
type executor struct {
	handoff        chan func()
	idleCount      atomic.Int32
	activeJobCount atomic.Int32
	activeJobs     sync.WaitGroup
}

func newExecutor() *executor { return &executor{handoff: make(chan func())} }

// trySubmit never blocks. It returns false if maxActiveJobCount jobs are running.
func (e *executor) trySubmit(job func()) bool {
	if e.activeJobCount.Load() >= maxActiveJobCount {
		return false
	}
	e.activeJobCount.Add(1)
	e.activeJobs.Add(1)
	select {
	case e.handoff <- job:
	default:
		go e.runJobs(job)
	}
	return true
}

func (e *executor) runJobs(job func()) {
	for job != nil {
		job()
		e.activeJobCount.Add(-1)
		e.activeJobs.Done()
		job = nil
		if e.idleCount.Add(1) <= maxIdleGoroutineCount {
			job = <-e.handoff
		}
		e.idleCount.Add(-1)
	}
}

// close waits for the running jobs, and for the jobs that they submit.
func (e *executor) close() {
	e.activeJobs.Wait()
	close(e.handoff)
}

// runConcurrently calls process for each element, on at most concurrency goroutines, until one call fails.
func runConcurrently[T any](ctx context.Context, concurrency int, elements []T, process func(context.Context, T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, element := range elements {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			stepContext, cancel := context.WithTimeout(groupContext, setupTimeout)
			defer cancel()
			return process(stepContext, element)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
