package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestConcurrentRequestsShareAStatus(t *testing.T) {
	const requestCount = 100
	s, statuses := startBackend(t), make(chan *wire.ReplicaStatus, requestCount)
	s.inbox.Put(node.Func(func(*node.Node) {
		for range requestCount {
			nodeEffects{s}.ExecuteLocally(&router.Call{
				Request: &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}},
				Done:    func(response *wire.Response) { statuses <- response.GetStatus() },
			})
		}
	}))
	computed := map[*wire.ReplicaStatus]bool{}
	for range requestCount {
		computed[<-statuses] = true
	}
	require.LessOrEqual(t, len(computed), 2)
}
