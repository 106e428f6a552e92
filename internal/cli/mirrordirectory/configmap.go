package mirrordirectory

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"path"
	"slices"
)

// A watch of the link "current" follows it to one version, and so misses its replacement. configMapDirectory is never
// replaced, and has the layout of a Kubernetes ConfigMap volume:
//
//	..data -> ../.lockcell-versions/VERSION
//	NAME   -> ..data/NAME                     for each top-level file and directory
const (
	configMapDirectory = "configmap"
	dataLinkName       = "..data"
	dataLinkPath       = configMapDirectory + "/" + dataLinkName
)

// getConfigMapLinks returns the target of each link in configMapDirectory, by name. top is the current version's top directory.
func (d *Directory) getConfigMapLinks(top *localDirectory) map[string]string {
	targets := map[string]string{}
	for _, file := range top.files {
		targets[file.name] = path.Join(dataLinkName, file.name)
	}
	for _, name := range top.subdirectoryNames {
		targets[name] = path.Join(dataLinkName, name)
	}
	targets[dataLinkName] = path.Join("..", d.current)
	return targets
}

// updateConfigMap points configMapDirectory to the current version. Like the kubelet it replaces dataLinkName first, so
// that a watcher of a new link can read its file.
func (d *Directory) updateConfigMap(top *localDirectory) error {
	if err := d.createConfigMapDirectory(); err != nil {
		return err
	}
	targets := d.getConfigMapLinks(top)
	if err := d.replaceVersionLink(dataLinkPath, targets[dataLinkName]); err != nil {
		return err
	}
	for name, target := range targets {
		linkPath := path.Join(configMapDirectory, name)
		if d.verifyLink(linkPath, target) == nil {
			continue
		}
		if err := d.replaceLink(linkPath, target); err != nil {
			return err
		}
	}
	entries, err := fs.ReadDir(d.root.FS(), configMapDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if _, isExpected := targets[entry.Name()]; isExpected {
			continue
		}
		if err := d.removeTree(path.Join(configMapDirectory, entry.Name())); err != nil {
			return err
		}
	}
	return d.syncEntries([]string{configMapDirectory})
}

func (d *Directory) isRegularFile(name string) bool {
	info, err := d.root.Lstat(name)
	return err == nil && info.Mode().IsRegular()
}

// createConfigMapDirectory renames a regular file with its name, which may be the user's. It fails for any other type of
// entry: a symbolic link could lead to files of the user.
func (d *Directory) createConfigMapDirectory() error {
	if d.isRegularFile(configMapDirectory) {
		if err := d.renameConfigMap(); err != nil {
			return err
		}
	}
	info, err := d.root.Lstat(configMapDirectory)
	if err != nil || !info.IsDir() {
		if err := d.root.Mkdir(configMapDirectory, d.permissions); err != nil {
			return err
		}
	}
	return d.root.Chmod(configMapDirectory, d.directoryMode)
}

func (d *Directory) verifyConfigMap(top *localDirectory) error {
	targets := d.getConfigMapLinks(top)
	for name, target := range targets {
		if err := d.verifyLink(path.Join(configMapDirectory, name), target); err != nil {
			return err
		}
	}
	directory, err := d.openVerifiedDirectory(configMapDirectory, len(targets))
	if err != nil {
		return err
	}
	return directory.Close()
}

// hasForeignConfigMap reports whether configMapDirectory has entries, but no link to a version.
func (d *Directory) hasForeignConfigMap() bool {
	entries, _ := fs.ReadDir(d.root.FS(), configMapDirectory) // The directory need not exist.
	target, _ := d.root.Readlink(dataLinkPath)
	return len(entries) > 0 && path.Dir(target) != path.Join("..", versionsDirectory)
}

// hasConfigMapLayout reports whether configMapDirectory has only an entry named dataLinkName, and links into that.
// A link of that name with another target is a user's.
func (d *Directory) hasConfigMapLayout() bool {
	if _, err := d.root.Readlink(dataLinkPath); err == nil {
		return false
	}
	entries, _ := fs.ReadDir(d.root.FS(), configMapDirectory) // The directory need not exist.
	return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		name := entry.Name()
		return name != dataLinkName && d.verifyLink(path.Join(configMapDirectory, name), path.Join(dataLinkName, name)) != nil
	})
}

// isCopyWithoutLinks reports whether the top directory is a copy of a mirror's that has followed the links.
func (d *Directory) isCopyWithoutLinks() bool {
	return !slices.ContainsFunc([]string{versionsDirectory, linkName, dataLinkPath}, func(name string) bool {
		info, err := d.root.Lstat(name)
		return err != nil || !info.IsDir()
	})
}

// renameConfigMap keeps an entry named configMapDirectory, which may have data of the user, under another name.
func (d *Directory) renameConfigMap() error {
	return d.root.Rename(configMapDirectory, fmt.Sprintf("%s.replaced-%.8s", configMapDirectory, rand.Text()))
}
