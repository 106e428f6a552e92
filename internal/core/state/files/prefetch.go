package files

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// maxPrefetchedKeyCount bounds the memory of a Prefetcher, and the reads that one call gives the disk.
const maxPrefetchedKeyCount = 1024

// Prefetcher collects the files that entries will look up, so that the disk reads them concurrently.
type Prefetcher struct {
	store kv.Prefetcher
	// keys keeps the buffers of earlier keys beyond its length.
	keys [][]byte
}

// NewPrefetcher returns an empty Prefetcher for store.
func NewPrefetcher(store kv.Prefetcher) *Prefetcher { return &Prefetcher{store: store} }

// AddEntry collects the files of the transactions in entry, which may be nil.
func (p *Prefetcher) AddEntry(entry *logwire.Entry) {
	for _, batch := range entry.GetBatches() {
		for _, command := range batch.Commands {
			transaction := command.Request.GetTransaction()
			for _, condition := range transaction.GetConditions() {
				if condition.Kind != wire.Condition_SEQUENCER {
					p.addPath(condition.Path)
				}
			}
			for _, operation := range transaction.GetOperations() {
				p.addPath(operation.Path)
			}
		}
	}
}

func (p *Prefetcher) addPath(path string) {
	if count := len(p.keys); count > 0 && string(p.keys[count-1][1:]) == path {
		return // A conditional write names its file twice.
	}
	if len(p.keys) == maxPrefetchedKeyCount {
		p.Flush()
	}
	p.keys = slices.Grow(p.keys, 1)[:len(p.keys)+1]
	last := &p.keys[len(p.keys)-1]
	*last = codec.BuildPathKey(*last, codec.KindFileInfo, path)
}

// Flush starts the reads of the collected files, and forgets those files.
func (p *Prefetcher) Flush() {
	if len(p.keys) > 0 {
		p.store.Prefetch(p.keys)
		p.keys = p.keys[:0]
	}
}
