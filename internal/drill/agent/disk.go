package agent

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

const corruptedByteCount = 8

func (r *replica) getSavedDirectory() string { return filepath.Join(r.directory, "saved") }

func (r *replica) saveDiskLocked() error {
	// A gateway-only member may not have started yet.
	if err := os.MkdirAll(r.getDataDirectory(), 0o700); err != nil {
		return err
	}
	return replaceDirectory(r.getSavedDirectory(), r.getDataDirectory())
}

func (r *replica) changeDisk(disk script.Disk, seed uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning() {
		return fmt.Errorf("replica %s is running", r.listen.Name)
	}
	switch disk {
	case script.DiskReboot:
		return continuity.RemoveFiles(continuity.DefaultDirectory, r.getDataDirectory())
	case script.DiskEmpty:
		return os.RemoveAll(r.getDataDirectory())
	case script.DiskOld:
		return replaceDirectory(r.getDataDirectory(), r.getSavedDirectory())
	case script.DiskRollback:
		// A reverted machine has rebooted.
		return errors.Join(continuity.RemoveFiles(continuity.DefaultDirectory, r.getDataDirectory()),
			rollBackDirectory(r.getDataDirectory(), r.getSavedDirectory()))
	case script.DiskCorrupt:
		return corruptDirectory(r.getDataDirectory(), rand.New(rand.NewPCG(seed, 0)))
	}
	return fmt.Errorf("%q is not a disk fault", disk)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return copyDirectory(destination, source)
}

// rollBackDirectory makes destination equal to source and keeps the inodes of what is in both.
func rollBackDirectory(destination, source string) error {
	err := fs.WalkDir(os.DirFS(destination), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if _, err := os.Lstat(filepath.Join(source, path)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.RemoveAll(filepath.Join(destination, path)); err != nil || !entry.IsDir() {
			return err
		}
		return fs.SkipDir
	})
	if err != nil {
		return err
	}
	return copyDirectory(destination, source)
}

// copyDirectory, unlike os.CopyFS, overwrites existing files in place and skips files that a running
// replica deletes meanwhile.
func copyDirectory(destination, source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = os.MkdirAll(filepath.Join(destination, path), 0o700)
		} else if err == nil {
			err = copyFile(filepath.Join(destination, path), filepath.Join(source, path))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(destinationPath, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// corruptDirectory inverts a few bytes in one random file, and in each other file with probability 1/2.
func corruptDirectory(directory string, random *rand.Rand) error {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	hasCorrupted := false
	for _, path := range paths {
		if err == nil && (!hasCorrupted || random.IntN(2) == 0) {
			var isCorrupted bool
			isCorrupted, err = corruptFile(path, random)
			hasCorrupted = hasCorrupted || isCorrupted
		}
	}
	return err
}

// corruptFile ignores trailing zeros, which are the unused part of a preallocated file.
func corruptFile(path string, random *rand.Rand) (isCorrupted bool, err error) {
	content, err := os.ReadFile(path)
	usedBytes := len(bytes.TrimRight(content, "\x00"))
	if err != nil || usedBytes == 0 {
		return false, err
	}
	offset := random.IntN(usedBytes)
	for index := offset; index < min(offset+corruptedByteCount, usedBytes); index++ {
		content[index] ^= 0xff
	}
	return true, os.WriteFile(path, content, 0o600)
}
