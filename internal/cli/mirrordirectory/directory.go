// Package mirrordirectory publishes the snapshots of a mirror in a local directory.
//
// Each snapshot becomes a version: a directory that is synced before the link "current" is renamed to point to it, and
// that never changes afterwards. Unchanged files are hard links to those of the previous version.
package mirrordirectory

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/apijson"
)

const (
	linkName          = "current"
	statusName        = "status.json"
	versionsDirectory = ".lockcell-versions"
	temporaryName     = versionsDirectory + "/temporary"
)

// Options configures a Directory.
type Options struct {
	// Path is the mirrored path in the cell.
	Path string
	// Retention is how long a replaced version stays readable.
	Retention       time.Duration
	IsWorldReadable bool
}

// Status is the content of status.json.
type Status struct {
	Path        string         `json:"path"`
	Revision    apijson.Uint64 `json:"revision"`
	ConfirmedAt time.Time      `json:"confirmed_at"`
	FileCount   int            `json:"file_count"`
	// Directory is the version that the other fields describe, relative to status.json.
	Directory string `json:"directory"`
}

// Directory is the output of one mirror. It is not safe for concurrent use.
type Directory struct {
	options Options
	root    *os.Root
	// locked is the directory itself, with an exclusive flock.
	locked *os.File
	// permissions masks the mode of everything that is created.
	permissions fs.FileMode

	// current has no snapshot if an earlier process wrote it.
	current version
	// replaced is ordered by time.
	replaced []replacedVersion
}

type version struct {
	name     string
	snapshot *client.Snapshot
}

type replacedVersion struct {
	name       string
	replacedAt time.Time
}

// Open creates the directory if necessary and locks it. An existing link stays until the first Publish.
func Open(name string, options Options) (_ *Directory, err error) {
	d := &Directory{options: options, permissions: 0o700}
	if options.IsWorldReadable {
		d.permissions = 0o755
	}
	if err := os.MkdirAll(name, d.permissions); err != nil {
		return nil, err
	}
	if d.root, err = os.OpenRoot(name); err != nil {
		return nil, err
	}
	if err := d.loadVersions(); err != nil {
		d.Close()
		return nil, fmt.Errorf("directory %q: %w", name, err)
	}
	return d, nil
}

// loadVersions takes the lock, and then the versions of an earlier process.
func (d *Directory) loadVersions() (err error) {
	if d.locked, err = d.root.Open("."); err != nil {
		return err
	}
	if err := unix.Flock(int(d.locked.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("another mirror is using it")
	} else if err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	entries, err := fs.ReadDir(d.root.FS(), versionsDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		for _, name := range []string{linkName, statusName} {
			if _, err := d.root.Lstat(name); err == nil {
				return fmt.Errorf("it contains %q, which no mirror created", name)
			}
		}
		return d.root.Mkdir(versionsDirectory, d.permissions)
	} else if err != nil {
		return err
	}
	target, _ := d.root.Readlink(linkName) // Without a link, no version is current.
	for _, entry := range entries {
		if name := path.Join(versionsDirectory, entry.Name()); name == target {
			d.current.name = name
		} else {
			d.replaced = append(d.replaced, replacedVersion{name, time.Now()})
		}
	}
	return d.root.Chmod(versionsDirectory, d.permissions)
}

// Close releases the lock and leaves the files.
func (d *Directory) Close() {
	_ = unix.Flock(int(d.locked.Fd()), unix.LOCK_UN) // A child process shares the lock between its fork and its exec.
	_, _ = d.locked.Close(), d.root.Close()          // Neither was written to.
}

// Publish makes snapshot the current version. If it fails before it replaces the link, it changes nothing.
func (d *Directory) Publish(ctx context.Context, snapshot *client.Snapshot) (Status, error) {
	if err := checkNames(snapshot, d.options.Path); err != nil {
		return Status{}, err
	}
	// The suffix distinguishes the versions that two processes wrote at one revision.
	next := version{fmt.Sprintf("%s/%d-%.8s", versionsDirectory, snapshot.Revision(), rand.Text()), snapshot}
	err := d.writeVersion(ctx, next)
	if err == nil {
		err = d.replaceEntry(linkName, func() error { return d.root.Symlink(next.name, temporaryName) })
	}
	if err != nil {
		return Status{}, errors.Join(err, d.root.RemoveAll(next.name))
	}
	if d.current.name != "" {
		d.replaced = append(d.replaced, replacedVersion{d.current.name, time.Now()})
	}
	d.current = next
	if err := d.locked.Sync(); err != nil {
		return Status{}, err
	}
	return d.Confirm(snapshot)
}

// Confirm writes status.json for snapshot, which has the files of the current version.
func (d *Directory) Confirm(snapshot *client.Snapshot) (Status, error) {
	status := Status{d.options.Path, apijson.Uint64(snapshot.Revision()), snapshot.ConfirmedAt().UTC().Truncate(time.Second), snapshot.Len(), d.current.name}
	encoded, err := json.Marshal(status)
	if err != nil {
		return Status{}, err
	}
	return status, d.replaceEntry(statusName, func() error {
		return errors.Join(d.createFile(d.root, temporaryName, append(encoded, '\n')), d.syncEntries([]string{temporaryName}))
	})
}

// replaceEntry renames temporaryName, which create creates, to name.
func (d *Directory) replaceEntry(name string, create func() error) error {
	_ = d.root.Remove(temporaryName) // If it remains, create fails.
	if err := create(); err != nil {
		return err
	}
	return d.root.Rename(temporaryName, name)
}

// RemoveExpiredVersions removes the versions that were replaced at least Options.Retention ago.
func (d *Directory) RemoveExpiredVersions() error {
	for len(d.replaced) > 0 && time.Since(d.replaced[0].replacedAt) >= d.options.Retention {
		if err := d.root.RemoveAll(d.replaced[0].name); err != nil {
			return err
		}
		d.replaced = d.replaced[1:]
	}
	return nil
}
