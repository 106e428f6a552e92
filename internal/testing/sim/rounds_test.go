package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

const (
	readStreamDuration = 100 * time.Millisecond
	maxPacedPollCount  = int(readStreamDuration/node.DefaultPollInterval) + 40
)

// The primary answers its peers at once, so the polls of a gateway also set the rate of the primary's rounds.
func TestPollsArePacedOnlyUnderLoadFromManyClients(t *testing.T) {
	for gatewayIndex, role := range []string{"primary", "backup"} {
		for _, connectionCount := range []int{10, 1000} {
			t.Run(fmt.Sprint(role, " with ", connectionCount, " connections"), func(t *testing.T) {
				chosen := newSettings(3)
				chosen.clientWeight = connectionCount
				runScript(t, chosen, func(s *simulation, hosts []*host) {
					primaryRoundCount := s.checkPollPacing(hosts[0], hosts[gatewayIndex], connectionCount == 1000)
					if connectionCount == 1000 && role == "backup" {
						knownissue.ExpectFailure(t, "relaxed-bounds", primaryRoundCount < maxPacedPollCount)
					}
				})
			})
		}
	}
}

func TestLateReadIndexesMakeThePollsRarer(t *testing.T) {
	chosen := newSettings(3)
	chosen.clientWeight = 1000
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		const requestInterval = 200 * time.Microsecond
		c, gateway, batchCount := s.addClient(), hosts[1], 0
		c.endpoints = []*host{gateway}
		sendReads := func(duration time.Duration) {
			for range duration / requestInterval {
				c.startCall(newGetRequest(filePaths[0]), progressTimeout, func(*operation) {})
				s.runFor(requestInterval)
			}
		}
		sendReads(requestInterval)
		s.runFor(time.Second)
		sendReads(readStreamDuration)
		s.linkLatency += 5 * time.Millisecond
		sendReads(readStreamDuration)
		gateway.process.node.ObserveReads = func(*state.Machine, []*router.Call, uint64) { batchCount++ }
		sendReads(readStreamDuration)
		maxCount := int(readStreamDuration/node.DefaultPollInterval) * 2 / 3
		s.requireTrue(batchCount <= maxCount, fmt.Sprintf("the gateway polls at most %d times, not %d", maxCount, batchCount))
	})
}

// checkPollPacing sends a stream of reads to gateway, and then a lone one. It returns the primary's rounds during the stream.
func (s *simulation) checkPollPacing(primary, gateway *host, isPacingExpected bool) (streamRoundCount int) {
	const requestInterval = 100 * time.Microsecond
	// The primary also runs rounds for the replies of its peers, and for the completions of its own reads.
	maxPacedRoundCount := 2 * maxPacedPollCount
	if gateway == primary {
		maxPacedRoundCount += maxPacedPollCount
	}
	c := s.addClient()
	c.endpoints = []*host{gateway}
	startRead := func() *operation {
		return c.startCall(newGetRequest(filePaths[0]), progressTimeout, func(*operation) {})
	}
	startRead()
	s.runFor(time.Second)

	batchCount, primaryRoundCount := 0, 0 // The reads of one poll are one batch.
	gateway.process.node.ObserveReads = func(machine *state.Machine, calls []*router.Call, minIndex uint64) {
		batchCount++
		gateway.process.checkReads(machine, calls, minIndex)
	}
	primary.process.post(node.Wait(func(*node.Node) bool { primaryRoundCount++; return false }))
	for range readStreamDuration / requestInterval {
		startRead()
		s.runFor(requestInterval)
	}
	s.requireTrue((batchCount < maxPacedPollCount) == isPacingExpected, fmt.Sprintf("the gateway does not poll %d times", batchCount))
	s.requireTrue((primaryRoundCount < maxPacedRoundCount) == isPacingExpected, fmt.Sprintf("the primary does not run %d rounds", primaryRoundCount))
	streamRoundCount = primaryRoundCount

	s.runFor(time.Second)
	read := startRead()
	s.stopWhen("the read completes", func() bool { return read.response != nil })
	s.requireWithin(6*s.linkLatency+5*maxWakeupLatency, s.now-read.invokedAt, "the latency of a lone read")
	return streamRoundCount
}
