// Package timing times an operation in a closed loop.
package timing

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Summary describes the latencies of one measurement.
type Summary struct {
	Count         int
	P50, P99, Max time.Duration
	// RatePerSecond is the concurrency divided by the mean latency, which leaves out untimed work.
	RatePerSecond float64
}

// Measure repeats sample on concurrency goroutines for duration, at least once on each. sample returns
// the latency of one operation.
func Measure(
	ctx context.Context, concurrency int, duration time.Duration, sample func(context.Context) (time.Duration, error),
) (Summary, error) {
	deadline := time.Now().Add(duration)
	latenciesByGoroutine := make([][]time.Duration, concurrency)
	group, ctx := errgroup.WithContext(ctx)
	for index := range concurrency {
		group.Go(func() error {
			for ctx.Err() == nil {
				latency, err := sample(ctx)
				latenciesByGoroutine[index] = append(latenciesByGoroutine[index], latency)
				if err != nil || time.Now().After(deadline) {
					return err
				}
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return Summary{}, err
	}
	return summarizeLatencies(slices.Concat(latenciesByGoroutine...), concurrency), nil
}

func summarizeLatencies(latencies []time.Duration, concurrency int) Summary {
	slices.Sort(latencies)
	var total time.Duration
	for _, latency := range latencies {
		total += latency
	}
	count := len(latencies)
	return Summary{
		Count: count, P50: latencies[count/2], P99: latencies[count*99/100], Max: latencies[count-1],
		RatePerSecond: float64(count*concurrency) / total.Seconds(),
	}
}
