package rawclient

import "context"

type optionalKeyMarker struct{}

// WithOptionalKey returns a context whose transactions and changes of settings have clientcore.Call.HasOptionalKey.
func WithOptionalKey(ctx context.Context) context.Context {
	return context.WithValue(ctx, optionalKeyMarker{}, true)
}

// HasOptionalKey reports whether ctx derives from WithOptionalKey.
func HasOptionalKey(ctx context.Context) bool { return ctx.Value(optionalKeyMarker{}) != nil }
