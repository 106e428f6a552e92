package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/rawclient"
)

// operationsPerBreakdown is the mean number of operations for each one whose latency is split.
const operationsPerBreakdown = 16

// breakdownMeter sums the requests of one sampled operation. It is safe for concurrent use.
type breakdownMeter struct {
	mutex      sync.Mutex
	parts      history.Breakdown
	hasRequest bool
}

// sampleOperation returns the context for the requests of m. It does not use the task's random stream, whose
// draws decide the load.
func (m *measurement) sampleOperation(ctx context.Context) context.Context {
	if rand.N(operationsPerBreakdown) != 0 {
		return ctx
	}
	m.breakdown = new(breakdownMeter)
	return rawclient.WithTiming(ctx, m.breakdown.addRequest)
}

func (b *breakdownMeter) addRequest(timing *clientcore.CallTiming) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasRequest = true
	b.parts[history.PartPacing] += timing.Pacing
	b.parts[history.PartRetry] += timing.Retry
	member := timing.Member
	if member == nil {
		b.parts[history.PartUnsplit] += timing.RoundTrip
		return
	}
	b.parts[history.PartNetwork] += timing.RoundTrip
	for part, microseconds := range [...]uint32{
		history.PartQueue: member.SocketUs + member.QueueUs, history.PartFailover: member.FailoverUs,
		history.PartQuorum: member.QuorumUs, history.PartSync: member.SyncUs, history.PartApply: member.ApplyUs,
	} {
		duration := time.Duration(microseconds) * time.Microsecond
		b.parts[part] += duration
		b.parts[history.PartNetwork] -= duration
	}
}

// finish gives the client the rest of latency. It returns nil if b is nil, or if the Driver times no requests.
func (b *breakdownMeter) finish(latency time.Duration) *history.Breakdown {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasRequest {
		return nil
	}
	parts := b.parts
	parts[history.PartClient] = latency - parts.Sum()
	return &parts
}
