package lockcelldriver

import (
	"fmt"

	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// convertError makes err, which has the given code, match the corresponding error of package workload.
func convertError(code wire.Code, err error) error {
	switch code {
	case wire.Code_NOT_FOUND:
		return workload.ErrNotFound
	case wire.Code_REVISION_MISMATCH:
		return workload.ErrExists
	case wire.Code_STALE_SEQUENCER:
		return workload.ErrStaleLock
	case wire.Code_SESSION_EXPIRED:
		return fmt.Errorf("%w: %w", workload.ErrSessionExpired, err)
	default:
		return err
	}
}
