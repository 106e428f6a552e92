package lockcelldriver

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestHTTPClientReturnsOnlyToAStoppedReplica(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for err, isRestored := range map[error]bool{syscall.ECONNRESET: true, context.DeadlineExceeded: false, nil: false} {
			replicas := make([]workload.Replica, 3)
			order := newReplicaOrder(t.Context(), replicas, 1, func(*workload.Replica) error { return nil })
			require.Same(t, &replicas[1], order.getCurrent())
			order.reportFailure(&replicas[1], err)
			require.NotSame(t, &replicas[1], order.getCurrent())
			time.Sleep(2 * meanReturnDelay)
			require.Equal(t, isRestored, order.getCurrent() == &replicas[1], "after %v", err)
		}
	})
}

func TestHTTPClientLeavesThePrimaryOnlyAfterItHasConnected(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		replicas := make([]workload.Replica, 3)
		primary, ready, handshake := &replicas[0], &replicas[2], make(chan error)
		order := newReplicaOrder(t.Context(), replicas, 0, func(replica *workload.Replica) error {
			if replica != ready {
				return syscall.ECONNREFUSED
			}
			return <-handshake
		})
		order.reportAvoided(primary)
		time.Sleep(2 * maxLeaveDelay)
		require.Same(t, primary, order.getCurrent())
		handshake <- nil
		time.Sleep(time.Millisecond)
		require.Same(t, ready, order.getCurrent())
	})
}
