package client

import (
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// shardBatchDelay lets the handlers that one revocation ends share a request. Waiting for the response to the
// previous request instead would leave all shards but the first unowned for a second round trip.
const shardBatchDelay = time.Millisecond

// shardBatcher combines the items of a worker's concurrent calls, such as its releases. The zero value is ready for use.
type shardBatcher[Item any] struct {
	// mutex guards openBatch, which is nil or not yet sent.
	mutex     sync.Mutex
	openBatch *shardBatch[Item]
}

// shardBatch is one request.
type shardBatch[Item any] struct {
	items []Item
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// submitItem returns the result of one call of send for item and the others that are submitted within shardBatchDelay.
func (b *shardBatcher[Item]) submitItem(item Item, send func([]Item) error) error {
	batch, isFirst := b.appendItem(item)
	if isFirst {
		time.Sleep(shardBatchDelay)
		b.closeBatch(batch)
		batch.err = send(batch.items)
		close(batch.done)
	}
	<-batch.done
	return batch.err
}

func (b *shardBatcher[Item]) appendItem(item Item) (batch *shardBatch[Item], isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isFirst = b.openBatch == nil || len(b.openBatch.items) == wire.MaxShardsPerCommand
	if isFirst {
		b.openBatch = &shardBatch[Item]{done: make(chan struct{})}
	}
	b.openBatch.items = append(b.openBatch.items, item)
	return b.openBatch, isFirst
}

func (b *shardBatcher[Item]) closeBatch(batch *shardBatch[Item]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == batch {
		b.openBatch = nil
	}
}
