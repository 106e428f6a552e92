package gateway

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	minLargeReadBytes  = 64 << 10
	largeReadSlotCount = 1024
)

// largeReadError never reaches a client. It returns a read from the backend to the queue of listings.
var largeReadError = wire.NewError(wire.Code_OVERLOADED, "the read must run as a listing")

// largeReadCache remembers the locks and sessions whose last response was large. Their reads run as listings,
// of which few are built at a time. It is direct-mapped, and a missing entry returns with the next response.
type largeReadCache struct {
	seed  maphash.Seed
	slots [largeReadSlotCount]atomic.Uint64
}

// computeKey returns 0 unless request reads one lock or one session.
func (c *largeReadCache) computeKey(request *wire.Request) uint64 {
	switch operation := request.Operation.(type) {
	case *wire.Request_GetLock:
		return maphash.String(c.seed, operation.GetLock.GetPath())
	case *wire.Request_GetSession:
		return maphash.Comparable(c.seed, operation.GetSession.GetSessionId())
	default:
		return 0
	}
}

func (c *largeReadCache) contains(key uint64) bool {
	return key != 0 && c.slots[key%largeReadSlotCount].Load() == key
}

func (c *largeReadCache) recordResponse(key uint64, response *wire.Response) {
	if key != 0 && response.SizeVT() >= minLargeReadBytes {
		c.slots[key%largeReadSlotCount].Store(key)
	} else if c.contains(key) {
		c.slots[key%largeReadSlotCount].Store(0)
	}
}

// smallReadReceiver stops a read that has turned out to be large since its admission.
type smallReadReceiver struct {
	Receiver
	cache *largeReadCache
	key   uint64
}

// CheckBacklog implements Receiver.
func (r smallReadReceiver) CheckBacklog() *wire.Error {
	if r.cache.contains(r.key) {
		return largeReadError
	}
	return r.Receiver.CheckBacklog()
}

// submitWhileSmall submits read to the backend, and queues it as a listing if the backend returns it.
func (s *Service) submitWhileSmall(read listing) {
	s.backend.SubmitRead(read.request, read.caller, smallReadReceiver{read.destination, &s.largeReads, read.key}, func(response *wire.Response) {
		if response.Error == largeReadError {
			s.enqueueListing(read)
		} else {
			read.done(response)
		}
	})
}
