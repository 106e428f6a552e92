package workload

import (
	"context"
	"slices"
	"sync"
)

// memoryDriver is a correct system in one process. A crashed client's locks are freed at once.
type memoryDriver struct {
	mutex sync.Mutex
	// available is closed while requests are answered.
	available chan struct{}
	files     map[string][]byte
	// writeCounts counts the writes of each content.
	writeCounts map[string]int
	queues      map[string][]*memoryLock

	clientCount, sessionCount, watchCount, acquireCount, queuedCount int
}

func newMemoryDriver() *memoryDriver {
	d := &memoryDriver{files: map[string][]byte{}, writeCounts: map[string]int{}, queues: map[string][]*memoryLock{}}
	d.startOutage()()
	return d
}

func (d *memoryDriver) startOutage() (endOutage func()) {
	available := make(chan struct{})
	d.inspectState(func() { d.available = available })
	return func() { close(available) }
}

func (d *memoryDriver) inspectState(read func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	read()
}

func (d *memoryDriver) execute(ctx context.Context, operation func() error) (err error) {
	var available chan struct{}
	d.inspectState(func() { available = d.available })
	select {
	case <-available:
		d.inspectState(func() { err = operation() })
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *memoryDriver) Connect(context.Context, ClientConfig) (Client, error) {
	d.inspectState(func() { d.clientCount++ })
	c := &memoryClient{memoryDriver: d}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	return c, nil
}

func (d *memoryDriver) removeClaims(path string, isRemoved func(*memoryLock) bool) {
	d.queues[path] = slices.DeleteFunc(d.queues[path], isRemoved)
	if len(d.queues[path]) == 0 {
		delete(d.queues, path)
	} else {
		trySend(d.queues[path][0].granted, struct{}{})
	}
}

type memoryClient struct {
	*memoryDriver
	hasEnded    bool
	lifetime    context.Context
	endLifetime context.CancelFunc
	// callMutex is held for reading by each call in flight.
	callMutex sync.RWMutex
}

// execute fails when the client ends, as the calls of a real client do.
func (c *memoryClient) execute(ctx context.Context, operation func() error) error {
	c.callMutex.RLock()
	defer c.callMutex.RUnlock()
	callContext, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return c.memoryDriver.execute(callContext, operation)
}

func (c *memoryClient) Get(ctx context.Context, path string) (content []byte, err error) {
	err = c.execute(ctx, func() error {
		if content = c.files[path]; content == nil {
			return ErrNotFound
		}
		return nil
	})
	return content, err
}

func (c *memoryClient) Put(ctx context.Context, write Write) error {
	return c.execute(ctx, func() error {
		if write.IsCreate && c.files[write.Path] != nil {
			return ErrExists
		}
		if write.Fence != nil && !write.Fence.(*memoryLock).isCurrent() {
			return ErrStaleLock
		}
		c.files[write.Path] = write.Content
		c.writeCounts[string(write.Content)]++
		return nil
	})
}

func (c *memoryClient) Delete(ctx context.Context, path string) error {
	return c.execute(ctx, func() error {
		if c.files[path] == nil {
			return ErrNotFound
		}
		delete(c.files, path)
		return nil
	})
}

func (c *memoryClient) CreateFiles(ctx context.Context, files []File) error {
	for _, file := range files {
		if err := c.Put(ctx, Write{File: file, IsCreate: true}); err != nil {
			return err
		}
	}
	return nil
}

func (c *memoryClient) Watch(context.Context, string) error {
	c.inspectState(func() { c.watchCount++ })
	return nil
}

func (c *memoryClient) OpenSession(context.Context) (Session, error) {
	c.inspectState(func() { c.sessionCount++ })
	return c, nil
}

func (c *memoryClient) Close(context.Context) error {
	c.Abort()
	return nil
}

func (c *memoryClient) Abort() {
	c.endLifetime()
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	c.inspectState(func() {
		c.hasEnded = true
		for path := range c.queues {
			c.removeClaims(path, func(claim *memoryLock) bool { return claim.client == c })
		}
	})
}

func (c *memoryClient) Acquire(ctx context.Context, path string, onQueued func()) (Lock, error) {
	lock := &memoryLock{client: c, path: path, granted: make(chan struct{}, 1)}
	var isQueued bool
	err := c.execute(ctx, func() error {
		if c.hasEnded {
			return ErrSessionExpired
		}
		c.queues[path] = append(c.queues[path], lock)
		c.acquireCount++
		if isQueued = !lock.isCurrent(); isQueued {
			c.queuedCount++
		}
		return nil
	})
	if !isQueued {
		return lock, err
	}
	onQueued()
	select {
	case <-lock.granted:
		return lock, nil
	case <-ctx.Done():
		c.inspectState(lock.remove)
		return nil, ctx.Err()
	}
}

type memoryLock struct {
	client  *memoryClient
	path    string
	granted chan struct{}
}

func (l *memoryLock) isCurrent() bool { return slices.Index(l.client.queues[l.path], l) == 0 }

func (l *memoryLock) remove() {
	l.client.removeClaims(l.path, func(claim *memoryLock) bool { return claim == l })
}

func (l *memoryLock) Check(ctx context.Context) error {
	return l.client.execute(ctx, func() error {
		if !l.isCurrent() {
			return ErrStaleLock
		}
		return nil
	})
}

func (l *memoryLock) Release(ctx context.Context) error {
	return l.client.execute(ctx, func() error {
		l.remove()
		return nil
	})
}
