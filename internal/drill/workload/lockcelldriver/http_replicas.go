package lockcelldriver

import (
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

// meanReturnDelay is the time after which a client tries a stopped replica again. Otherwise each restart
// would leave the fleet on fewer replicas.
const meanReturnDelay = 2 * time.Second

// replicaOrder selects the replica of a client, by the rules of the Python client.
type replicaOrder struct {
	mutex sync.Mutex
	// replicas starts with the one in use. The others are shuffled, so that the clients of a failed replica spread.
	replicas []*workload.Replica
	// stopped, if not nil, is used again from returnAt.
	stopped  *workload.Replica
	returnAt time.Time
}

func newReplicaOrder(replicas []workload.Replica, workerID uint64) *replicaOrder {
	o := &replicaOrder{}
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
	if o.stopped != nil && time.Now().After(o.returnAt) {
		o.moveLocked(o.stopped, 0)
		o.stopped = nil
	}
	return o.replicas[0]
}

// reportFailure makes replica the last choice. err is nil if the replica answered.
func (o *replicaOrder) reportFailure(replica *workload.Replica, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.stopped == nil && replica == o.replicas[0] && isClosedByPeer(err) {
		o.stopped, o.returnAt = replica, time.Now().Add(clock.AddJitter(meanReturnDelay))
	}
	o.moveLocked(replica, len(o.replicas)-1)
}

func isClosedByPeer(err error) bool {
	causes := []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
