package mirrordirectory

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/client"
)

// Verify returns an error that describes a difference, unless all links point to the current version and that has
// exactly the files of snapshot. It reads every file, because an edit can preserve the size and the modification time.
func (d *Directory) Verify(snapshot *client.Snapshot) error {
	if err := d.verifyLink(linkName, d.current); err != nil {
		return err
	}
	if err := checkNames(snapshot, d.options.Path); err != nil {
		return err
	}
	directories := d.groupFiles(snapshot)
	for name, expected := range directories {
		if err := d.verifyDirectory(path.Join(d.current, name), expected); err != nil {
			return err
		}
	}
	return d.verifyConfigMap(directories["."])
}

func (d *Directory) verifyLink(name, expectedTarget string) error {
	target, err := d.root.Readlink(name)
	if err != nil || target != expectedTarget {
		return fmt.Errorf("%q is not a symbolic link to %q", name, expectedTarget)
	}
	return nil
}

func (d *Directory) verifyDirectory(name string, expected *localDirectory) error {
	directory, err := d.openVerifiedDirectory(name, len(expected.files)+len(expected.subdirectoryNames))
	if err != nil {
		return err
	}
	defer directory.Close()
	for _, file := range expected.files {
		if !d.hasFile(directory, file) {
			return fmt.Errorf("%q was changed or removed", path.Join(name, file.name))
		}
	}
	return nil
}

// openVerifiedDirectory fails unless name is a directory with d.directoryMode and expectedEntryCount entries.
func (d *Directory) openVerifiedDirectory(name string, expectedEntryCount int) (*os.File, error) {
	info, err := d.root.Lstat(name)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() || info.Mode().Perm() != d.directoryMode.Perm() {
		return nil, fmt.Errorf("%q has mode %v, expected %v", name, info.Mode(), d.directoryMode)
	}
	directory, err := d.root.Open(name)
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(0)
	if err == nil && len(names) != expectedEntryCount {
		err = fmt.Errorf("%q has %d entries, expected %d", name, len(names), expectedEntryCount)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// hasFile reports whether directory, which may be nil, has a regular file with d.fileMode that equals expected.
func (d *Directory) hasFile(directory *os.File, expected localFile) bool {
	// Without O_NONBLOCK, opening a FIFO would wait for a writer.
	const flags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	descriptor, err := unix.Openat(int(directory.Fd()), expected.name, flags, 0)
	if err != nil {
		return false
	}
	file := os.NewFile(uintptr(descriptor), expected.name)
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Mode() != d.fileMode || info.Size() != int64(len(expected.content)) {
		return false
	}
	content := make([]byte, len(expected.content))
	_, err = io.ReadFull(file, content)
	return err == nil && bytes.Equal(content, expected.content)
}
