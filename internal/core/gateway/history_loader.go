package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const eventsPerLoad = 8192

// historyLoader reads the stored history for the watches whose next events are not in memory. It takes their cursors
// in ascending order and then starts again, so that the watches merge and one pass serves all of them.
type historyLoader struct {
	awaitingHistory queue[openRead]
	isLoading       bool
	loadedRevision  uint64
	loadedAt        time.Duration
}

func getCursor(open openRead) uint64 { return open.(*watchCall).cursor }

func (g *Gateway) maybeLoadHistory() {
	// The watches that the last load served are still due, and would miss the next one.
	isServing := len(g.due) > 0 && g.now < g.loadedAt+ProbePeriod
	if len(g.awaitingHistory) == 0 || g.isLoading || isServing {
		return
	}
	// The subtraction wraps for a cursor that the pass has left behind.
	next := slices.MinFunc(g.awaitingHistory, func(a, b openRead) int {
		return cmp.Compare(getCursor(a)-g.loadedRevision, getCursor(b)-g.loadedRevision)
	})
	served, afterRevision := g.servedState, getCursor(next)
	var events eventrecord.List
	var lastRevision uint64
	var err error
	g.isLoading = true
	g.effects.RunTask(func() { events, lastRevision, err = served.machine.ReadEvents(afterRevision, eventsPerLoad) }, func() {
		var failure *wire.Error
		switch lastRevision = min(lastRevision, served.confirmedRevision); {
		case errors.Is(err, state.ErrCompacted):
			lastRevision = served.machine.GetCompactedRevision()
			failure = newCompactedError(lastRevision)
		case err != nil:
			failure = wire.NewError(wire.Code_UNAVAILABLE, "watch interrupted: %v", err)
		case lastRevision <= afterRevision || served.machine != g.machine:
			failure = replacedError
		default:
			g.history.AddStored(events, afterRevision, lastRevision)
		}
		g.finishLoad(afterRevision, max(lastRevision, afterRevision+1), failure)
	})
}

// finishLoad continues the watches with a cursor in [afterRevision, lastRevision), or ends them with failure.
func (g *Gateway) finishLoad(afterRevision, lastRevision uint64, failure *wire.Error) {
	g.isLoading, g.loadedRevision, g.loadedAt = false, lastRevision, g.now
	g.awaitingHistory = slices.DeleteFunc(g.awaitingHistory, func(open openRead) bool {
		s, isCovered := open.getState(), afterRevision <= getCursor(open) && getCursor(open) < lastRevision
		if isCovered && failure != nil {
			g.failOpenRead(open, failure)
		}
		isDue := isCovered || s.isEnded || s.Client.isClosed || g.openReadError != nil
		if isDue {
			g.due.push(open)
		}
		return isDue
	})
}
