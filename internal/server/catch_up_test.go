package server_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/celltest"
	"github.com/rookline/lockcell/internal/disk/disktest"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/server/servertest"
	"github.com/rookline/lockcell/internal/wire"
	"github.com/rookline/lockcell/test/failure/harness"
)

func TestSnapshotTransferSurvivesASlowSyncOfTheReceiver(t *testing.T) {
	const syncDelay = 11 * time.Second // Longer than the idle timeout.
	cell := servertest.Start(t, servertest.Options{})
	primary, backups := cell.WaitUntilHealthy()
	harness.PutFile(t, harness.NewClient(t, primary.ClientAddress), "/file", "content")
	receiver := backups[0]
	receiver.Stop()
	receiver.Disk = disktest.NewFS()
	receiver.Storage.FS = receiver.Disk
	delaySync := sync.OnceFunc(func() { time.Sleep(syncDelay) })
	receiver.Disk.SetHook(func(operation disktest.Operation) error {
		if operation.IsSync && strings.HasSuffix(operation.Path, ".sst") {
			delaySync()
		}
		return nil
	})
	receiver.Start()
	waitForMetrics(t, receiver, "lockcell_snapshots_installed_total 1", "lockcell_ready 1")
	harness.RequireContent(t, harness.NewClient(t, receiver.ClientAddress), "/file", "content")
	for _, replica := range cell.Replicas {
		require.NotRegexp(t, "snapshot failed.*timeout", replica.ReadLog())
	}
}

// boundedFS reports a file system in which the log and the free space together have usableBytes.
type boundedFS struct {
	vfs.FS
	logPath     string
	totalBytes  uint64
	usableBytes *atomic.Uint64
}

func (fs boundedFS) measureLogFiles() (sizeBytes uint64) {
	names, _ := fs.List(fs.logPath)
	for _, name := range names {
		if status, err := fs.Stat(fs.PathJoin(fs.logPath, name)); err == nil {
			sizeBytes += uint64(status.Size())
		}
	}
	return sizeBytes
}

func (fs boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usableBytes := fs.usableBytes.Load()
	return vfs.DiskUsage{TotalBytes: fs.totalBytes, AvailBytes: usableBytes - min(usableBytes, fs.measureLogFiles())}, nil
}

func TestLogRetentionYieldsWhenTheDiskIsNearlyFull(t *testing.T) {
	const totalBytes, reservedBytes, writtenBytes, capacityBytes, segmentBytes = 100 << 20, 10 << 20, 12 << 20, 6 << 20, 512 << 10
	var usableBytes atomic.Uint64
	usableBytes.Store(totalBytes)
	var fs boundedFS
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 1, Configure: func(config *server.Config) {
		fs = boundedFS{config.Storage.FS, config.DataDirectory + "/replica-data/log", totalBytes, &usableBytes}
		config.Storage.FS, config.Storage.LogSegmentBytes = fs, segmentBytes
	}})
	replica, writer := cell.Replicas[0], harness.NewClient(t, cell.Endpoints()...)
	content := string(harness.GenerateContent(wire.MaxFileSizeBytes))
	for range writtenBytes / len(content) {
		harness.PutFile(t, writer, "/file", content)
	}
	require.Greater(t, fs.measureLogFiles(), uint64(writtenBytes))

	usableBytes.Store(reservedBytes + capacityBytes)
	celltest.WaitUntil(t, func() error {
		if actual := fs.measureLogFiles(); actual > capacityBytes {
			return fmt.Errorf("the log has %d bytes, expected at most %d", actual, capacityBytes)
		}
		return nil
	})
	require.Greater(t, fs.measureLogFiles(), uint64(capacityBytes/3), "the log keeps what fits")
	waitForLog(t, replica, "the disk is nearly full")
	replica.Stop()
	replica.Start()
	cell.WaitUntilHealthy()
	harness.RequireContent(t, writer, "/file", content)
}
