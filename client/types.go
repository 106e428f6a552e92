package client

import (
	"iter"
	"math"
	"time"
)

// Revision orders the changes of a cell. Each command that changes files or locks increments it.
type Revision uint64

// Sequencer identifies one grant of a lock. Each grant in a cell has a larger one than all before it.
type Sequencer uint64

// SessionID identifies a session in a cell.
type SessionID uint64

// PageOptions selects one page of a listing. Each page is a separate linearizable read.
type PageOptions struct {
	// PageToken is empty for the first page, and otherwise the previous page's NextPageToken.
	PageToken string
	// PageSize is at most 1,000. 0 selects 1,000.
	PageSize uint32
}

// Page is one page of a listing.
type Page[T any] struct {
	Entries []T
	// NextPageToken is empty on the last page.
	NextPageToken string
	// Revision is the revision that the page shows. A watch from the first page's revision reports
	// every change that the complete listing may have missed.
	Revision Revision
}

// iteratePages yields the entries of every page, and stops after yielding an error.
func iteratePages[T any](readPage func(pageToken string) (Page[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for pageToken := ""; ; {
			page, err := readPage(pageToken)
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if pageToken = page.NextPageToken; pageToken == "" {
				return
			}
		}
	}
}

func convertSlice[From, To any](messages []From, convert func(From) To) []To {
	converted := make([]To, len(messages))
	for index, message := range messages {
		converted[index] = convert(message)
	}
	return converted
}

// convertToMilliseconds rounds up, and maps a duration out of range to a value that validation rejects.
func convertToMilliseconds(duration time.Duration) uint32 {
	if duration < 0 || duration >= math.MaxUint32*time.Millisecond {
		return math.MaxUint32
	}
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}

// convertUnixMicroseconds maps 0, which the protocol uses for "not set", to the zero time.
func convertUnixMicroseconds(microseconds int64) time.Time {
	if microseconds == 0 {
		return time.Time{}
	}
	return time.UnixMicro(microseconds)
}
