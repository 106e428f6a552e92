package gateway_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// maxSchedulingDelay is the longest stall of consensus that a busy test machine explains.
const maxSchedulingDelay = 3 * time.Second

var (
	stallPattern    = regexp.MustCompile(`consensus was stalled.* delay=(\S+)`)
	failoverPattern = regexp.MustCompile(`msg="(lost the primary|stepping down)".*`)
)

// getTerm retries, because a replica closes the status connection shortly after its authority has been removed.
func getTerm(t *testing.T, cell *celltest.Cell) (term uint64) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		status, err := cell.WaitForPrimary().GetStatus(celltest.NewContext(t))
		term = status.GetTerm()
		return err
	})
	return term
}

// readLogSince selects lines by their times, because a replica writes them asynchronously.
func readLogSince(cell *celltest.Cell, replica *localcell.Replica, start time.Time) string {
	var selected strings.Builder
	for line := range strings.Lines(cell.ReadLog(replica)) {
		timestamp, _, _ := strings.Cut(line, " ")
		if loggedAt, err := time.Parse("time="+time.RFC3339, timestamp); err != nil || !loggedAt.Before(start) {
			selected.WriteString(line)
		}
	}
	return selected.String()
}

// monitorElections returns a check that there has been no election since the call. At the reduced size
// it permits those that scheduling delays explain. TestClientsThatStopReadingCauseNoElection permits none.
func monitorElections(t *testing.T, cell *celltest.Cell) (check func()) {
	t.Helper()
	expectedTerm := getTerm(t, cell)
	cell.WaitUntilHealthy() // Every replica has then noticed the end of the previous term.
	start := time.Now()
	return func() {
		t.Helper()
		actualTerm := getTerm(t, cell)
		if actualTerm == expectedTerm {
			return
		}
		require.True(t, celltest.SelectSize(true, false), "the term is %d, expected %d", actualTerm, expectedTerm)
		t.Logf("the term rose from %d to %d", expectedTerm, actualTerm)
		cell.WaitUntilHealthy() // A replica or a peer link that is still blocked has logged no stall yet.
		for _, replica := range cell.Replicas {
			log := readLogSince(cell, replica, start)
			for _, line := range failoverPattern.FindAllString(log, -1) {
				require.Regexp(t, `cause=(silence|"newer term"|"no majority answers")`, line)
			}
			for _, match := range stallPattern.FindAllStringSubmatch(log, -1) {
				delay, err := time.ParseDuration(match[1])
				require.NoError(t, err)
				require.Less(t, delay, maxSchedulingDelay, "stall of replica %s", replica.Name)
			}
		}
	}
}
