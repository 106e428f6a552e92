package clock

import (
	"context"
	"time"
)

type readerKey struct{}

// WithReader returns a context for client.New that replaces Now in that client. It lets tests run
// on virtual time without a public option that could make leases unsafe.
func WithReader(ctx context.Context, readClock func() time.Duration) context.Context {
	return context.WithValue(ctx, readerKey{}, readClock)
}

// GetReader returns the function that WithReader selected, or Now.
func GetReader(ctx context.Context) func() time.Duration {
	if readClock, found := ctx.Value(readerKey{}).(func() time.Duration); found {
		return readClock
	}
	return Now
}
