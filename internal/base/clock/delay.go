package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for duration. It returns the error of ctx if ctx ends first. Go's timers stop while
// the machine is suspended, so no lease may depend on it.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AddJitter returns a uniformly random duration from half to one and a half times mean.
func AddJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }
