package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (g *testGateway) getConditionNames() (names []string) {
	var status wire.ReplicaStatus
	g.service.AddConditions(&status)
	for _, condition := range status.Conditions {
		names = append(names, condition.Name)
	}
	return names
}

func TestRefusalBelowTheLimitIsATemporaryCondition(t *testing.T) {
	for expectedName, request := range map[string]*wire.Request{
		"overloaded":              newPut("/file", nil),
		"watch_limit_reached":     newWatch("/file", 0),
		"lock_wait_limit_reached": {Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: "/lock", SessionId: 1}}},
	} {
		t.Run(expectedName, func(t *testing.T) {
			const limit = 100
			g := startGateway(t, Config{Limits: gateway.Limits{MaxBytesInFlight: limit * wire.RequestOverheadBytes, MaxWatches: limit, MaxLockWaits: limit}}, nil)
			g.holdResponses()
			c := g.connect()
			require.Equal(t, 1, c.flood(request, 1))
			require.Empty(t, g.getConditionNames())

			require.Less(t, c.flood(request, limit), limit)
			require.Equal(t, []string{expectedName}, g.getConditionNames())

			refusals := &g.service.refusals
			for _, refusal := range []*refusalTime{&refusals.watch, &refusals.lockWait, &refusals.otherRequest} {
				refusal.last.Store(new(time.Now().Add(-refusalReportPeriod)))
			}
			require.Empty(t, g.getConditionNames())
		})
	}
}
