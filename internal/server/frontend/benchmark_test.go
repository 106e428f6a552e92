package frontend

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func readCPUNanoseconds(b *testing.B) int64 {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkRequests measures the gateway and its clients together, over TLS on loopback.
func BenchmarkRequests(b *testing.B) {
	for _, shape := range []struct{ connectionCount, depth int }{{1, 1}, {256, 1}, {16, 64}} {
		b.Run(fmt.Sprintf("connections=%d/depth=%d", shape.connectionCount, shape.depth), func(b *testing.B) {
			authority := pkitest.NewAuthority(b)
			g := startGateway(b, Config{}, authority.Load("r1", pki.RoleReplica))
			g.mutate(newPut("/fleet/shards/1234/state", make([]byte, 256)))
			credentials := authority.Load("alice", pki.RoleOperator)
			var clients []*testClient
			for range shape.connectionCount {
				clients = append(clients, connect(b, g.address, credentials))
			}
			b.ReportAllocs()
			b.ResetTimer()
			start := readCPUNanoseconds(b)
			var running sync.WaitGroup
			for _, c := range clients {
				running.Go(func() { c.pipelineReads(b.N/len(clients), shape.depth) })
			}
			running.Wait()
			b.ReportMetric(float64(readCPUNanoseconds(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

func (c *testClient) pipelineReads(count, depth int) {
	request := newGet("/fleet/shards/1234/state")
	for received := range count {
		for int(request.Tag) < min(count, received+depth) {
			request.Tag++
			_ = c.Send(request) // a failure also fails the read
		}
		if frame, err := c.ReadFrame(); len(frame) < 256 {
			c.t.Errorf("response %q, error %v", frame, err)
			return
		}
	}
}
