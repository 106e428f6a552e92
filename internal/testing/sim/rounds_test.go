package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
)

func TestPollsArePacedOnlyUnderLoadFromManyClients(t *testing.T) {
	const duration, requestInterval = 100 * time.Millisecond, 100 * time.Microsecond
	for _, connectionCount := range []int{10, 1000} {
		chosen := newSettings(3)
		chosen.clientWeight = connectionCount
		runScript(t, chosen, func(s *simulation, hosts []*host) {
			c := s.addClient()
			c.endpoints = hosts[1:2]
			startRead := func() *operation {
				return c.startCall(newGetRequest(filePaths[0]), progressTimeout, func(*operation) {})
			}
			startRead()
			s.runFor(time.Second)
			batchCount := 0 // The reads of one poll are one batch.
			hosts[1].process.node.ObserveReads = func(*state.Machine, []*router.Call, uint64) { batchCount++ }
			for range duration / requestInterval {
				startRead()
				s.runFor(requestInterval)
			}
			isPaced := batchCount < int(duration/node.DefaultPollInterval)+40
			s.requireTrue(isPaced == (connectionCount == 1000), fmt.Sprintf("%d connections do not cause %d batches", connectionCount, batchCount))
			s.runFor(time.Second)
			read := startRead()
			s.stopWhen("the read completes", func() bool { return read.response != nil })
			s.requireWithin(6*s.linkLatency+5*maxWakeupLatency, s.now-read.invokedAt, "the latency of a lone read")
		})
	}
}
