package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

// The holder crashes at 1 s, so without an outage its lock must be free at 17 s. A client writes every 100 ms.
func TestTakeoverBoundFollowsTheDurationOfTheOutage(t *testing.T) {
	for name, c := range map[string]struct{ startMs, durationMs, restartCount, expectedExtensionMs int }{
		"short outage":              {11000, 3000, 0, 3000},
		"restart of a minority":     {11000, 3000, 2, 3000},
		"restart of a majority":     {11000, 500, 3, 10000},
		"at most a lease is left":   {2000, 30000, 0, 1000},
		"at most a lease is gained": {14000, 30000, 0, 12000},
	} {
		t.Run(name, func(t *testing.T) {
			endMs := c.startMs + c.durationMs
			checkGrant := func(grantMs int) *Result {
				steps := []step{newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0), newSessionStep(history.KindWorkerCrash, 999, 1)}
				for sentMs := 150; sentMs < grantMs; sentMs += 100 {
					if revision := uint64(len(steps)); sentMs < c.startMs || sentMs > endMs {
						steps = append(steps, newPut(sentMs, revision, revision))
					}
				}
				return checkSteps(t, append(steps, newWait(30, uint64(len(steps)), 2, 51).withEnd(grantMs)), func(run *history.Run) {
					removeMajority(c.startMs, endMs)(run)
					for _, replica := range run.Replicas[:c.restartCount] {
						run.Restarts = append(run.Restarts, history.Restart{
							Replica: replica, Start: getInstantAtMs(endMs - 10), Ready: getInstantAtMs(endMs), ReadyRevision: 1000,
						})
					}
				})
			}
			boundMs := 17000 + c.durationMs + c.expectedExtensionMs
			requirePass(t, checkGrant(boundMs-200))
			require.Equal(t, map[Promise]int{LeaseExpiry: 1}, checkGrant(boundMs+200).ViolationCounts)
		})
	}
}
