package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
)

func TestRoundsArePacedOnlyUnderLoadFromManyClients(t *testing.T) {
	const duration, requestInterval = 100 * time.Millisecond, 100 * time.Microsecond
	for _, connectionCount := range []int{10, 1000} {
		chosen := newSettings(3)
		chosen.clientWeight = connectionCount
		runScript(t, chosen, func(s *simulation, hosts []*host) {
			c, roundCounts := s.addClient(), [2]int{}
			c.endpoints = hosts[1:2]
			startRead := func() *operation {
				return c.startCall(newGetRequest(filePaths[0]), progressTimeout, func(*operation) {})
			}
			startRead()
			s.runFor(time.Second)
			for index := range roundCounts {
				hosts[index].process.post(node.Wait(func(*node.Node) bool { roundCounts[index]++; return false }))
			}
			for range duration / requestInterval {
				startRead()
				s.runFor(requestInterval)
			}
			for _, count := range roundCounts {
				isPaced := count < int(duration/node.DefaultRoundInterval)+40
				s.requireTrue(isPaced == (connectionCount == 1000), fmt.Sprintf("%d connections do not cause %d rounds", connectionCount, count))
			}
			s.runFor(time.Second)
			read := startRead()
			s.stopWhen("the read completes", func() bool { return read.response != nil })
			s.requireWithin(6*s.linkLatency+5*maxWakeupLatency, s.now-read.invokedAt, "the latency of a lone read")
		})
	}
}
