package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/cli/mirrordirectory"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestMirrorReplacesDirectoriesInPlaceOfItsEntries(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/b", "right")
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	r.mirrorOnce("/tree", root.Name())
	for _, name := range []string{"current", "status.json", "configmap/b"} {
		require.NoError(t, replaceWithDirectory(root, name))
		status := r.mirrorOnce("/tree", root.Name(), "--retention=0s")
		require.Equal(t, "right", readMirroredFile(t, root.Name(), "current/b"))
		require.Equal(t, "right", readMirroredFile(t, root.Name(), "configmap/b"))
		require.Contains(t, readMirroredFile(t, root.Name(), "status.json"), status.Directory)
		versions, err := os.ReadDir(filepath.Join(root.Name(), ".lockcell-versions"))
		require.NoError(t, err)
		require.Len(t, versions, 1)
	}
}

// requireUnprivilegedWrapper returns a wrapper under which file permissions apply, even if the test runs as root.
func requireUnprivilegedWrapper(t *testing.T) []string {
	t.Helper()
	if os.Geteuid() != 0 {
		return nil
	}
	return requireWrapper(t, "setpriv", "--bounding-set=-all", "--inh-caps=-all")
}

func TestUnremovableVersionDoesNotStopTheMirror(t *testing.T) {
	wrapper := requireUnprivilegedWrapper(t)
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	directory := t.TempDir()
	publishVersion := func(content, expectedNote string) string {
		r.putFile("/tree/sub/a", content)
		r.startWithWrapper(wrapper, "mirror", "/tree", directory, "--once", "--retention=0s").wait().requireExit(exitSuccess, expectedNote)
		require.Equal(t, content, readMirroredFile(t, directory, "current/sub/a"))
		version, err := filepath.EvalSymlinks(filepath.Join(directory, "current"))
		require.NoError(t, err)
		return version
	}
	first := publishVersion("1", "")
	for _, name := range []string{filepath.Join(first, "sub"), first, filepath.Dir(first)} {
		require.NoError(t, os.Chmod(name, 0o500))
	}
	second := publishVersion("2", "")
	require.NoDirExists(t, first)
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(second, 54321, 54321))
		publishVersion("3", "was not removed")
		publishVersion("4", "was not removed")
	}
}

func TestMirrorRepairsAndRepeatsCommandWhileItSkipsAState(t *testing.T) {
	t.Parallel()
	cell, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	revision := r.putFile("/tree/a", "right").Revision
	directory, isReadyPath := t.TempDir(), filepath.Join(t.TempDir(), "is-ready")
	job := newTestMirrorJob(celltest.NewContext(t), t, cell, directory, "rm", isReadyPath)
	require.NoError(t, job.publishSnapshot(job.mirror.ReadCached()))
	followRefresh := func() {
		_, err := job.mirror.Read(job.ctx)
		require.NoError(t, err)
		require.NoError(t, job.followChange())
	}
	r.putFile("/tree/a/below-a-file", "")
	followRefresh()
	require.False(t, job.isPublished)

	require.NoError(t, os.WriteFile(isReadyPath, nil, 0o600))
	followRefresh()
	require.NoFileExists(t, isReadyPath, "COMMAND was not repeated")

	require.NoError(t, os.Remove(filepath.Join(directory, "current/a")))
	followRefresh()
	require.Equal(t, "right", readMirroredFile(t, directory, "current/a"))
	require.Equal(t, revision, parseOutput[mirrordirectory.Status](t, readMirroredFile(t, directory, "status.json")).Revision)
	require.Contains(t, job.lastProblem, "not updated")
}

// startStallingProxy forwards connections to target until it has returned budgetBytes in all, and then drops every reply.
func startStallingProxy(t *testing.T, target string, budgetBytes int64) (address string) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	var replyBytes atomic.Int64
	forward := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		context.AfterFunc(t.Context(), func() { _ = upstream.Close() })
		go func() { _, _ = io.Copy(upstream, downstream) }()
		for buffer := make([]byte, 4096); err == nil; {
			var size int
			if size, err = upstream.Read(buffer); err == nil && replyBytes.Add(int64(size)) <= budgetBytes {
				_, err = downstream.Write(buffer[:size])
			}
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go forward(downstream)
		}
	}()
	return listener.Addr().String()
}

func TestMirrorOnceTimesOutWhileItReadsTheFiles(t *testing.T) {
	t.Parallel()
	cell, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/a", strings.Repeat("x", wire.MaxFileSizeBytes))
	i := newTestInvocation(celltest.NewContext(t))
	i.config.Endpoints = []string{startStallingProxy(t, cell.Endpoints()[0], wire.MaxFileSizeBytes)}
	i.config.DisableDiscovery = true
	require.NoError(t, i.connect())
	defer i.close()
	i.timeout = mirrorStatusInterval
	_, err := startMirror(i, "/tree", true)
	require.Equal(t, wire.Code_UNAVAILABLE, getErrorCode(err))
	require.NoError(t, i.ctx.Err(), "only the timeout of the test ended the wait")
}

func TestMirrorSurvivesAPowerLossWithoutAJournal(t *testing.T) {
	testMirrorAfterPowerLoss(t, "^has_journal")
}

func TestMirrorSurvivesAPowerLossWithAJournal(t *testing.T) {
	testMirrorAfterPowerLoss(t, "has_journal")
}

