package zookeeper

import (
	"context"
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/bench/internal/monitor"
	"github.com/rookline/lockcell/internal/drill/workload"
)

type driver struct {
	route    string
	monitors monitor.Registry
}

// client retries mutations although ZooKeeper cannot deduplicate them, so an overwrite may be applied twice.
type client struct {
	config workload.ClientConfig
	// monitor is nil with routeStandard.
	monitor      *monitor.Monitor
	pollInterval time.Duration

	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup
	isClosing   atomic.Bool

	// firstSession carries the file operations, and is also the result of the first OpenSession.
	firstSession        *session
	isFirstSessionTaken atomic.Bool

	mutex    sync.Mutex
	sessions []*session
}

func (d *driver) Connect(ctx context.Context, config workload.ClientConfig) (workload.Client, error) {
	c := &client{config: config, pollInterval: d.monitors.Interval}
	if d.route == routeFollower {
		c.monitor = d.monitors.GetMonitor(config.Replicas)
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	var err error
	c.firstSession, err = c.openSession(ctx)
	if err != nil {
		c.Abort()
		return nil, err
	}
	return c, nil
}

// getServiceContext returns a context that ends when the monitor, if any, finds the server failed.
func (c *client) getServiceContext(serverIndex int) context.Context {
	if c.monitor == nil {
		return context.Background()
	}
	return c.monitor.GetView().Services[serverIndex]
}

func (c *client) OpenSession(ctx context.Context) (workload.Session, error) {
	if !c.isFirstSessionTaken.Swap(true) {
		return c.firstSession, nil
	}
	return c.openSession(ctx)
}

func isNotFound(err error) bool { return errors.Is(err, workload.ErrNotFound) }

func (c *client) Get(ctx context.Context, nodePath string) ([]byte, error) {
	body, err := c.firstSession.read(ctx, operationGetData, nodePath)
	return body.readBytes(), err
}

// Put creates the node only after an overwrite has found it absent, since ZooKeeper has no upsert.
func (c *client) Put(ctx context.Context, write workload.Write) error {
	for {
		if !write.IsCreate {
			if err := c.writeNode(ctx, newSetData(write.Path, write.Content), write.Fence); !isNotFound(err) {
				return err
			}
		}
		err := c.firstSession.retryWithParents(ctx, path.Dir(write.Path), func() error {
			return c.writeNode(ctx, newCreate(write.Path, write.Content, modePersistent), write.Fence)
		})
		if write.IsCreate || !errors.Is(err, workload.ErrExists) {
			return err
		}
	}
}

// writeNode takes an existing node after a retry as the effect of its own earlier attempt.
func (c *client) writeNode(ctx context.Context, change request, fence workload.Lock) error {
	if fence != nil {
		change = newMulti(newCheck(fence.(*lock).nodePath), change)
	}
	body, wasRetried, err := c.firstSession.callWithRetries(ctx, change)
	if err == nil && change.operation == operationMulti {
		var failedIndex int
		if failedIndex, err = findMultiFailure(body); fence != nil && failedIndex == 0 && isNotFound(err) {
			return workload.ErrStaleLock
		}
	}
	if wasRetried && errors.Is(err, workload.ErrExists) {
		return nil
	}
	return err
}

// retryWithParents calls create and, if directory is absent, creates it and calls create again.
func (s *session) retryWithParents(ctx context.Context, directory string, create func() error) error {
	if err := create(); !isNotFound(err) {
		return err
	}
	err := s.retryWithParents(ctx, path.Dir(directory), func() error {
		_, _, err := s.callWithRetries(ctx, newCreate(directory, nil, modePersistent))
		return err
	})
	if err != nil && !errors.Is(err, workload.ErrExists) {
		return err
	}
	return create()
}

func (c *client) Delete(ctx context.Context, nodePath string) error {
	return c.firstSession.deleteNode(ctx, nodePath)
}

func (c *client) CreateFiles(ctx context.Context, files []workload.File) error {
	var creates []request
	for _, file := range files {
		creates = append(creates, newCreate(file.Path, file.Content, modePersistent))
	}
	// The directory is created first, because a failed multi would cost as much as a successful one.
	directory := path.Dir(files[0].Path)
	err := c.Put(ctx, workload.Write{File: workload.File{Path: directory}, IsCreate: true})
	if err != nil && !errors.Is(err, workload.ErrExists) {
		return err
	}
	return c.writeNode(ctx, newMulti(creates...), nil)
}

// Watch sets a persistent watch, and sets it again after each lost connection. The session reads and
// discards its events.
func (c *client) Watch(ctx context.Context, nodePath string) error {
	const persistentWatchMode = 0
	watch := request{operationAddWatch, encodePath(nodePath).appendInt(persistentWatchMode)}
	key := "persistent " + nodePath
	disconnected, err := c.firstSession.setWatch(ctx, key, watch)
	if err != nil {
		return err
	}
	c.background.Go(func() {
		for err == nil {
			<-disconnected
			disconnected, err = c.firstSession.setWatch(c.lifetime, key, watch)
		}
	})
	return nil
}

func (c *client) Close(ctx context.Context) error {
	defer c.Abort()
	c.isClosing.Store(true)
	c.mutex.Lock()
	sessions := c.sessions
	c.mutex.Unlock()
	for _, s := range sessions {
		_, _, err := s.callWithRetries(ctx, request{operation: operationCloseSession})
		s.endLifetime(nil)
		if err != nil && !errors.Is(err, workload.ErrSessionExpired) {
			return err
		}
	}
	return nil
}

func (c *client) Abort() {
	c.endLifetime()
	c.background.Wait()
}
