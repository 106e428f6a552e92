package lockhistory

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	tokenPrefix = "r"
	// tokenFormat gives the revision of the last returned event, and how many events of that revision were returned.
	tokenFormat = tokenPrefix + "%d-%d"
)

// Read answers GetLockHistory from view, whose header is h. Entries change t only while they hold tableMutex.
func (t *Table) Read(
	view kv.Reader, h *txn.Header, request *wire.GetLockHistory, tableMutex sync.Locker,
) (*wire.Response, error) {
	page, token := new(wire.LockHistory), request.PageToken
	if token != "" && !strings.HasPrefix(token, tokenPrefix) {
		return t.readInFormat5(view, h, request, token, page)
	}
	lastRevision, returnedCount := uint64(math.MaxUint64), uint64(0)
	if token != "" {
		if _, err := fmt.Sscanf(token, tokenFormat, &lastRevision, &returnedCount); err != nil {
			return codec.NewInvalidTokenResponse(token), nil //nolint:nilerr // The response reports it.
		}
	}
	events, err := t.readEvents(view, h, []byte(request.Path), tableMutex)
	if err != nil {
		return nil, err
	}
	skippedCount := returnedCount
	for _, event := range events {
		switch {
		case event.Revision > lastRevision:
		case event.Revision == lastRevision && skippedCount > 0:
			skippedCount--
		case len(page.Events) == codec.GetPageSize(request.PageSize):
			page.NextPageToken = fmt.Sprintf(tokenFormat, lastRevision, returnedCount)
			return newPageResponse(page), nil
		default:
			if event.Revision < lastRevision {
				lastRevision, returnedCount, skippedCount = event.Revision, 0, 0
			}
			page.Events = append(page.Events, event)
			returnedCount++
		}
	}
	return t.readInFormat5(view, h, request, "", page) // The events from before the upgrade are older.
}

func newPageResponse(page *wire.LockHistory) *wire.Response {
	return &wire.Response{Result: &wire.Response_LockHistory{LockHistory: page}}
}

// eventRing keeps the latest events of one lock, without their path.
type eventRing struct {
	events     []Event
	addedCount int
}

func (r *eventRing) add(event *Event) {
	replaced := &r.events[r.addedCount%len(r.events)]
	sessionName := replaced.SessionName[:0]
	sessionName = append(sessionName, event.SessionName...)
	*replaced = *event
	replaced.Path, replaced.SessionName = nil, sessionName
	r.addedCount++
}

// moveTo empties the ring, and appends its events to messages, oldest first.
func (r *eventRing) moveTo(messages []*wire.Event, path []byte) []*wire.Event {
	for index := max(r.addedCount-len(r.events), 0); index < r.addedCount; index++ {
		messages = append(messages, r.events[index%len(r.events)].newMessage(string(path)))
	}
	r.addedCount = 0
	return messages
}

// readEvents returns the retained events of the lock at path in both generations, newest first.
func (t *Table) readEvents(view kv.Reader, h *txn.Header, path []byte, tableMutex sync.Locker) ([]*wire.Event, error) {
	journal := &h.LockJournal
	if journal.BucketCount == 0 {
		return nil, nil
	}
	bucket, generation := selectBucket(journal, path), h.LockHistory.Generation
	var events []*wire.Event
	latest := eventRing{events: make([]Event, t.tx.Bounds.LockHistoryRingSize)}
	collect := func(event *Event) {
		if event.Revision <= h.Revision && bytes.Equal(event.Path, path) {
			latest.add(event)
		}
	}
	for _, written := range []blockRange{
		{generation - 1, bucket, journal.PreviousStartRound, journal.GenerationStartRound},
		{generation, bucket, journal.GenerationStartRound, countBucketTurns(journal, bucket, journal.TurnCount)},
	} {
		events = latest.moveTo(events, path)
		err := visitBlocks(view, t.omitCompactedBlocks(written),
			func(_, _, encoded []byte) error { return decodeEvents(encoded, collect) })
		if err != nil {
			return nil, err
		}
	}
	err := t.readTail(view, h, bucket, tableMutex, collect)
	events = latest.moveTo(events, path)
	slices.Reverse(events)
	return events, err
}

// readTail passes the events of the tail that bucket had in view to visit, and possibly later ones.
func (t *Table) readTail(
	view kv.Reader, h *txn.Header, bucket uint64, tableMutex sync.Locker, visit func(*Event),
) error {
	if encoded, isAvailable := t.copyTail(h, bucket, tableMutex); isAvailable {
		return decodeEvents(encoded, visit)
	}
	for index := h.LockJournal.Head; index < h.LockJournal.Tail; index++ {
		_, err := readJournalRecord(view, &h.LockJournal, index, func(_ uint64, event *Event) { visit(event) })
		if err != nil {
			return err
		}
	}
	return nil
}

// copyTail fails if the tail of bucket is incomplete, or has been replaced since the state that had h.
func (t *Table) copyTail(h *txn.Header, bucket uint64, tableMutex sync.Locker) (encoded []byte, isAvailable bool) {
	tableMutex.Lock()
	defer tableMutex.Unlock()
	current, journal := &t.tx.Header, &h.LockJournal
	if current.LockHistory.Generation != h.LockHistory.Generation || t.tails.isIncomplete[bucket] ||
		countBucketTurns(journal, bucket, current.LockJournal.TurnCount) !=
			countBucketTurns(journal, bucket, journal.TurnCount) {
		return nil, false
	}
	return bytes.Clone(t.tails.data[bucket]), true
}
