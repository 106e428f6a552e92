package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// Extract writes a backup from the data directory of a stopped replica.
//
// It applies the whole log, because a replica learns of a commit only after the acknowledgement. It
// does so on a copy of the state under temporaryDirectory: if the other replicas return after all,
// their primary may overwrite the uncommitted entries.
func Extract(ctx context.Context, w io.Writer, dataDirectory, temporaryDirectory string) error {
	source, err := datadir.OpenExisting(dataDirectory, datadir.Options{})
	if err != nil {
		return err
	}
	defer source.Close()
	copyPath, err := os.MkdirTemp(temporaryDirectory, "lockcell-extract-*")
	if err != nil {
		return err
	}
	return errors.Join(extractThroughCopy(ctx, w, source, copyPath), os.RemoveAll(copyPath))
}

func extractThroughCopy(ctx context.Context, w io.Writer, source *datadir.Directory, copyPath string) error {
	destination, err := datadir.Open(copyPath, datadir.Options{})
	if err != nil {
		return err
	}
	defer destination.Close()
	if err := copyState(ctx, source, destination); err != nil {
		return fmt.Errorf("copy the state to %s: %w", copyPath, err)
	}
	if err := replica.ReplayLog(destination.Store(), source, source.Log().LastIndex()); err != nil {
		return err
	}
	if position, err := state.ReadPosition(destination.Store()); err != nil || position.Index == 0 {
		return cmp.Or(err, errors.New("the data directory has no state of a cell"))
	}
	var identity wire.Identity
	if err := identity.UnmarshalVT(source.Identity()); err != nil {
		return fmt.Errorf("decode the identity: %w", err)
	}
	view := destination.Store().NewView()
	return errors.Join(Write(ctx, w, view, identity.Genesis), view.Close())
}

func copyState(ctx context.Context, source, destination *datadir.Directory) error {
	reader, writer := io.Pipe()
	var sender errgroup.Group
	sender.Go(func() error { return writer.CloseWithError(source.WriteSnapshot(ctx, writer)) })
	snapshot, err := destination.ReceiveSnapshot(ctx, reader)
	if err = errors.Join(err, reader.Close(), sender.Wait()); err != nil {
		return err
	}
	return snapshot.Install()
}
