package client

import (
	"context"
	"errors"

	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ParsePoint parses a revision, an RFC 3339 time or an age such as "10m", or returns [ErrInvalidArgument].
func ParsePoint(text string) (Point, error) {
	message, err := historyclient.ParsePoint(text)
	return Point{message}, convertHistoryError(err)
}

// RevertOptions configures Revert.
type RevertOptions struct {
	// Recursive also reverts the files below the path.
	Recursive bool
	// DryRun reports the changes and makes none.
	DryRun bool
	// Atomic fails with [ErrTooLarge] if the changes need several transactions.
	Atomic bool
	// IfUnchangedAfter, such as the Revision of a dry run, makes each change after it a conflict. It may be 0.
	IfUnchangedAfter Revision
	// FencedBy requires that this lock is held at each transaction, else [ErrStaleSequencer]. It may be nil.
	FencedBy *Lock
}

// RevertResult is the result of Revert.
type RevertResult struct {
	// Revision is one at which the files had their old contents again. After a dry run, it is the current one.
	Revision Revision
	// ToRevision is the revision of the point.
	ToRevision Revision
	// IsAtomic says that all changes have one revision.
	IsAtomic bool
	// Changes are in order of path. From is the replaced version, and To the old version whose content is restored.
	Changes []FileChange
	// EphemeralCount is the number of files that were not restored because an ephemeral file has their path.
	EphemeralCount int
}

// Revert writes the contents at a point as new versions, and deletes the permanent files that were absent then. It
// returns [ErrRevisionMismatch] if another client changes a file meanwhile.
//
// Up to 128 changes with up to 1 MiB have one revision. A larger revert uses several transactions, and returns
// [ErrOutcomeUnknown] if it fails after the first.
func (c *Client) Revert(ctx context.Context, path string, to Point, options RevertOptions) (RevertResult, error) {
	if to.message == nil {
		return RevertResult{}, newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT, "the point of a revert is zero"))
	}
	var fence Transaction
	if options.FencedBy != nil {
		fence.RequireSequencer(options.FencedBy.Path(), options.FencedBy.Sequencer())
	}
	cellContext := c.pool.CellContext()
	cell := historyclient.Cell{GetCode: getErrorCode, Execute: func(request *wire.Request) (*wire.Response, error) {
		if cause := context.Cause(cellContext); cause != nil {
			return nil, newStopError(cause)
		}
		return c.execute(ctx, request)
	}}
	result, err := cell.Revert(historyclient.RevertOptions{
		Selection: historyclient.Selection{Path: path, IsRecursive: options.Recursive}, To: to.message,
		IfUnchangedAfter: uint64(options.IfUnchangedAfter), Conditions: fence.conditions,
		RequiresAtomicity: options.Atomic, IsDryRun: options.DryRun,
	})
	if err != nil {
		return RevertResult{}, convertHistoryError(err)
	}
	return RevertResult{
		Revision: Revision(result.Revision), ToRevision: Revision(result.ToRevision), IsAtomic: result.IsAtomic,
		Changes: convertSlice(result.Changes, convertFileChange), EphemeralCount: result.EphemeralCount,
	}, nil
}

func getErrorCode(err error) wire.Code {
	if e, isError := errors.AsType[*Error](err); isError {
		return wire.ParseCode(e.Code)
	}
	return wire.Code_CODE_UNSPECIFIED
}

// convertHistoryError converts a *historyclient.Error, and returns any other err unchanged.
func convertHistoryError(err error) error {
	switch failure := historyclient.GetFailure(err); {
	case failure == nil:
		return err
	case failure.GetCode() != wire.Code_OUTCOME_UNKNOWN:
		return newRejection(failure)
	default:
		unknown := &Error{Code: failure.GetCode().Name(), Message: failure.GetMessage(), class: ErrOutcomeUnknown}
		if stop, isError := errors.AsType[*Error](err); isError {
			unknown.cause = stop.cause
		}
		return unknown
	}
}
