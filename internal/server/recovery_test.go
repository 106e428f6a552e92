package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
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

func TestInitIsRefusedWhileAReplicaHoldsSetAsideData(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		cell.Stop()
		holder := cell.Replicas[1]
		require.NoError(t, datadir.SetAside(holder.DataDirectory, holder.Storage))
		cell.Replicas[0].Storage.FS, cell.Replicas[2].Storage.FS = disktest.NewFS(), disktest.NewFS()
		cell.StartReplicas()
		for _, member := range cell.Replicas {
			celltest.WaitForProblem(t, member, "r2 holds data of an earlier cell")
			response, err := member.Call(celltest.NewContext(t), &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}})
			require.NoError(t, err)
			require.Equal(t, wire.Code_FAILED_PRECONDITION, response.GetError().GetCode())
		}
		holder.Stop()
		require.NoError(t, holder.Disk.RemoveAll(holder.DataDirectory+"/replica-data.set-aside"))
		holder.Start()
		celltest.WaitForProblem(t, cell.Replicas[0], "`lockcell init` to form one")
		cell.Initialize()
	})
}

func TestInitAfterAWipeGrantsNoLockOfTheEarlierCell(t *testing.T) {
	// Only the replica at recordIndex keeps its continuity record. r1 creates the genesis.
	for name, recordIndex := range map[string]int{"record on r1": 0, "record on r3": 2, "no record": -1} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
				held := celltest.AcquireLock(t, cell.NewClient(cell.Endpoints()...), "/lock")
				for range 2 {
					cell.Stop()
					for index, member := range cell.Replicas {
						if member.Storage.FS = disktest.NewFS(); index != recordIndex {
							require.NoError(t, continuity.RemoveFiles(member.RuntimeDirectory, member.DataDirectory))
						}
					}
					cell.StartReplicas()
					celltest.WaitForProblem(t, cell.Replicas[0], "`lockcell init` to form one")
				}
				cell.Stop()
				cell.StartReplicas()
				cell.Initialize()
				session, err := cell.NewClient(cell.Endpoints()...).NewSession(celltest.NewContext(t))
				require.NoError(t, err)
				_, err = session.TryAcquire(celltest.NewContext(t), "/lock")
				require.True(t, held.IsValid())
				if recordIndex < 0 {
					knownissue.ExpectFailure(t, "consensus-8", err != nil)
					return
				}
				require.ErrorIs(t, err, client.ErrRejected)
				time.Sleep(wire.MaxSessionLease + wire.MaxLockDelay + 5*time.Second)
				_, err = session.TryAcquire(celltest.NewContext(t), "/lock")
				require.NoError(t, err)
			})
		})
	}
}

// The three disks are identical to those after a write on one of them and the two absent voters, and a rollback of that one.
func TestRebootedMajorityServesWithoutAnOperator(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{ReplicaCount: 5, OnVirtualTime: true})
		cell.Stop()
		for _, member := range cell.Replicas[:3] {
			require.NoError(t, continuity.RemoveFiles(member.RuntimeDirectory, member.DataDirectory))
			member.Start()
		}
		time.Sleep(10 * time.Second)
		status, err := cell.Replicas[0].GetStatus(celltest.NewContext(t))
		require.NoError(t, err)
		knownissue.ExpectFailure(t, "known-20 (reboot)", status.Ready)
		require.Contains(t, status.Problem, "lockcell confirm-disks")
	})
}

// failReads makes the reads of the files with pathSuffix fail, until the data is set aside.
func failReads(member *servertest.Replica, pathSuffix string) {
	member.Disk.SetHook(func(operation disktest.Operation) error {
		if strings.Contains(operation.Path, "set-aside-2") {
			member.Disk.SetHook(nil)
		} else if !operation.IsWrite && strings.HasSuffix(operation.Path, pathSuffix) {
			return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})
}

func TestUnreadableFileIsRepairedAndAnUnreadableVolumeIsKept(t *testing.T) {
	for pathSuffix, expectedLossCount := range map[string]int{"/manifest": 1, "1.records": 1, "": 0} {
		t.Run("suffix "+pathSuffix, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
				celltest.PutFile(t, cell.NewClient(cell.Endpoints()...), "/file", "content")
				member := cell.Replicas[0]
				member.Stop()
				failReads(member, pathSuffix)
				member.Start()
				time.Sleep(20 * time.Second)
				member.Disk.SetHook(nil)
				cell.WaitUntilHealthy()
				require.Equal(t, expectedLossCount, strings.Count(member.ReadLog(), `msg="setting the data aside`))
				celltest.RequireContent(t, cell.NewClient(member.ClientAddress), "/file", "content")
			})
		})
	}
}

func TestReplicaWithFailedStorageRelaysUnderLoad(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true, Configure: func(config *server.Config) {
			config.PollInterval = time.Millisecond
		}})
		primary, backups := cell.WaitUntilHealthy()
		user := cell.NewClient(backups[0].ClientAddress)
		backups[0].Disk.SetHook(func(disktest.Operation) error { return syscall.ENOSPC })
		celltest.PutFile(t, cell.NewClient(primary.ClientAddress), "/file", "content")
		celltest.WaitForProblem(t, backups[0], syscall.ENOSPC.Error())
		for range 100 {
			celltest.RequireContent(t, user, "/file", "content")
			time.Sleep(time.Millisecond) // Requests at one instant count as one round.
		}
	})
}

func TestReplicaWithAFullDiskRelaysRequests(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{ReplicaCount: 5, OnVirtualTime: true})
		primary, backups := cell.WaitUntilHealthy()
		full, user := backups[0], cell.NewClient(backups[0].ClientAddress)
		full.Disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsWrite {
				return syscall.ENOSPC
			}
			return nil
		})
		celltest.PutFile(t, cell.NewClient(primary.ClientAddress), "/file", "first")
		celltest.WaitForProblem(t, full, syscall.ENOSPC.Error())
		celltest.RequireContent(t, user, "/file", "first")
		primary.Stop()
		celltest.PutFile(t, user, "/file", "second")
		celltest.RequireContent(t, user, "/file", "second")

		full.Stop()
		full.Start()
		celltest.RequireContent(t, user, "/file", "second")
		celltest.PutFile(t, user, "/file", "third")
		require.NoError(t, celltest.AcquireLock(t, user, "/lock").Release(celltest.NewContext(t)))

		full.Disk.SetHook(nil)
		primary.Start()
		cell.WaitUntilHealthy()
		celltest.RequireContent(t, user, "/file", "third")
	})
}
