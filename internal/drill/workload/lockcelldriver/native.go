package lockcelldriver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// nativeClient adapts the Go client.
type nativeClient struct {
	client       *client.Client
	observer     *observer
	sessionLease time.Duration
	// firstSession numbers the writes, so that the client creates no session besides those of the task.
	firstSession atomic.Pointer[client.Session]
	background   sync.WaitGroup
}

func connectNativeClient(ctx context.Context, config *workload.ClientConfig, credentials *client.Credentials) (workload.Client, error) {
	c := &nativeClient{observer: newObserver(newRecorder(config), config.IsPinned), sessionLease: config.SessionLease}
	clientConfig := client.Config{
		Credentials:    credentials,
		Zone:           config.Zone,
		Name:           formatSessionName(config.WorkerID),
		DisableHedging: config.DisableHedging,
		Dialer:         config.Dial,
		Observer:       c.observer,
	}
	for _, replica := range config.Replicas {
		clientConfig.Endpoints = append(clientConfig.Endpoints, replica.ClientAddress)
	}
	if config.IsPinned {
		clientConfig.PinnedEndpoint = clientConfig.Endpoints[0]
	}
	var err error
	if c.client, err = client.New(ctx, clientConfig); err != nil {
		return nil, err
	}
	return c, nil
}

func getErrorCode(err error) wire.Code {
	if errors.Is(err, client.ErrSessionExpired) {
		return wire.Code_SESSION_EXPIRED
	}
	if failure, isClientError := errors.AsType[*client.Error](err); isClientError {
		return wire.ParseCode(failure.Code)
	}
	return wire.Code_CODE_UNSPECIFIED
}

func convertClientError(err error) error { return convertError(getErrorCode(err), err) }

func (c *nativeClient) Get(ctx context.Context, path string) ([]byte, error) {
	file, err := c.client.Get(ctx, path)
	return file.Content, convertClientError(err)
}

func (c *nativeClient) newWriteOptions() []client.WriteOption {
	options := make([]client.WriteOption, 0, 2)
	if session := c.firstSession.Load(); session != nil {
		options = append(options, client.InSession(session))
	}
	return options
}

func (c *nativeClient) Put(ctx context.Context, write workload.Write) error {
	options := c.newWriteOptions()
	if write.CounterValue != 0 {
		// This request ID outlives the session, so the write of an expired holder reaches the fence.
		options = []client.WriteOption{client.WithRequestID(client.NewRequestID())}
		ctx = context.WithValue(ctx, counterValueKey{}, write.CounterValue)
	}
	if write.IsCreate {
		options = append(options, client.IfAbsent())
	}
	if write.Fence != nil {
		options = append(options, write.Fence.(nativeFence).newCondition())
	}
	_, err := c.client.Put(ctx, write.Path, write.Content, options...)
	return convertClientError(err)
}

func (c *nativeClient) Delete(ctx context.Context, path string) error {
	_, err := c.client.Delete(ctx, path, c.newWriteOptions()...)
	return convertClientError(err)
}

func (c *nativeClient) CreateFiles(ctx context.Context, files []workload.File) error {
	var transaction client.Transaction
	for _, file := range files {
		transaction.Put(file.Path, file.Content)
	}
	_, err := c.client.Commit(ctx, &transaction, c.newWriteOptions()...)
	return convertClientError(err)
}

func (c *nativeClient) ListFiles(ctx context.Context, directory string) (uint64, error) {
	options := client.ListOptions{Recursive: true}
	for {
		pageContext, cancel := context.WithTimeout(ctx, workload.AuditPageTimeout)
		page, err := c.client.List(pageContext, directory, options)
		cancel()
		if err != nil || page.NextPageToken == "" {
			return uint64(page.Revision), err
		}
		options.PageToken = page.NextPageToken
	}
}

func (c *nativeClient) ListLocks(ctx context.Context, directory string) (heldCount int, err error) {
	var options client.PageOptions
	for {
		pageContext, cancel := context.WithTimeout(ctx, workload.AuditPageTimeout)
		page, err := c.client.ListLocks(pageContext, directory, options)
		cancel()
		for _, lock := range page.Entries {
			heldCount += min(len(lock.Holders), 1)
		}
		if err != nil || page.NextPageToken == "" {
			return heldCount, err
		}
		options.PageToken = page.NextPageToken
	}
}

func (c *nativeClient) Watch(ctx context.Context, path string) error {
	return c.WatchChanges(ctx, path, func() {})
}

func (c *nativeClient) WatchChanges(ctx context.Context, path string, onChange func()) error {
	watcher, err := c.client.Watch(ctx, path, client.WatchOptions{})
	if err != nil {
		return err
	}
	watchID := c.observer.recordWatchStart(path, uint64(watcher.Cursor()))
	c.background.Go(func() {
		defer watcher.Close()
		for {
			events, err := watcher.Next(context.Background())
			if err != nil {
				var code wire.Code
				if !errors.Is(err, client.ErrClosed) {
					code = getErrorCode(err)
				}
				c.observer.recordWatchEnd(watchID, uint64(watcher.Cursor()), code)
				return
			}
			for _, event := range events {
				c.observer.recordWatchEvent(watchID, event.Path, wire.Event_Type(event.Type), uint64(event.Revision))
				onChange()
			}
		}
	})
	return nil
}

func (c *nativeClient) Close(ctx context.Context) error {
	defer c.Abort()
	return c.client.Close(ctx)
}

func (c *nativeClient) Abort() {
	c.client.Abort()
	c.background.Wait()
	c.observer.recordUnanswered()
}

type nativeSession struct {
	client  *nativeClient
	session *client.Session
}

func (c *nativeClient) OpenSession(ctx context.Context) (workload.Session, error) {
	session, err := c.client.NewSession(ctx, client.WithLease(c.sessionLease))
	if err != nil {
		return nil, err
	}
	c.firstSession.CompareAndSwap(nil, session)
	return &nativeSession{client: c, session: session}, nil
}

func (s *nativeSession) Acquire(ctx context.Context, path string, onQueued func()) (workload.Lock, error) {
	lock, err := s.session.Acquire(ctx, path, client.OnQueued(onQueued))
	if err != nil {
		return nil, convertClientError(err)
	}
	granted := &nativeLock{grant: grant{path, uint64(lock.Sequencer())}, client: s.client, lock: lock}
	s.client.observer.getSession(s.session.ID()).validity.addGrant(granted.grant)
	return granted, nil
}

type nativeLock struct {
	grant
	client *nativeClient
	lock   *client.Lock
}

func (l *nativeLock) Check(ctx context.Context) error { return l.client.checkGrant(ctx, l.grant) }

func (c *nativeClient) checkGrant(ctx context.Context, g grant) error {
	return convertClientError(c.client.CheckSequencer(ctx, g.path, client.Sequencer(g.sequencer)))
}

func (l *nativeLock) Release(ctx context.Context) error {
	session := l.client.observer.getSession(l.lock.Session().ID())
	validUntil := clock.Now()
	if !l.lock.IsValid() {
		validUntil = min(validUntil, session.deadline)
	}
	session.validity.removeGrant(l.grant, validUntil)
	return convertClientError(l.lock.Release(ctx))
}
