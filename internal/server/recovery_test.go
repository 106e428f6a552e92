package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// mountPoint emulates mounts with a symbolic link, which needs no privilege.
type mountPoint struct{ path, volumePath, underlyingPath string }

func (m mountPoint) setTarget(t *testing.T, targetPath string) {
	t.Helper()
	require.NoError(t, os.Symlink(targetPath, m.path+".new"))
	require.NoError(t, os.Rename(m.path+".new", m.path))
}

// startOnVolume returns a cell of one replica whose volume holds /file.
func startOnVolume(t *testing.T) (*servertest.Cell, mountPoint) {
	t.Helper()
	mount := mountPoint{path: filepath.Join(t.TempDir(), "mount"), volumePath: t.TempDir()}
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 1, Configure: func(config *server.Config) {
		mount.underlyingPath = config.RuntimeDirectory // It is on another file system.
		mount.setTarget(t, mount.volumePath)
		config.DataDirectory, config.Storage.FS = filepath.Join(mount.path, "data"), vfs.Default
	}})
	celltest.PutFile(t, cell.NewClient(cell.Endpoints()...), "/file", "content")
	return cell, mount
}

func TestReplicaWaitsForItsUnmountedVolume(t *testing.T) {
	cell, mount := startOnVolume(t)
	mount.setTarget(t, mount.underlyingPath)
	celltest.WaitForProblem(t, cell.Replicas[0], "mount its volume")
	require.NoDirExists(t, filepath.Join(mount.underlyingPath, "data"))
	mount.setTarget(t, mount.volumePath)
	cell.WaitUntilHealthy()
	celltest.RequireContent(t, cell.NewClient(cell.Endpoints()...), "/file", "content")
}

func TestReplicaChangesToAVolumeThatIsMountedAfterItsStart(t *testing.T) {
	cell, mount := startOnVolume(t)
	cell.Replicas[0].Stop()
	mount.setTarget(t, mount.underlyingPath)
	cell.Replicas[0].Start()
	celltest.WaitForProblem(t, cell.Replicas[0], "belongs to no cell")
	mount.setTarget(t, mount.volumePath)
	cell.WaitUntilHealthy()
	celltest.RequireContent(t, cell.NewClient(cell.Endpoints()...), "/file", "content")
}
