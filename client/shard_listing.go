package client

import (
	"math"
	"sort"
	"strconv"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxConcurrentShardPages bounds the reads of one shardListing.
const maxConcurrentShardPages = 8

// shardListing combines the pages of a group's shards, each from another revision, with the events after them.
type shardListing struct {
	path       string
	shardCount int
	// owners is indexed by shard. The element of a shard without an owner is nil or absent.
	owners []*ShardOwner
	pages  []shardPage
	// isDense says that most shards of the latest page have an owner.
	isDense bool
	// revision is that of the first page or of the last change. The pages reflect every change up to it.
	revision Revision
}

// shardPage says that the shards from the previous page's endIndex to this one were read at revision.
type shardPage struct {
	endIndex int
	revision Revision
}

func (l *shardListing) isComplete() bool { return l.getEndIndex() == math.MaxInt }

// getEndIndex returns the first index that no page covers.
func (l *shardListing) getEndIndex() int {
	if len(l.pages) == 0 {
		return 0
	}
	return l.pages[len(l.pages)-1].endIndex
}

// listNextPageTokens returns the pages that may be read concurrently. They leave no gap, because a token is an index
// and a page spans at least wire.DefaultPageSize indexes. The pages of a sparse group would mostly overlap.
func (l *shardListing) listNextPageTokens() []string {
	tokens := []string{strconv.Itoa(l.getEndIndex())}
	index := l.getEndIndex() + wire.DefaultPageSize
	for ; l.isDense && index < l.shardCount && len(tokens) < maxConcurrentShardPages; index += wire.DefaultPageSize {
		tokens = append(tokens, strconv.Itoa(index))
	}
	return tokens
}

func (l *shardListing) getOwner(index int) *ShardOwner {
	if index < 0 || index >= len(l.owners) {
		return nil
	}
	return l.owners[index]
}

func (l *shardListing) setOwner(owner *ShardOwner) {
	l.owners = append(l.owners, make([]*ShardOwner, max(owner.Index+1-len(l.owners), 0))...)
	l.owners[owner.Index] = owner
}

// addPage retains the entries of page that no earlier page covers. page starts at or before getEndIndex.
func (l *shardListing) addPage(page Page[ShardOwner], shardCount int) {
	if len(l.pages) == 0 {
		l.shardCount, l.revision = shardCount, page.Revision
	}
	startIndex, endIndex := l.getEndIndex(), math.MaxInt
	for position := range page.Entries {
		if owner := &page.Entries[position]; owner.Index >= startIndex {
			l.setOwner(owner)
		}
	}
	if page.NextPageToken != "" {
		endIndex, _ = strconv.Atoi(page.NextPageToken)
	}
	l.pages = append(l.pages, shardPage{max(startIndex, endIndex), page.Revision})
	l.isDense = len(page.Entries) > 0 && endIndex-page.Entries[0].Index < 2*len(page.Entries)
}

// includesEvent reports whether a page reflects event. So will a page whose read has not begun.
func (l *shardListing) includesEvent(event *Event) bool {
	position := sort.Search(len(l.pages), func(position int) bool {
		return event.ShardIndex < l.pages[position].endIndex
	})
	return position == len(l.pages) || event.Revision <= l.pages[position].revision
}

// applyEvents stops at an event that changes the shard count.
func (l *shardListing) applyEvents(events []Event) (isResized bool) {
	for position := range events {
		switch event := &events[position]; {
		case event.Type == WaiterAdded || l.includesEvent(event):
		case event.Type == GroupChanged && event.Path == l.path+wire.ShardsDirectory && event.ShardCount != l.shardCount:
			return true
		case event.Path != wire.GetShardPath(l.path, uint32(event.ShardIndex)):
			// Other locks and groups can lie below a shard.
		case event.Type == LockAcquired:
			l.revision = event.Revision
			l.setOwner(&ShardOwner{
				Index: event.ShardIndex, SessionID: event.SessionID, WorkerName: event.WorkerName,
				Sequencer: event.Sequencer, Value: append([]byte(nil), event.Value...),
			})
		case event.Type == LockReleased:
			if owner := l.getOwner(event.ShardIndex); owner != nil && owner.Sequencer == event.Sequencer {
				l.revision, l.owners[event.ShardIndex] = event.Revision, nil
			}
		}
	}
	return false
}
