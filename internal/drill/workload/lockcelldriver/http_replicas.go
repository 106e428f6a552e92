package lockcelldriver

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/workload"
)

const (
	// meanReturnDelay is the time after which a client tries a stopped replica again. Otherwise each restart
	// would leave the fleet on fewer replicas.
	meanReturnDelay = 2 * time.Second
	// maxLeaveDelay spreads the handshakes of the clients of a new primary.
	maxLeaveDelay = time.Second
)

var (
	errNotReady  = errors.New("the replica is not ready")
	errIsPrimary = errors.New("the replica is the primary")
)

// replicaOrder selects the replica of a client, by the rules of docs/reference/http-api.md.
type replicaOrder struct {
	// lifetime ends a planned move.
	lifetime context.Context
	// connect returns nil once the client has a connection to replica, and that is a ready backup.
	connect func(replica *workload.Replica) error

	mutex sync.Mutex
	// replicas starts with the one in use. The others are shuffled, so that the clients of a failed replica spread.
	replicas []*workload.Replica
	// These two are set while that move is planned.
	isReturning, isLeavingPrimary bool
}

func newReplicaOrder(
	lifetime context.Context, replicas []workload.Replica, workerID uint64, connect func(*workload.Replica) error,
) *replicaOrder {
	o := &replicaOrder{lifetime: lifetime, connect: connect}
	for _, index := range rand.Perm(len(replicas)) {
		o.replicas = append(o.replicas, &replicas[index])
	}
	o.moveLocked(&replicas[workerID%uint64(len(replicas))], 0)
	return o
}

func (o *replicaOrder) moveLocked(replica *workload.Replica, newIndex int) {
	index := slices.Index(o.replicas, replica)
	o.replicas = slices.Insert(slices.Delete(o.replicas, index, index+1), newIndex, replica)
}

func (o *replicaOrder) getCurrent() *workload.Replica {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.replicas[0]
}

// reportFailure makes replica the last choice. err is nil if the replica answered.
func (o *replicaOrder) reportFailure(replica *workload.Replica, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isReturning && replica == o.replicas[0] && isClosedByPeer(err) && len(o.replicas) > 1 {
		o.isReturning = true
		go o.returnTo(replica)
	}
	o.moveLocked(replica, len(o.replicas)-1)
}

// reportAvoided plans a move if the client uses replica. That is slow, or it is the primary, whose failure would cost
// the client a handshake beside the election.
func (o *replicaOrder) reportAvoided(replica *workload.Replica) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isLeavingPrimary && replica == o.replicas[0] && len(o.replicas) > 1 {
		o.isLeavingPrimary = true
		go o.leavePrimary(slices.Clone(o.replicas[1:]))
	}
}

func (o *replicaOrder) returnTo(stopped *workload.Replica) {
	for clock.Sleep(o.lifetime, clock.AddJitter(meanReturnDelay)) == nil {
		err := o.moveTo(stopped)
		if !isClosedByPeer(err) && !errors.Is(err, errNotReady) {
			break
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isReturning = false
}

func (o *replicaOrder) leavePrimary(candidates []*workload.Replica) {
	if clock.Sleep(o.lifetime, rand.N(maxLeaveDelay)) != nil {
		return
	}
	for _, candidate := range candidates {
		err := o.moveTo(candidate)
		if err == nil {
			break
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isLeavingPrimary = false
}

// moveTo connects before it moves, so that no call waits for the handshake.
func (o *replicaOrder) moveTo(replica *workload.Replica) error {
	if err := o.connect(replica); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.moveLocked(o.replicas[0], len(o.replicas)-1)
	o.moveLocked(replica, 0)
	return nil
}

func isClosedByPeer(err error) bool {
	causes := []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
