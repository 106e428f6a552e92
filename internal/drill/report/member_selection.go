package report

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

type memberSelection struct {
	member string
	start  time.Duration
}

// memberSelections holds, for each worker, the members to which it has sent its new requests, in order.
type memberSelections map[uint64][]memberSelection

func (s memberSelections) add(record *history.Record) {
	if record.Kind == history.KindMemberSelected {
		s[record.Worker] = append(s[record.Worker], memberSelection{record.Replica, record.Completed})
	}
}

// findMember returns the member that worker had selected at instant, or "". It gets the first copy of a request,
// and so answers for the latency even if a hedge or a retry went elsewhere.
func (s memberSelections) findMember(worker uint64, instant time.Duration) string {
	for index, selection := range slices.Backward(s[worker]) {
		if selection.start <= instant || index == 0 {
			return selection.member
		}
	}
	return ""
}
