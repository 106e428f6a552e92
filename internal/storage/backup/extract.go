package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Extract writes a backup from the data directory of a stopped replica.
//
// It applies the whole log, because a replica learns of a commit only after the acknowledgement. It
// does so on a copy of the data under temporaryDirectory: if the other replicas return after all,
// their primary may overwrite the uncommitted entries.
//
// A state that another replica has disputed yields ErrDisputed, unless acceptsDispute is set. warn reports entries
// that cannot be applied.
func Extract(ctx context.Context, w io.Writer, dataDirectory, temporaryDirectory string, acceptsDispute bool, warn func(format string, arguments ...any)) error {
	copyPath, err := os.MkdirTemp(temporaryDirectory, "lockcell-extract-*")
	if err != nil {
		return err
	}
	return errors.Join(extractThroughCopy(ctx, w, dataDirectory, copyPath, acceptsDispute, warn), os.RemoveAll(copyPath))
}

func extractThroughCopy(ctx context.Context, w io.Writer, dataDirectory, copyPath string, acceptsDispute bool, warn func(format string, arguments ...any)) error {
	destination, err := datadir.OpenCopy(ctx, dataDirectory, copyPath, datadir.Options{})
	if err != nil {
		return err
	}
	defer destination.Close()
	var identity peerwire.Identity
	if err := identity.UnmarshalVT(destination.Identity()); err != nil {
		return fmt.Errorf("decode the identity: %w", err)
	}
	if len(identity.Disputes) > 0 && !acceptsDispute {
		return fmt.Errorf("%w: %s reported another checksum at log index %d; extract from a replica without a dispute, "+
			"or decide which one is correct and pass --confirm-disputed-state for that one only", ErrDisputed, identity.Disputes[0].Peer, identity.Disputes[0].LastIndex)
	}
	if err = destination.VerifyState(ctx); errors.Is(err, kv.ErrInconsistent) {
		err = destination.RebuildIndexes() // Write verifies the records.
	}
	if err != nil {
		return fmt.Errorf("verify the copy of %s: %w", dataDirectory, err)
	}
	if err := replica.ReplayLog(destination.Store(), destination, destination.Log().LastIndex()); err != nil {
		return err
	}
	position, err := state.ReadPosition(destination.Store())
	if err != nil || position.Index == 0 {
		return cmp.Or(err, errors.New("the data directory has no state of a cell"))
	}
	if log := destination.Log(); log.FirstIndex() > position.Index+1 {
		warn("the backup file lacks the writes of log indexes %d to %d, because the log starts only at %d; prefer another replica or a saved backup file",
			position.Index+1, log.LastIndex(), log.FirstIndex())
	}
	view := destination.Store().NewView()
	return errors.Join(Write(ctx, w, view, identity.Genesis), view.Close())
}
