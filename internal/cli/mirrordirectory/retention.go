package mirrordirectory

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"
)

type replacedVersion struct {
	name       string
	replacedAt time.Time
}

// loadVersions finds the versions of earlier processes.
func (d *Directory) loadVersions() error {
	entries, err := fs.ReadDir(d.root.FS(), versionsDirectory)
	if err != nil {
		return err
	}
	target, _ := d.root.Readlink(linkName) // Without a link, no version is current.
	now := time.Now()
	for _, entry := range entries {
		name := path.Join(versionsDirectory, entry.Name())
		if name == target {
			d.current = name
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		age := max(now.Sub(info.ModTime()), 0)
		d.replaced = append(d.replaced, replacedVersion{name, now.Add(-age)})
	}
	slices.SortFunc(d.replaced, func(a, b replacedVersion) int { return a.replacedAt.Compare(b.replacedAt) })
	return nil
}

// storeReplacementTime sets the modification time of the current version, from which a later process counts its
// retention. It precedes the replacement of the link, so that a crash cannot shorten the retention.
func (d *Directory) storeReplacementTime() error {
	if d.current == "" {
		return nil
	}
	err := d.root.Chtimes(d.current, time.Time{}, time.Now())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // It was removed, or has another owner.
		return nil
	}
	return err
}

// RemoveExpiredVersions removes the versions that any process replaced at least Options.Retention ago.
// A version whose removal fails is reported once, and left to the next process.
func (d *Directory) RemoveExpiredVersions() (err error) {
	for len(d.replaced) > 0 && time.Since(d.replaced[0].replacedAt) >= d.options.Retention {
		err = cmp.Or(err, d.removeTree(d.replaced[0].name))
		d.replaced = d.replaced[1:]
	}
	return err
}

// removeTree also removes directories whose permissions were changed.
func (d *Directory) removeTree(top string) error {
	if err := d.root.RemoveAll(top); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	_ = fs.WalkDir(d.root.FS(), top, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = d.root.Chmod(name, ownerPermissions) // RemoveAll reports what remains.
		}
		return nil
	})
	return d.root.RemoveAll(top)
}

// maybeRetireDirectory turns a directory at name, over which no link or file can be renamed, into a replaced version.
func (d *Directory) maybeRetireDirectory(name string) error {
	if info, _ := d.root.Lstat(name); info == nil || !info.IsDir() {
		return nil
	}
	// A directory can move to another parent only if it is writable. One of another user keeps its parent.
	_ = d.root.Chmod(name, d.directoryMode)
	hiddenName := fmt.Sprintf(".lockcell-replaced-%.8s", rand.Text())
	destination := path.Join(versionsDirectory, hiddenName)
	if d.root.Rename(name, destination) != nil {
		destination = hiddenName
		if err := d.root.Rename(name, destination); err != nil {
			return err
		}
	}
	d.replaced = append(d.replaced, replacedVersion{destination, time.Now()})
	return nil
}
