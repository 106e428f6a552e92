package filetree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const maxConcurrentReads = 32

// Export copies the files below t.Path or, if there are none, the file at t.Path into the local directory,
// which it creates if necessary. It skips ephemeral files, which Import would make permanent. Only
// the owner can read what it creates. os.Root confines every write, so neither a name nor a symbolic
// link leads outside directory. A file that cannot be written, such as /a/b beside a file /a, is
// reported after all others have been copied.
func (t *Tree) Export(ctx context.Context, directory string) error {
	ownFile, err := t.findOwnFile()
	if err != nil {
		return err
	}
	hasFiles, err := t.HasFiles()
	if err != nil {
		return err
	}
	isDirectory := t.Path == "/" || hasFiles
	t.addProgress(Progress{Revision: t.At.GetRevision()})
	if !isDirectory && ownFile == nil {
		return ErrNoFiles
	}
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	if !isDirectory {
		return errors.Join(t.exportFile(root, path.Dir(t.Path), ownFile), t.getFailures())
	}
	if ownFile != nil {
		t.skipOwnFile(ownFile.GetInfo(), errors.New("the directory is also a file; 'lockcell get' reads it"))
	}
	err = t.processFiles(ctx, 1, maxConcurrentReads, func(entries []*wire.DirectoryEntry) error {
		return t.exportFile(root, t.Path, entries[0])
	})
	return errors.Join(err, t.getFailures())
}

// skipOwnFile records failure for the file at the path of the directory, unless that is ephemeral.
func (t *Tree) skipOwnFile(info *wire.FileInfo, failure error) {
	if info.GetEphemeralSessionId() != 0 {
		t.addProgress(Progress{EphemeralFiles: 1})
	} else {
		t.recordFailure(t.Path, failure)
	}
}

func isSymbolicLink(root *os.Root, name string) bool {
	_, err := root.Readlink(name)
	return err == nil
}

func createRoot(directory string) (*os.Root, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return os.OpenRoot(directory)
}

// maybeSkipFile counts a file that is ephemeral, already has a local copy or is below a symbolic link, and reports whether
// it did. Through a link, two files could get one name.
func (t *Tree) maybeSkipFile(root *os.Root, name string, info *wire.FileInfo) bool {
	if info.GetEphemeralSessionId() != 0 {
		t.addProgress(Progress{EphemeralFiles: 1})
		return true
	}
	for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
		if isSymbolicLink(root, parent) {
			t.recordFailure(name, fmt.Errorf("%q is a symbolic link, which is not followed", parent))
			return true
		}
	}
	if content, err := readLocalFile(root, name); err == nil && xxhash.Sum64(content) == info.GetChecksum() && !isSymbolicLink(root, name) {
		t.addProgress(Progress{UnchangedFiles: 1})
		return true
	}
	return false
}

func (t *Tree) exportFile(root *os.Root, parentPath string, entry *wire.DirectoryEntry) error {
	name := entry.GetName()
	if t.maybeSkipFile(root, name, entry.GetInfo()) {
		return nil
	}
	read := &wire.GetFile{Path: path.Join(parentPath, name), At: t.At}
	response, err := t.Execute(&wire.Request{Operation: &wire.Request_GetFile{GetFile: read}})
	if errors.Is(err, client.ErrNotFound) {
		t.addProgress(Progress{FoundFiles: -1}) // It was deleted after the listing.
		return nil
	}
	if err != nil {
		return err
	}
	if response.GetFile().GetInfo().GetEphemeralSessionId() != 0 { // It was replaced after the listing.
		t.addProgress(Progress{EphemeralFiles: 1})
		return nil
	}
	t.saveFile(root, name, response.GetFile().GetContent())
	return nil
}

func (t *Tree) saveFile(root *os.Root, name string, content []byte) {
	if err := replaceLocalFile(root, name, content); err != nil {
		t.recordFailure(name, err)
		return
	}
	t.addProgress(Progress{ChangedFiles: 1, ChangedBytes: uint64(len(content))})
}

// replaceLocalFile renames a complete file into place, so readers never see a part of content and a
// hard link is not written through. The temporary name depends only on name, so a second run removes
// what a killed one left.
func replaceLocalFile(root *os.Root, name string, content []byte) error {
	parent, err := root.OpenRoot(path.Dir(name))
	if errors.Is(err, fs.ErrNotExist) {
		if err = root.MkdirAll(path.Dir(name), 0o700); err == nil {
			parent, err = root.OpenRoot(path.Dir(name))
		}
	}
	if err != nil {
		return err
	}
	defer parent.Close()
	temporaryName := fmt.Sprintf(".lockcell-export-%016x", xxhash.Sum64String(name))
	if err = createPrivateFile(parent, temporaryName, content); err == nil {
		err = parent.Rename(temporaryName, path.Base(name))
	}
	if err != nil {
		_ = parent.Remove(temporaryName) // It may not exist.
	}
	return err
}

// createPrivateFile never reuses an existing file, which could be a link or readable by other users.
func createPrivateFile(directory *os.Root, name string, content []byte) error {
	_ = directory.Remove(name) // If the file remains, the exclusive creation fails.
	file, err := directory.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
