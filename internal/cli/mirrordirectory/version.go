package mirrordirectory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxNameBytes             = 255
	maxConcurrentDirectories = 4
	// Beyond maxSyncedEntryCount files and directories, one sync of the file system replaces theirs.
	maxSyncedEntryCount = 256
)

// ErrUnrepresentable reports a snapshot that no file system can hold.
var ErrUnrepresentable = errors.New("a file system cannot hold the files")

func checkNames(snapshot *client.Snapshot, mirroredPath string) error {
	for filePath := range snapshot.All() {
		for name := range strings.SplitSeq(getLocalName(mirroredPath, filePath), "/") {
			if len(name) > maxNameBytes {
				return fmt.Errorf("%w: %q has a name of over %d bytes", ErrUnrepresentable, filePath, maxNameBytes)
			}
		}
		for end := strings.LastIndexByte(filePath, '/'); end >= len(mirroredPath); end = strings.LastIndexByte(filePath[:end], '/') {
			if _, exists := snapshot.Get(filePath[:end]); exists {
				return fmt.Errorf("%w: %q is below the file %q", ErrUnrepresentable, filePath, filePath[:end])
			}
		}
	}
	return nil
}

// getLocalName returns the name of filePath in a version.
func getLocalName(mirroredPath, filePath string) string {
	if filePath == mirroredPath {
		return path.Base(filePath)
	}
	return strings.TrimPrefix(filePath, wire.GetChildPrefix(mirroredPath))
}

type localFile struct {
	name    string
	content []byte
	// isLinked says that the file is a hard link to that of the current version.
	isLinked bool
}

// localDirectory lists the entries of one directory of a version.
type localDirectory struct {
	files             []localFile
	subdirectoryNames []string
}

// localDirectories has every directory of a version by its relative path, which is "." for the top one.
type localDirectories map[string]*localDirectory

// addDirectory returns the directory name, after adding it and its ancestors if necessary.
func (l localDirectories) addDirectory(name string) *localDirectory {
	if l[name] == nil {
		parent := l.addDirectory(path.Dir(name))
		parent.subdirectoryNames = append(parent.subdirectoryNames, path.Base(name))
		l[name] = new(localDirectory)
	}
	return l[name]
}

// writeVersion creates and syncs the version next.
func (d *Directory) writeVersion(ctx context.Context, next string, directories localDirectories) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDirectories)
	for name, directory := range directories {
		group.Go(func() error { return d.writeDirectory(ctx, next, name, directory.files) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	createdNames := []string{versionsDirectory}
	for name, directory := range directories {
		createdNames = append(createdNames, path.Join(next, name))
		for _, file := range directory.files {
			if !file.isLinked {
				createdNames = append(createdNames, path.Join(next, name, file.name))
			}
		}
		if len(createdNames) > maxSyncedEntryCount {
			return syncFileSystem(d.locked)
		}
	}
	return d.syncEntries(createdNames)
}

func (d *Directory) groupFiles(snapshot *client.Snapshot) localDirectories {
	directories := localDirectories{".": {}}
	for filePath, file := range snapshot.All() {
		name := getLocalName(d.options.Path, filePath)
		directory := directories.addDirectory(path.Dir(name))
		directory.files = append(directory.files, localFile{name: path.Base(name), content: file.Content})
	}
	return directories
}

// writeDirectory links the files that the current version has, sets their isLinked, and writes the others.
func (d *Directory) writeDirectory(ctx context.Context, next, directory string, files []localFile) error {
	if err := d.root.MkdirAll(path.Join(next, directory), d.permissions); err != nil {
		return err
	}
	parent, err := d.root.OpenRoot(path.Join(next, directory))
	if err != nil {
		return err
	}
	defer parent.Close()
	// Root.Link would open every ancestor for each file. Without these descriptors, Linkat fails.
	var source *os.File
	if d.current != "" {
		source, _ = d.root.OpenFile(path.Join(d.current, directory), os.O_RDONLY|unix.O_DIRECTORY, 0)
	}
	defer source.Close()
	target, _ := parent.Open(".")
	defer target.Close()
	for index := range files {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		file := &files[index]
		if d.hasFile(source, *file) {
			err := unix.Linkat(int(source.Fd()), file.name, int(target.Fd()), file.name, 0)
			file.isLinked = err == nil
		}
		if file.isLinked {
			continue
		}
		if err := d.createFile(parent, file.name, file.content); err != nil {
			return err
		}
	}
	return nil
}

// createFile makes the file read-only, because versions share it.
func (d *Directory) createFile(parent *os.Root, name string, content []byte) error {
	file, err := parent.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, d.permissions&0o444)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

func (d *Directory) syncEntries(names []string) error {
	for _, name := range names {
		file, err := d.root.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
