package mirrordirectory

import (
	"errors"
	"io/fs"
)

const (
	ownerPermissions         fs.FileMode = 0o700
	worldReadablePermissions fs.FileMode = 0o755
)

// applyPermissions finds the modes that new entries get, and gives them to the directories that outlive a version.
// It changes the top directory only if that has ownerPermissions: any other mode can be a choice of the user.
func (d *Directory) applyPermissions() (err error) {
	d.fileMode, err = d.probeMode(func() error { return d.createFile(d.root, temporaryName, nil) })
	if err != nil {
		return err
	}
	d.directoryMode, err = d.probeMode(func() error { return d.root.Mkdir(temporaryName, d.permissions) })
	if err != nil {
		return err
	}
	for _, name := range []string{versionsDirectory, configMapDirectory} {
		if d.isRegularFile(name) {
			continue
		}
		if err := d.root.Chmod(name, d.directoryMode); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	top, err := d.locked.Stat()
	if err != nil {
		return err
	}
	if top.Mode().Perm() == ownerPermissions && d.options.IsWorldReadable {
		return d.locked.Chmod(top.Mode() | d.directoryMode.Perm())
	}
	return nil
}

// restoreTopPermissions adds ownerPermissions to the top directory. If that fails, the next write reports the cause.
func (d *Directory) restoreTopPermissions() {
	if top, err := d.locked.Stat(); err == nil && top.Mode()&ownerPermissions != ownerPermissions {
		_ = d.locked.Chmod(top.Mode() | ownerPermissions)
	}
}

// probeMode returns the mode of temporaryName, which create creates. The umask, a default ACL and the type of the file
// system all affect it.
func (d *Directory) probeMode(create func() error) (fs.FileMode, error) {
	if err := d.createTemporaryEntry(create); err != nil {
		return 0, err
	}
	info, err := d.root.Lstat(temporaryName)
	if err != nil {
		return 0, err
	}
	return info.Mode(), d.root.Remove(temporaryName)
}
