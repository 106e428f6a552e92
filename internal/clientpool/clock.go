package clientpool

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

type clockKey struct{}

// WithClock returns a context for client.New that replaces clock.Now in that client. It lets tests run
// on virtual time without a public option that could make leases unsafe.
func WithClock(ctx context.Context, readClock func() time.Duration) context.Context {
	return context.WithValue(ctx, clockKey{}, readClock)
}

// GetClock returns the clock that WithClock selected, or clock.Now.
func GetClock(ctx context.Context) func() time.Duration {
	if readClock, found := ctx.Value(clockKey{}).(func() time.Duration); found {
		return readClock
	}
	return clock.Now
}
