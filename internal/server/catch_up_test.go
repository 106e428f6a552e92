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

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// restartWithEmptyDisk calls delaySync before each sync of a file whose path ends with pathPart.
func restartWithEmptyDisk(replica *servertest.Replica, pathPart string, delaySync func()) {
	replica.Stop()
	replica.Disk = disktest.NewFS()
	replica.Storage.FS = replica.Disk
	replica.Disk.SetHook(func(operation disktest.Operation) error {
		if operation.IsSync && strings.HasSuffix(operation.Path, pathPart) {
			delaySync()
		}
		return nil
	})
	replica.Start()
}

func TestSnapshotTransferSurvivesASlowSyncOfTheReceiver(t *testing.T) {
	const syncDelay = 11 * time.Second // Longer than the idle timeout.
	cell := servertest.Start(t, servertest.Options{})
	primary, backups := cell.WaitUntilHealthy()
	celltest.PutFile(t, celltest.ConnectClient(t, primary.ClientAddress), "/file", "content")
	receiver := backups[0]
	restartWithEmptyDisk(receiver, ".records", sync.OnceFunc(func() { time.Sleep(syncDelay) }))
	waitForMetrics(t, receiver, "lockcell_snapshots_installed_total 1", "lockcell_ready 1")
	celltest.RequireContent(t, celltest.ConnectClient(t, receiver.ClientAddress), "/file", "content")
	for _, replica := range cell.Replicas {
		require.NotRegexp(t, "snapshot failed.*timeout", replica.ReadLog())
	}
}

func TestSnapshotTransferSurvivesASlowVerification(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// Each file takes two reads, so that all of them take longer than the stall timeout.
		const fileCount, readDelay = 10, 7 * time.Second
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		primary, backups := cell.WaitUntilHealthy()
		writer, receiver := cell.NewClient(primary.ClientAddress), backups[0]
		for index := range fileCount {
			celltest.PutFile(t, writer, fmt.Sprint("/", index), strings.Repeat("x", wire.MaxFileSizeBytes))
		}
		receiver.Stop()
		receiver.Storage.FS = slowScanFS{vfs.NewMem(), readDelay}
		receiver.Start()
		time.Sleep(2 * fileCount * readDelay)
		require.NotContains(t, receiver.ReadLog(), "made no progress")
		cell.WaitUntilHealthy()
		require.Regexp(t, `received a snapshot.*duration=2m`, receiver.ReadLog())
	})
}

// slowScanFS delays each large read of a file that was opened read-only, as the verification does.
type slowScanFS struct {
	vfs.FS
	readDelay time.Duration
}

type slowFile struct {
	vfs.File
	readDelay time.Duration
}

func (fs slowScanFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return slowFile{file, fs.readDelay}, err
}

func (f slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 64<<10 {
		time.Sleep(f.readDelay)
	}
	return f.File.ReadAt(buffer, offset)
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
	const totalBytes, writtenBytes, capacityBytes, segmentBytes = 16 << 20, 12 << 20, 6 << 20, 512 << 10
	reservedBytes := 3 * datadir.Space{TotalBytes: totalBytes}.ReserveBytes()
	var usableBytes atomic.Uint64
	usableBytes.Store(reservedBytes + 3*writtenBytes)
	var fs boundedFS
	cell := servertest.Start(t, servertest.Options{ReplicaCount: 1, Configure: func(config *server.Config) {
		fs = boundedFS{config.Storage.FS, config.DataDirectory + "/replica-data/log", totalBytes, &usableBytes}
		config.Storage.FS, config.Storage.LogSegmentBytes = fs, segmentBytes
	}})
	replica, writer := cell.Replicas[0], celltest.ConnectClient(t, cell.Endpoints()...)
	// The versions of the file would need space for their cleaning, which the log would rightly leave to them.
	require.NoError(t, writer.SetHistoryRetention(t.Context(), client.HistoryRetention{Path: "/file"}))
	content := string(celltest.GenerateContent(wire.MaxFileSizeBytes))
	for range writtenBytes / len(content) {
		celltest.PutFile(t, writer, "/file", content)
	}
	require.Greater(t, fs.measureLogFiles(), uint64(writtenBytes))

	requireLogShrinksTo := func(maxBytes uint64) {
		usableBytes.Store(reservedBytes + maxBytes)
		celltest.WaitUntil(t, func() error {
			if actual := fs.measureLogFiles(); actual > maxBytes {
				return fmt.Errorf("the log has %d bytes, expected at most %d", actual, maxBytes)
			}
			return nil
		})
	}
	requireLogShrinksTo(capacityBytes)
	requireLogShrinksTo(fs.measureLogFiles() - 1) // The excess is smaller than any entry.
	require.Greater(t, fs.measureLogFiles(), uint64(capacityBytes/3), "the log keeps what fits")
	usableBytes.Store(reservedBytes / 2)
	waitForMetrics(t, replica, `lockcell_condition{name="disk_space_low",severity="warning"} 1`)
	replica.Stop()
	replica.Start()
	cell.WaitUntilHealthy()
	celltest.RequireContent(t, writer, "/file", content)
}

// Each transfer outlasts several truncations, so it is useful only if the primary retains the log after it.
func TestBackupCatchesUpWithLessFreeSpaceThanTheReserve(t *testing.T) {
	const totalBytes, freeBytes, flushInterval, transferTime = 100 << 30, 1 << 30, 100 * time.Millisecond, 1500 * time.Millisecond
	var usableBytes atomic.Uint64
	usableBytes.Store(freeBytes)
	cell := servertest.Start(t, servertest.Options{Configure: func(config *server.Config) {
		config.Storage.FS = boundedFS{config.Storage.FS, config.DataDirectory + "/replica-data/log", totalBytes, &usableBytes}
		config.Storage.FlushInterval = flushInterval
	}})
	primary, backups := cell.WaitUntilHealthy()
	load := celltest.StartLoad(t, []string{primary.ClientAddress}, 1)
	var wasDelayed atomic.Bool
	// Only a transfer syncs this file. A flush syncs "manifest.new".
	restartWithEmptyDisk(backups[0], "/manifest", func() { wasDelayed.Store(true); time.Sleep(transferTime) })
	cell.WaitUntilHealthy()
	require.True(t, wasDelayed.Load())
	load.Stop()
}
