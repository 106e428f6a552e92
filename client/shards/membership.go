package shards

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/rookline/lockcell/client"
)

const (
	// revocationTimeout is how long a draining worker waits for the cell to queue the next owners and revoke its shards.
	// It then ends the handlers by itself.
	revocationTimeout = time.Second
	// closeTimeout limits the close of a session, which otherwise expires.
	closeTimeout = 5 * time.Second
)

// membership is a worker's participation in its group during one session.
type membership struct {
	*Worker
	*client.Membership
	session *client.Session
}

// register creates a session and adds it to the group.
func (w *Worker) register(ctx context.Context) (*membership, error) {
	session, err := w.cell.NewSession(ctx, w.config.SessionOptions...)
	if err != nil {
		return nil, err
	}
	m := &membership{Worker: w, session: session}
	if m.Membership, err = session.JoinGroup(ctx, w.config.Path, w.config.getJoinOptions()); err != nil {
		m.closeSession(ctx, closeTimeout)
		return nil, err
	}
	return m, nil
}

// closeSession leaves the session to expire if a handler is still running after timeout.
func (m *membership) closeSession(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	_ = m.session.Close(ctx)
}

// serve runs the membership until ctx ends or an error occurs. It closes the session after every handler has
// returned, and until then releases any further grant at once.
func (m *membership) serve(ctx context.Context) (firstError error) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer m.closeSession(ctx, closeTimeout)
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	handling, stopHandlers := context.WithCancel(serving)
	defer stopHandlers()
	leave := sync.OnceFunc(func() { goroutines.Go(func() { _ = m.Leave(serving) }) })

	grants, followResult, shardResults := make(chan *client.ShardGrant), make(chan error, 1), make(chan error)
	goroutines.Go(func() {
		followResult <- m.Follow(serving, func(grant *client.ShardGrant) {
			select {
			case grants <- grant:
			case <-serving.Done():
			}
		})
	})
	var revocationDeadline <-chan time.Time
	for drained, shardCount := ctx.Done(), 0; shardCount > 0 || handling.Err() == nil; {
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
			drained, revocationDeadline = nil, time.After(revocationTimeout)
			leave()
		case <-revocationDeadline:
			stopHandlers()
		}
		if firstError = cmp.Or(firstError, err); err != nil {
			leave()
			stopHandlers()
		}
	}
	return firstError
}