func testMirrorAfterPowerLoss(t *testing.T, ext4Feature string) {
	t.Helper()
	t.Parallel()
	directory := t.TempDir()
	imagePath, mountPath := filepath.Join(directory, "image"), t.TempDir()
	requireWrapper(t, "sh", "-c", `mkfs.ext4 -q -O "$1" "$0" 8M`, imagePath, ext4Feature)
	// A copy of the mounted image lacks the dirty pages.
	wrapper := requireWrapper(t, "unshare", "--mount", "sh", "-ec",
		`mount -o loop "$0" "$1"; shift; "$@"; cp "$0" "$0.copy"; e2fsck -fy "$0.copy" >&2 || true
		debugfs -R "cat /copy/current/a" "$0.copy"; debugfs -R "cat /copy/configmap/..data/a" "$0.copy"; echo
		debugfs -R "cat /copy/status.json" "$0.copy"; echo`, imagePath, mountPath)
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	for _, content := range []string{"1", "2", "3", "4", "5", "6"} {
		revision := r.putFile("/tree/a", content).Revision
		process := r.startWithWrapper(wrapper, "mirror", "/tree", filepath.Join(mountPath, "copy"), "--once")
		process.readLine()
		require.Equal(t, content+content, process.readLine())
		require.Contains(t, process.readLine(), fmt.Sprint(revision))
		process.wait().requireExit(exitSuccess, "")
	}
}

func TestMirrorRepairsItsDataLinkAtStart(t *testing.T) {
	t.Parallel()
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/b", "right")
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	r.mirrorOnce("/tree", root.Name())
	for _, changeEntry := range []func(*os.Root, string) error{(*os.Root).Remove, replaceWithDirectory} {
		require.NoError(t, changeEntry(root, "configmap/..data"))
		r.mirrorOnce("/tree", root.Name())
		require.Equal(t, "right", readMirroredFile(t, root.Name(), "configmap/b"))
	}

	require.NoError(t, root.RemoveAll(".lockcell-versions"))
	require.NoError(t, root.WriteFile(".lockcell-versions", nil, 0o600))
	r.mirrorOnce("/tree", root.Name())
	require.Equal(t, "right", readMirroredFile(t, root.Name(), "configmap/b"))

	require.NoError(t, root.RemoveAll("configmap"))
	require.NoError(t, root.WriteFile("configmap", []byte("own"), 0o600))
	require.NoError(t, root.Chmod(".", 0o550))
	r.mirrorOnce("/tree", root.Name())
	require.Equal(t, "right", readMirroredFile(t, root.Name(), "configmap/b"))
	renamedPaths, err := filepath.Glob(root.Name() + "/configmap.replaced-*")
	require.NoError(t, err)
	require.Len(t, renamedPaths, 1)
	require.Equal(t, "own", readMirroredFile(t, root.Name(), filepath.Base(renamedPaths[0])))
	info, err := root.Stat(".")
	require.NoError(t, err)
	require.EqualValues(t, 0o750, info.Mode().Perm())

	require.NoError(t, root.RemoveAll("configmap"))
	require.NoError(t, root.MkdirAll("configmap/own", 0o700))
	r.run("mirror", "/tree", root.Name(), "--once").requireExit(exitFailure, "no mirror created")
	require.NoError(t, root.Symlink("../current", "configmap/..data"))
	r.run("mirror", "/tree", root.Name(), "--once").requireExit(exitFailure, "no mirror created")
}

func TestMirrorDeletesNoFileOfACopiedConfigMap(t *testing.T) {
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	r.putFile("/tree/b", "right")
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	r.mirrorOnce("/tree", root.Name())
	require.NoError(t, replaceWithDirectory(root, "configmap/..data"))
	require.NoError(t, root.WriteFile("configmap/own", []byte("own"), 0o600))
	r.run("mirror", "/tree", root.Name(), "--once").requireExit(exitFailure, "no mirror created")
	require.Equal(t, "own", readMirroredFile(t, root.Name(), "configmap/own"))

	// A copy of the whole directory that follows links has also replaced this one.
	require.NoError(t, replaceWithDirectory(root, "current"))
	r.mirrorOnce("/tree", root.Name())
	require.Equal(t, "right", readMirroredFile(t, root.Name(), "configmap/b"))
	keptPaths, err := filepath.Glob(root.Name() + "/configmap.replaced-*/own")
	require.NoError(t, err)
	require.Len(t, keptPaths, 1)
}

func TestMirrorStartsOnADirectoryWithoutReadOrSearchPermission(t *testing.T) {
	wrapper := requireUnprivilegedWrapper(t)
	_, r := startTestCell(t, celltest.Options{ReplicaCount: 1})
	directory := t.TempDir()
	for _, mode := range []os.FileMode{0o700, 0o600, 0o300, 0o050} {
		r.putFile("/tree/a", fmt.Sprintf("%o", mode))
		require.NoError(t, os.Chmod(directory, mode))
		r.startWithWrapper(wrapper, "mirror", "/tree", directory, "--once").wait().requireExit(exitSuccess, "")
		require.Equal(t, fmt.Sprintf("%o", mode), readMirroredFile(t, directory, "current/a"))
		info, err := os.Stat(directory)
		require.NoError(t, err)
		require.Equal(t, mode|0o700, info.Mode().Perm())
	}
}
