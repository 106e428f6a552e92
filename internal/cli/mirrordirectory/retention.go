package mirrordirectory

import (
	"errors"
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
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// RemoveExpiredVersions removes the versions that any process replaced at least Options.Retention ago.
func (d *Directory) RemoveExpiredVersions() error {
	for len(d.replaced) > 0 && time.Since(d.replaced[0].replacedAt) >= d.options.Retention {
		if err := d.root.RemoveAll(d.replaced[0].name); err != nil {
			return err
		}
		d.replaced = d.replaced[1:]
	}
	return nil
}
