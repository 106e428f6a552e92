// Package coroutine lets an event loop run code that is written in a blocking style. Control passes directly between
// the loop and a coroutine, so a switch wakes no thread and waits in no run queue.
package coroutine

import (
	"iter"
	"sync"
)

const maxIdleCount = 1024

// Pool reuses coroutines, and thus the stacks that they have grown. Its zero value is ready, and it is safe for
// concurrent use. No goroutine that uses it may be locked to a thread.
type Pool struct {
	mutex    sync.Mutex
	idle     []*Coroutine
	isClosed bool
}

// Coroutine runs one task.
type Coroutine struct {
	pool *Pool
	// task is nil once it has returned.
	task  func()
	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()
}

// Create returns a Coroutine whose first Resume starts task. The caller must resume it until task has returned, and
// must not use it afterwards.
func (p *Pool) Create(task func()) *Coroutine {
	c := p.takeIdle()
	if c == nil {
		c = &Coroutine{pool: p}
		c.next, c.stop = iter.Pull(c.runTasks)
	}
	c.task = task
	return c
}

// Close ends the idle coroutines, and each other one when its task returns.
func (p *Pool) Close() {
	p.mutex.Lock()
	idle := p.idle
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	for _, c := range idle {
		c.stop()
	}
}

func (p *Pool) takeIdle() *Coroutine {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lastIndex := len(p.idle) - 1
	if lastIndex < 0 {
		return nil
	}
	c := p.idle[lastIndex]
	p.idle[lastIndex] = nil
	p.idle = p.idle[:lastIndex]
	return c
}

func (p *Pool) maybeKeep(c *Coroutine) (isKept bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleCount {
		return false
	}
	p.idle = append(p.idle, c)
	return true
}

func (c *Coroutine) runTasks(yield func(struct{}) bool) {
	c.yield = yield
	for hasTask := true; hasTask; {
		c.task()
		c.task = nil
		hasTask = yield(struct{}{})
	}
}

// Resume runs the task until it calls Suspend or returns.
func (c *Coroutine) Resume() {
	c.next()
	if c.task != nil {
		return
	}
	isKept := c.pool.maybeKeep(c)
	if !isKept {
		c.stop()
	}
}

// Suspend returns at the next Resume. Only the task may call it.
func (c *Coroutine) Suspend() { c.yield(struct{}{}) }
