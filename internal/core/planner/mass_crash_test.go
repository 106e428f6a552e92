package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The workers renew at different times, as real ones do, so the planner learns of the crash over 4 s.
func TestMassCrashWithSpreadRenewalsNeedsFewMessages(t *testing.T) {
	const workerCount, shardsPerWorker, stepsPerRenewal = 1200, 20, 40
	const step, movedCount = wire.DefaultSessionLease / 3 / stepsPerRenewal, workerCount / 3 * shardsPerWorker
	f := newFleet(t, fmt.Sprint("shard_count:", workerCount*shardsPerWorker))
	var workers, survivors []*worker
	for index := range workerCount {
		workers = append(workers, f.joinPreparing(fmt.Sprintf(`name:"w%d"`, index)))
	}
	f.runFor(settleTime)
	f.takeGrantCount()
	// A worker gets one message for all its events of a revision.
	messages, cancellationCount := map[[2]uint64]bool{}, 0
	f.observeEvent = func(event *wire.Event) {
		switch event.Type {
		case wire.Event_SHARD_PREPARE, wire.Event_SHARD_GRANTED:
			messages[[2]uint64{event.SessionId, event.Revision}] = true
		case wire.Event_SHARD_PREPARE_CANCELLED:
			cancellationCount++
		default:
		}
	}
	for stepIndex := range 5 * stepsPerRenewal {
		renewal := new(wire.RenewSessions)
		for index := stepIndex % stepsPerRenewal; index < workerCount; index += stepsPerRenewal {
			if stepIndex < stepsPerRenewal || index%3 != 0 {
				renewal.SessionIds = append(renewal.SessionIds, workers[index].id)
			}
		}
		f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}})
		f.advanceClockAndPlan(step)
	}
	for index, w := range workers {
		if index%3 != 0 {
			survivors = append(survivors, w)
		}
	}
	f.requireBalance(survivors...)
	require.Equal(t, movedCount, f.takeGrantCount())
	require.Zero(t, cancellationCount, "crashed workers were chosen as receivers")
	require.Less(t, len(messages), movedCount*3/4)
}

// advanceClockAndPlan lets no worker act.
func (f *fleet) advanceClockAndPlan(duration time.Duration) {
	for output := f.apply(&logwire.Entry{ClockAdvanceNs: int64(duration)}); output.Position.HasDueWork; {
		output = f.apply(&logwire.Entry{})
	}
	for requests := f.planner.Plan(f.machine); len(requests) > 0; requests = f.planner.Plan(f.machine) {
		require.Nil(f.tb, f.submit(requests[0]).Error)
	}
}
