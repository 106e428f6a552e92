package backup

import (
	"context"
	"io"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ScanFiles is Verify that also passes each file at or below rootPath to visit, which owns it. The
// files are verified only when it returns no error.
func ScanFiles(ctx context.Context, r io.Reader, rootPath string, visit func(path string, file *wire.File)) (Summary, error) {
	return scanFile(r, func(key, value []byte) error {
		// scanFile reports a record that cannot be decoded.
		if path, file, err := state.DecodeFileInSubtree(rootPath, key, value); err == nil && file != nil {
			visit(path, file)
		}
		return context.Cause(ctx)
	})
}
