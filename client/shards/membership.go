package shards

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
)

// closeTimeout limits the close of a session, which otherwise expires.
const closeTimeout = 5 * time.Second

// membership is a worker's participation in its group during one session.
type membership struct {
	*Worker
	*client.Membership
	session *client.Session
	// lifetime is set by serve, and ends after every handler has returned.
	lifetime context.Context
	// preparations has the *preparationTask of each *client.ShardPreparation that has not ended.
	preparations sync.Map
	// hasReleaseTimedOut says that the worker, and not the application, has closed the session.
	hasReleaseTimedOut atomic.Bool
	// isSessionRemoved says that the cell has confirmed the end of the session.
	isSessionRemoved atomic.Bool
}

// register creates a session and adds it to the group.
func (w *Worker) register(ctx context.Context) (*membership, error) {
	session, err := w.cell.NewSession(ctx, w.config.SessionOptions...)
	if err != nil {
		return nil, err
	}
	m := &membership{Worker: w, session: session}
	options := w.config.getJoinOptions()
	// A worker without Config.Prepare answers too, which shows that it is alive before a shard is revoked for it.
	options.Prepare = m.acceptPreparation
	m.Membership, err = session.JoinGroup(ctx, w.config.Path, options)
	if err != nil {
		m.closeSession(ctx, closeTimeout)
		return nil, err
	}
	return m, nil
}

// closeSession leaves the session to expire if a handler is still running after timeout.
func (m *membership) closeSession(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if !m.isSessionRemoved.Load() && m.session.Close(ctx) == nil {
		m.isSessionRemoved.Store(true)
	}
}

// waitUntilInvalid returns when the session is in jeopardy or has ended, or ctx has ended.
func (m *membership) waitUntilInvalid(ctx context.Context) {
	for m.session.ValidFor() > 0 && ctx.Err() == nil {
		_ = clock.Sleep(ctx, m.session.ValidFor())
	}
}

// serve runs the membership until an error occurs or, once ctx has ended, the worker has left. It closes the session
// after every handler has returned, and until then releases any further grant at once.
func (m *membership) serve(ctx context.Context) (firstError error) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer m.closeSession(ctx, closeTimeout)
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	m.lifetime = serving
	handling, stopHandlers := context.WithCancel(serving)
	defer stopHandlers()
	defer context.AfterFunc(m.aborted, stopHandlers)()
	// A leaving worker serves each shard until the cell has queued its next owner, unless the cell cannot do that.
	leave := sync.OnceFunc(func() {
		goroutines.Go(func() {
			if m.Leave(serving) != nil {
				stopHandlers()
			}
		})
		goroutines.Go(func() {
			m.waitUntilInvalid(serving)
			stopHandlers()
		})
	})

	grants, followResult, shardResults := make(chan *client.ShardGrant), make(chan error, 1), make(chan error)
	goroutines.Go(func() {
		followResult <- m.Follow(serving, func(grant *client.ShardGrant) {
			select {
			case grants <- grant:
			case <-serving.Done():
			}
		})
	})
	for drained, stopped, shardCount := ctx.Done(), handling.Done(), 0; shardCount > 0 || stopped != nil; {
		var err error
		select {
		case grant := <-grants:
			shardCount++
			goroutines.Go(func() { shardResults <- m.serveShard(handling, grant) })
		case err = <-shardResults:
			shardCount--
		case err = <-followResult:
			stopHandlers()
		case <-drained:
			drained = nil
			leave()
		case <-stopped:
			stopped = nil
		}
		if firstError = cmp.Or(firstError, err); err != nil {
			leave()
			stopHandlers()
		}
	}
	return firstError
}
