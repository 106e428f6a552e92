package rawclient

import (
	"context"
	"time"
)

type mirrorTimeoutKey struct{}

// WithMirrorTimeout returns a context for Client.Mirror, with which each request of that mirror fails after timeout.
func WithMirrorTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, mirrorTimeoutKey{}, timeout)
}

// GetMirrorTimeout returns the timeout of WithMirrorTimeout, or 0.
func GetMirrorTimeout(ctx context.Context) time.Duration {
	timeout, _ := ctx.Value(mirrorTimeoutKey{}).(time.Duration)
	return timeout
}
