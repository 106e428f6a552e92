package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestWritesThatWaitForTheInternalSessionDoNotReachARestoredCell(t *testing.T) {
	for name, outage := range map[string]time.Duration{"safe": time.Second, "jeopardy": 20 * time.Second, "expired": 70 * time.Second} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				f.putFile("/a", "")
				f.network.Refuse(f.cell.Endpoints...)
				time.Sleep(outage)
				var results []<-chan error
				for range 3 {
					results = append(results, startCall(func() error { return getError(f.Put(f.getContext(), "/a", nil)) }))
				}
				f.cell.Replace()
				time.Sleep(time.Second)
				f.network.Refuse()
				for _, result := range results {
					requireClass(t, <-result, client.ErrNotExecuted, client.ErrCellReplaced)
				}
				require.ErrorIs(t, getError(f.Get(f.getContext(), "/a")), client.ErrNotFound)
				f.putFile("/a", "")
			})
		})
	}
}
