// Package mirrordirectory publishes the snapshots of a mirror in a local directory.
//
// Each snapshot becomes a version: a directory that is synced before the link "current" is renamed to point to it, and
// that never changes afterwards. Unchanged files are hard links to those of the previous version. Nothing on the
// disk is trusted: a file is compared with the snapshot before it is linked, and again by each Verify.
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

	// openPermissions lets the owner open and lock a directory.
	openPermissions fs.FileMode = 0o500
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
	// fileMode and directoryMode are the modes that result.
	fileMode, directoryMode fs.FileMode

	// current is the name of the current version, or empty if there is none.
	current string
	// replaced is ordered by time.
	replaced []replacedVersion
}

// Open creates the directory if necessary, locks it and removes its expired versions.
// An existing link stays until the first Publish.
func Open(name string, options Options) (_ *Directory, err error) {
	d := &Directory{options: options, permissions: ownerPermissions}
	if options.IsWorldReadable {
		d.permissions = worldReadablePermissions
	}
	if err := os.MkdirAll(name, d.permissions); err != nil {
		return nil, err
	}
	// restoreTopPermissions needs the open directory. If Chmod fails, opening it reports the cause.
	if top, err := os.Stat(name); err == nil && top.Mode()&openPermissions != openPermissions {
		_ = os.Chmod(name, top.Mode()|openPermissions)
	}
	if d.root, err = os.OpenRoot(name); err != nil {
		return nil, err
	}
	if err := d.initialize(); err != nil {
		d.Close()
		return nil, fmt.Errorf("directory %q: %w", name, err)
	}
	return d, nil
}

func (d *Directory) initialize() error {
	if err := d.lock(); err != nil {
		return err
	}
	if d.isCopyWithoutLinks() {
		if err := d.renameConfigMap(); err != nil {
			return err
		}
	}
	if name := d.findForeignEntry(); name != "" {
		return fmt.Errorf("it contains %q, which no mirror created", name)
	}
	if err := d.createVersionsDirectory(); err != nil {
		return err
	}
	if err := d.loadVersions(); err != nil {
		return err
	}
	// The expired versions may have filled the disk, so their removal precedes the creation of any file.
	replaced := d.replaced
	if d.RemoveExpiredVersions() != nil {
		d.replaced = replaced // The caller's next removal reports the error.
	}
	return d.applyPermissions()
}

// createVersionsDirectory also restores the owner's permissions on an existing one, and replaces a regular file.
func (d *Directory) createVersionsDirectory() error {
	d.restoreTopPermissions()
	info, err := d.root.Lstat(versionsDirectory)
	if err == nil && info.Mode().IsRegular() {
		_ = d.root.Remove(versionsDirectory) // If it remains, MkdirAll fails.
	}
	if err == nil && info.IsDir() && info.Mode()&ownerPermissions != ownerPermissions {
		return d.root.Chmod(versionsDirectory, info.Mode()|ownerPermissions)
	}
	return d.root.MkdirAll(versionsDirectory, d.permissions)
}

func (d *Directory) lock() (err error) {
	if d.locked, err = d.root.Open("."); err != nil {
		return err
	}
	if err := unix.Flock(int(d.locked.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("another mirror is using it")
	} else if err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	return nil
}

// findForeignEntry returns the name of an entry of the user that a mirror would replace, or "" if there is none.
func (d *Directory) findForeignEntry() string {
	target, _ := d.root.Readlink(linkName) // The link need not exist.
	_, err := d.root.Lstat(versionsDirectory)
	isMirror := err == nil || path.Dir(target) == versionsDirectory
	// An earlier release had no configMapDirectory, so the user may have created one in its directory.
	if d.hasForeignConfigMap() && (!isMirror || !d.hasConfigMapLayout()) {
		return configMapDirectory
	}
	if isMirror {
		return ""
	}
	for _, name := range []string{linkName, statusName, configMapDirectory} {
		if info, err := d.root.Lstat(name); err == nil && (name != configMapDirectory || info.Mode().IsRegular()) {
			return name
		}
	}
	return ""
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
	if err := d.createVersionsDirectory(); err != nil {
		return Status{}, err
	}
	// The suffix distinguishes the versions that two processes wrote at one revision.
	next := fmt.Sprintf("%s/%d-%.8s", versionsDirectory, snapshot.Revision(), rand.Text())
	directories := d.groupFiles(snapshot)
	if err := d.writeVersion(ctx, next, directories); err != nil {
		return Status{}, errors.Join(err, d.root.RemoveAll(next))
	}
	if err := d.replaceCurrentVersion(next); err != nil {
		return Status{}, errors.Join(err, d.root.RemoveAll(next))
	}
	if err := d.updateConfigMap(directories["."]); err != nil {
		return Status{}, err
	}
	if err := d.locked.Sync(); err != nil {
		return Status{}, err
	}
	status, err := d.Confirm(snapshot)
	return status, errors.Join(err, d.locked.Sync())
}

func (d *Directory) replaceCurrentVersion(next string) error {
	if err := d.storeReplacementTime(); err != nil {
		return err
	}
	if err := d.replaceVersionLink(linkName, next); err != nil {
		return err
	}
	if d.current != "" {
		d.replaced = append(d.replaced, replacedVersion{d.current, time.Now()})
	}
	d.current = next
	return nil
}

// Confirm writes status.json for snapshot, for which Verify has just succeeded.
func (d *Directory) Confirm(snapshot *client.Snapshot) (Status, error) {
	status := Status{
		Path: d.options.Path, Revision: apijson.Uint64(snapshot.Revision()), FileCount: snapshot.Len(),
		ConfirmedAt: snapshot.ConfirmedAt().UTC().Truncate(time.Second), Directory: d.current,
	}
	encoded, err := json.Marshal(status)
	if err != nil {
		return Status{}, err
	}
	return status, d.replaceEntry(statusName, func() error {
		return errors.Join(d.createFile(d.root, temporaryName, append(encoded, '\n')), d.syncEntries([]string{temporaryName}))
	})
}

func (d *Directory) replaceLink(name, target string) error {
	return d.replaceEntry(name, func() error { return d.root.Symlink(target, temporaryName) })
}

// replaceVersionLink is replaceLink for a link that must survive a power loss. No system call syncs a link alone.
func (d *Directory) replaceVersionLink(name, target string) error {
	return d.replaceEntry(name, func() error {
		if err := d.root.Symlink(target, temporaryName); err != nil || !mayReorderMetadata(d.locked) {
			return err
		}
		return syncFileSystem(d.locked)
	})
}

// replaceEntry renames temporaryName, which create creates, to name.
func (d *Directory) replaceEntry(name string, create func() error) error {
	d.restoreTopPermissions()
	if err := d.createTemporaryEntry(create); err != nil {
		return err
	}
	if err := d.maybeRetireDirectory(name); err != nil {
		return err
	}
	return d.root.Rename(temporaryName, name)
}

func (d *Directory) createTemporaryEntry(create func() error) error {
	_ = d.root.Remove(temporaryName) // If it remains, create fails.
	return create()
}
