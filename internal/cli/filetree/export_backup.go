package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/backup"
)

const maxConcurrentLocalWrites = 8

// ExportBackup is Export for the files in a backup, and does not use t.Execute. It reads source twice,
// so that it writes nothing unless the whole backup is intact.
func (t *Tree) ExportBackup(ctx context.Context, source io.ReadSeeker, directory string) error {
	var ownFile *wire.File
	isDirectory := t.Path == "/"
	err := t.scanBackup(ctx, source, func(filePath string, file *wire.File) {
		t.addProgress(Progress{FoundFiles: 1})
		if filePath == t.Path {
			ownFile = file
		} else {
			isDirectory = true
		}
	})
	if err != nil {
		return err
	}
	if !isDirectory && ownFile == nil {
		return ErrNoFiles
	}
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	if !isDirectory {
		t.exportBackupFile(root, path.Base(t.Path), ownFile)
		return t.getFailures()
	}
	if ownFile != nil {
		t.skipOwnFile(ownFile.GetInfo(), errors.New("the directory is also a file, which was not exported"))
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentLocalWrites)
	err = t.scanBackup(ctx, source, func(filePath string, file *wire.File) {
		if filePath != t.Path {
			group.Go(func() error {
				t.exportBackupFile(root, t.getRelativePath(filePath), file)
				return nil
			})
		}
	})
	return errors.Join(cmp.Or(group.Wait(), err), t.getFailures())
}

func (t *Tree) scanBackup(ctx context.Context, source io.ReadSeeker, visit func(filePath string, file *wire.File)) error {
	if _, err := source.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("the backup is read twice, so it must be a regular file: %w", err)
	}
	summary, err := backup.ScanFiles(ctx, source, t.Path, visit)
	t.addProgress(Progress{Revision: summary.Revision})
	return err
}

func (t *Tree) exportBackupFile(root *os.Root, name string, file *wire.File) {
	if !t.maybeSkipFile(root, name, file.GetInfo()) {
		t.saveFile(root, name, file.GetContent())
	}
}
