package failure

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/clienttest"
)

const contendedLockPath = "/lock"

// sessionClient is a client with one session, whose messages pass through network.
type sessionClient struct {
	*client.Client
	t        *testing.T
	session  *client.Session
	network  *clienttest.Network
	recorder *clienttest.Recorder
}

func startSessionClient(t *testing.T, endpoints []string, options ...client.SessionOption) *sessionClient {
	t.Helper()
	c := &sessionClient{t: t, network: clienttest.NewNetwork(nil), recorder: &clienttest.Recorder{}}
	var err error
	c.Client, err = client.New(celltest.NewContext(t),
		client.Config{Endpoints: endpoints, Dialer: c.network.Dial, Observer: c.recorder})
	require.NoError(t, err)
	t.Cleanup(c.Abort)
	c.session, err = c.NewSession(celltest.NewContext(t), options...)
	require.NoError(t, err)
	return c
}

func (c *sessionClient) acquireLock(path string) *client.Lock {
	c.t.Helper()
	lock, err := c.session.Acquire(celltest.NewContext(c.t), path)
	require.NoError(c.t, err)
	return lock
}

type queuedAcquireResult struct {
	lock *client.Lock
	err  error
}

// joinQueue returns once the session waits for contendedLockPath.
func (c *sessionClient) joinQueue(ctx context.Context) <-chan queuedAcquireResult {
	c.t.Helper()
	queued, result := make(chan struct{}), make(chan queuedAcquireResult, 1)
	go func() {
		lock, err := c.session.Acquire(ctx, contendedLockPath, client.OnQueued(func() { close(queued) }))
		result <- queuedAcquireResult{lock, err}
	}()
	select {
	case <-queued:
	case unexpected := <-result:
		c.t.Fatalf("the acquire was not queued: %+v", unexpected)
	}
	return result
}
