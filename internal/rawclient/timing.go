package rawclient

import (
	"context"

	"github.com/rookline/lockcell/internal/clientcore"
)

type timingObserverKey struct{}

// WithTiming returns a context whose requests are timed, except those that stay open. observe runs after each answer,
// before the request returns, and possibly on another goroutine than the caller's.
func WithTiming(ctx context.Context, observe func(*clientcore.CallTiming)) context.Context {
	return context.WithValue(ctx, timingObserverKey{}, observe)
}

// GetTimingObserver returns the argument of WithTiming, or nil.
func GetTimingObserver(ctx context.Context) func(*clientcore.CallTiming) {
	observe, _ := ctx.Value(timingObserverKey{}).(func(*clientcore.CallTiming))
	return observe
}
