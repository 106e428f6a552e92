package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/cli/mirrordirectory"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func (r commandRunner) mirrorOnce(path, directory string, flags ...string) mirrordirectory.Status {
	r.t.Helper()
	arguments := append([]string{"mirror", path, directory, "--once", "--json"}, flags...)
	return parseOutput[mirrordirectory.Status](r.t, r.getOutput(arguments...))
}

// localChanges damage a mirror of the files a and sub/b, which both contain "right".
var localChanges = map[string]func(root *os.Root) error{
	"replaced file": func(root *os.Root) error {
		return errors.Join(root.Remove("current/a"), root.WriteFile("current/a", []byte("wrong"), 0o400))
	},
	"edit that preserves size, mode and time": func(root *os.Root) error {
		const name = "current/sub/b"
		info, err := root.Stat(name)
		return errors.Join(err, root.Chmod(name, 0o600), root.WriteFile(name, []byte("wrong"), 0),
			root.Chmod(name, info.Mode()), root.Chtimes(name, time.Time{}, info.ModTime()))
	},
	"FIFO": func(root *os.Root) error {
		return errors.Join(root.Remove("current/a"), syscall.Mkfifo(filepath.Join(root.Name(), "current/a"), 0o400))
	},
	"added file":                             func(root *os.Root) error { return root.WriteFile("current/sub/added", nil, 0o400) },
	"removed file":                           func(root *os.Root) error { return root.Remove("current/a") },
	"removed directory":                      func(root *os.Root) error { return root.RemoveAll("current/sub") },
	"removed link":                           func(root *os.Root) error { return root.Remove("current") },
	"removed versions":                       func(root *os.Root) error { return root.RemoveAll(".lockcell-versions") },
	"removed configmap":                      func(root *os.Root) error { return root.RemoveAll("configmap") },
	"directory in place of the link":         func(root *os.Root) error { return replaceWithDirectory(root, "current") },
	"directory in place of a configmap link": func(root *os.Root) error { return replaceWithDirectory(root, "configmap/sub") },
	"replaced configmap link": func(root *os.Root) error {
		return errors.Join(root.Remove("configmap/a"), root.WriteFile("configmap/a", []byte("wrong"), 0o400))
	},
}

func replaceWithDirectory(root *os.Root, name string) error {
	return errors.Join(root.Remove(name), root.Mkdir(name, 0o700), root.WriteFile(name+"/b", []byte("wrong"), 0o400))
}

func TestMirrorRepairsLocalChanges(t *testing.T) {
	t.Parallel()
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/a", "right")
	r.putFile("/tree/sub/b", "right")
	roots, processes := map[string]*os.Root{}, map[string]*commandProcess{}
	for name := range localChanges {
		root, err := os.OpenRoot(t.TempDir())
		require.NoError(t, err)
		defer root.Close()
		roots[name], processes[name] = root, r.start("mirror", "/tree", root.Name(), "--retention=1h")
		processes[name].readLine()
	}
	damageAll := func() {
		for name, damage := range localChanges {
			// A repair between the steps of damage would make it fail. The process may have exited.
			_ = processes[name].Process.Signal(syscall.SIGSTOP)
			require.NoError(t, damage(roots[name]), name)
			_ = processes[name].Process.Signal(syscall.SIGCONT)
		}
	}
	checkCopy := func(name string) error {
		for _, fileName := range []string{"current/a", "current/sub/b", "configmap/a", "configmap/sub/b"} {
			if info, err := roots[name].Stat(fileName); err != nil || !info.Mode().IsRegular() {
				return errors.New(name + ": " + fileName + " is not a regular file")
			}
			if content, _ := roots[name].ReadFile(fileName); string(content) != "right" {
				return errors.New(name + ": " + fileName + " has the wrong content")
			}
		}
		if _, err := roots[name].Stat("current/sub/added"); err == nil {
			return errors.New(name + ": current/sub/added exists")
		}
		return nil
	}

	// The next version must not link a damaged file.
	damageAll()
	r.putFile("/tree/other", "")
	for name, process := range processes {
		process.skipLinesUntil("3 files")
		require.NoError(t, checkCopy(name))
	}

	// Without a change in the cell, the next confirmation finds the damage.
	damageAll()
	for name, process := range processes {
		process.readLine()
		celltest.WaitUntil(t, func() error { return checkCopy(name) })
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		process.wait().requireExit(exitSuccess, "repairing the copy")
	}

	// A new process does not keep a damaged version.
	damageAll()
	for name, root := range roots {
		repaired := r.mirrorOnce("/tree", root.Name())
		require.NoError(t, checkCopy(name))
		require.Equal(t, repaired.Directory, r.mirrorOnce("/tree", root.Name()).Directory, name)
	}
}

func TestMirrorRetentionHoldsAcrossRuns(t *testing.T) {
	t.Parallel()
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	directory := t.TempDir()
	r.putFile("/tree/password", "secret")
	first := filepath.Join(directory, r.mirrorOnce("/tree", directory).Directory)

	// The retention counts from the replacement of a version, and not from its creation.
	require.NoError(t, os.Chtimes(first, time.Time{}, time.Now().Add(-2*time.Hour)))
	r.getOutput("rm", "/tree/password")
	for range 2 {
		r.mirrorOnce("/tree", directory, "--retention=1h")
		require.DirExists(t, first)
	}

	const retention = 500 * time.Millisecond
	time.Sleep(retention)
	r.mirrorOnce("/tree", directory, "--retention="+retention.String())
	require.NoDirExists(t, first)
}

func TestMirrorAppliesPermissionsToAnExistingCopy(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/a", "")
	parent := t.TempDir()
	getPermissions := func(name string) fs.FileMode {
		info, err := os.Stat(filepath.Join(parent, name))
		require.NoError(t, err)
		return info.Mode().Perm()
	}
	require.NoError(t, os.Mkdir(filepath.Join(parent, "reference"), 0o755))
	expected, directory := getPermissions("reference"), filepath.Join(parent, "copy")

	r.mirrorOnce("/tree", directory)
	r.mirrorOnce("/tree", directory, "--world-readable")
	for _, name := range []string{"copy", "copy/.lockcell-versions", "copy/current", "copy/configmap"} {
		require.Equal(t, expected, getPermissions(name), name)
	}
	require.Equal(t, expected&0o444, getPermissions("copy/current/a"))

	// A mode that the user has chosen stays.
	require.NoError(t, os.Chmod(directory, 0o750))
	r.mirrorOnce("/tree", directory, "--world-readable")
	require.EqualValues(t, 0o750, getPermissions("copy"))

	r.mirrorOnce("/tree", directory)
	for _, name := range []string{"copy/.lockcell-versions", "copy/current", "copy/configmap"} {
		require.EqualValues(t, 0o700, getPermissions(name), name)
	}
}

func TestMirrorKeepsAConfigMapDirectoryOfTheUser(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "configmap/own"), 0o700))
	r.run("mirror", "/tree", directory, "--once").requireExit(exitFailure, `"configmap", which no mirror created`)
}
