package latency

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// retainedEntryCount covers several seconds of a loaded cell, which makes an entry for each round trip.
const retainedEntryCount = 4096

// entryTimes are readings of the node's clock. A time is 0 until its step has occurred.
type entryTimes struct {
	index                                 uint64
	writeStartedAt, syncedAt, committedAt time.Duration
}

// EntryLog remembers when this member wrote, synced and committed its latest entries, and so can split the latency
// of a request. It is safe for concurrent use. See journal/decisions/time-analysis.md.
type EntryLog struct {
	mutex   sync.Mutex
	entries [retainedEntryCount]entryTimes
}

func (l *EntryLog) updateEntries(firstIndex, lastIndex uint64, update func(*entryTimes)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := firstIndex; index <= lastIndex; index++ {
		entry := &l.entries[index%retainedEntryCount]
		if entry.index != index {
			*entry = entryTimes{index: index}
		}
		update(entry)
	}
}

// RecordWrite records that the log writer was given the entries from firstIndex to lastIndex.
func (l *EntryLog) RecordWrite(firstIndex, lastIndex uint64, now time.Duration) {
	l.updateEntries(firstIndex, lastIndex, func(entry *entryTimes) { entry.writeStartedAt, entry.syncedAt = now, 0 })
}

// RecordSync records that those entries are durable.
func (l *EntryLog) RecordSync(firstIndex, lastIndex uint64, now time.Duration) {
	l.updateEntries(firstIndex, lastIndex, func(entry *entryTimes) { entry.syncedAt = now })
}

// RecordCommit records that the applier was given those entries.
func (l *EntryLog) RecordCommit(firstIndex, lastIndex uint64, now time.Duration) {
	l.updateEntries(firstIndex, lastIndex, func(entry *entryTimes) { entry.committedAt = now })
}

func (l *EntryLog) findEntry(index uint64) entryTimes {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.entries[index%retainedEntryCount]; entry.index == index {
		return entry
	}
	return entryTimes{}
}

// SplitLatency divides total, the time from reading a request to encoding its response, into consecutive parts.
func (l *EntryLog) SplitLatency(timeline *router.Timeline, total time.Duration) *wire.Timing {
	entry := l.findEntry(timeline.EntryIndex)
	sentAt := cmp.Or(timeline.SentAt, timeline.EndedAt)
	endedAt := max(timeline.EndedAt, sentAt)
	// The entry of an earlier copy can commit before the latest copy is sent.
	agreedAt := min(max(cmp.Or(timeline.ConfirmedAt, entry.committedAt, endedAt), sentAt), endedAt)
	firstSentAt := min(cmp.Or(timeline.FirstSentAt, sentAt), sentAt)
	var syncTime time.Duration
	if entry.writeStartedAt != 0 {
		syncTime = max(min(cmp.Or(entry.syncedAt, agreedAt), agreedAt)-max(entry.writeStartedAt, sentAt), 0)
	}
	return &wire.Timing{
		SocketUs:   convertToMicroseconds(timeline.SocketWait),
		QueueUs:    convertToMicroseconds(total - (endedAt - firstSentAt)),
		FailoverUs: convertToMicroseconds(sentAt - firstSentAt),
		QuorumUs:   convertToMicroseconds(agreedAt - sentAt - syncTime),
		SyncUs:     convertToMicroseconds(syncTime),
		ApplyUs:    convertToMicroseconds(endedAt - agreedAt),
	}
}

func convertToMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}
