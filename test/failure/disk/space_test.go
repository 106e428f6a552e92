package disk_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

const (
	writerCount = 16
	refusalText = "lack disk space"
)

var largeContent = celltest.GenerateContent(wire.MaxFileSizeBytes)

func getDiskBytes() int64 { return celltest.SelectSize[int64](128<<20, 512<<20) }

// countFiles returns the number of files with largeContent that take percent of a disk.
func countFiles(percent int64) int64 { return getDiskBytes() * percent / 100 / wire.MaxFileSizeBytes }

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test writes more data than the race detector handles in time")
	}
}

// smallCell has three replicas, each on a smallDisk.
type smallCell struct {
	*servertest.Cell
	t     *testing.T
	disks map[*servertest.Replica]smallDisk
	user  *client.Client
}

func startSmallCell(t *testing.T, createDisk createDiskFunc) *smallCell {
	t.Helper()
	c := &smallCell{Cell: servertest.New(t, servertest.Options{}), t: t, disks: map[*servertest.Replica]smallDisk{}}
	for _, replica := range c.Replicas {
		disk := createDisk(t, getDiskBytes())
		c.disks[replica], replica.Storage.FS, replica.DataDirectory = disk, disk.fs, disk.fs.PathJoin(disk.path, "data")
	}
	t.Cleanup(c.Stop) // Before the disks are unmounted.
	c.StartReplicas()
	c.Initialize()
	c.user = celltest.ConnectClient(t, c.Endpoints()...)
	return c
}

// writeFiles makes writeCount concurrent writes to fileCount files, and returns how many were refused.
func (c *smallCell) writeFiles(writeCount, fileCount int64) int64 {
	var next, refusedCount atomic.Int64
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for number := next.Add(1); number <= writeCount && !c.t.Failed(); number = next.Add(1) {
				index := number % fileCount
				if _, err := c.user.Put(celltest.NewContext(c.t), fmt.Sprintf("/files/%d/%d", index%4, index),
					largeContent); err != nil {
					assert.ErrorContains(c.t, err, refusalText)
					refusedCount.Add(1)
				}
			}
		})
	}
	writers.Wait()
	require.False(c.t, c.t.Failed())
	return refusedCount.Load()
}

func (c *smallCell) waitUntilWritable() {
	c.t.Helper()
	celltest.WaitUntil(c.t, func() error {
		_, err := c.user.Put(celltest.NewContext(c.t), "/probe", largeContent)
		return err
	})
}

func (c *smallCell) waitForCondition(replica *servertest.Replica, name string) {
	c.t.Helper()
	celltest.WaitUntil(c.t, func() error {
		status, err := replica.GetStatus(celltest.NewContext(c.t))
		if err == nil && !strings.Contains(status.String(), name) {
			return fmt.Errorf("the status lacks %s: %v", name, status)
		}
		return err
	})
}

func (c *smallCell) requireNotLogged(text string) {
	c.t.Helper()
	for _, replica := range c.Replicas {
		require.NotContains(c.t, replica.ReadLog(), text)
	}
}

// occupySpace acts as another program, which writes a file until at most freeBytes are left.
func (c *smallCell) occupySpace(replica *servertest.Replica, freeBytes uint64) (removeFile func()) {
	c.t.Helper()
	disk := c.disks[replica]
	path := disk.fs.PathJoin(disk.path, fmt.Sprint("other-program-", freeBytes))
	file, err := disk.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	usage, err := disk.fs.GetDiskUsage(disk.path)
	require.NoError(c.t, err)
	_, err = file.Write(make([]byte, usage.AvailBytes-min(freeBytes, usage.AvailBytes)))
	if !errors.Is(err, syscall.ENOSPC) {
		require.NoError(c.t, err)
	}
	require.NoError(c.t, file.Close())
	return func() { require.NoError(c.t, disk.fs.Remove(path)) }
}

func TestOverwritesNeverFillTheDisks(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, createDisk createDiskFunc) {
		t.Helper()
		cell := startSmallCell(t, createDisk)
		// A replica that is paused while it flushes can make the cell refuse some.
		t.Logf("%d writes were refused", cell.writeFiles(countFiles(150), writerCount))
		cell.waitUntilWritable()
		cell.WaitUntilHealthy()
		celltest.RequireContent(t, cell.user, "/files/1/1", string(largeContent))
		cell.requireNotLogged("storage failed")
	})
}

func TestCellWhoseFilesFillItsDisksRecoversThroughDeletion(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, createDisk createDiskFunc) {
		t.Helper()
		cell := startSmallCell(t, createDisk)
		lock := celltest.AcquireLock(t, cell.user, "/lock")
		expected, err := cell.user.Put(celltest.NewContext(t), "/keyed", nil, client.WithRequestID("early"))
		require.NoError(t, err)

		refusedCount := cell.writeFiles(countFiles(120), countFiles(120))
		t.Logf("%d%% of each disk hold files", (countFiles(120)-refusedCount)*100/countFiles(100))
		require.Positive(t, refusedCount)
		// A compaction can free enough space for a few more files. A refusal after an election has an unknown outcome.
		fileCount := 0
		for _, replica := range cell.Replicas {
			writer := celltest.ConnectClient(t, replica.ClientAddress)
			for err = nil; err == nil ||
				errors.Is(err, client.ErrOutcomeUnknown) && strings.Contains(err.Error(), refusalText); fileCount++ {
				_, err = writer.Put(celltest.NewContext(t), fmt.Sprint("/more/", fileCount), largeContent)
			}
			require.ErrorIs(t, err, client.ErrQuotaExceeded)
			require.ErrorContains(t, err, refusalText)
		}
		actual, err := cell.user.Put(celltest.NewContext(t), "/keyed", nil, client.WithRequestID("early"))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.NoError(t, lock.Release(celltest.NewContext(t)))

		// Every fourth file, so that no file of the store becomes unused as a whole.
		cell.removeDirectory("/files/0")
		cell.waitUntilWritable()
		celltest.RequireContent(t, cell.user, "/files/1/1", string(largeContent))
		// A backup that has fallen behind needs space for a snapshot.
		cell.removeDirectory("/files")
		cell.removeDirectory("/more")
		cell.WaitUntilHealthy()
		for _, replica := range cell.Replicas {
			waitForMetric(t, replica.HTTPAddress, "lockcell_disk_free_bytes", func(value float64) bool {
				return value > float64(getDiskBytes()/2)
			})
		}
		cell.requireNotLogged("setting the data aside")
	})
}

// Small files lie in the store's tables, of which a compaction makes a second copy.
func TestCellThatSmallFilesHaveFilledRecoversThroughDeletion(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	cell := startSmallCell(t, createMemoryDisk)
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			var err error
			for err == nil {
				transaction := &client.Transaction{}
				for range wire.MaxTransactionOperations {
					transaction.Put("/files/"+rand.Text()+strings.Repeat("/"+strings.Repeat("x", 200), 4), nil)
				}
				_, err = cell.user.Commit(celltest.NewContext(t), transaction)
			}
			assert.ErrorContains(t, err, refusalText)
		})
	}
	writers.Wait()
	cell.removeDirectory("/files")
	cell.waitUntilWritable()
	cell.WaitUntilHealthy()
	cell.requireNotLogged("storage failed")
}

func (c *smallCell) removeDirectory(path string) {
	c.t.Helper()
	const exitNotFound = 3
	// The timeout applies to each of its hundreds of requests.
	command := exec.CommandContext(c.t.Context(), celltest.GetBinary(c.t), "rm", "-r", path,
		"--endpoints", strings.Join(c.Endpoints(), ","), "--timeout", celltest.Timeout.String())
	output, _ := command.CombinedOutput()
	require.Contains(c.t, []int{0, exitNotFound}, command.ProcessState.ExitCode(), "%s", output)
}

// extendEveryLog overwrites files until their entries take percent of a disk. It lets no backup fall behind, because a
// snapshot would leave that backup without a log.
func (c *smallCell) extendEveryLog(percent int64) {
	c.t.Helper()
	for remainingCount := countFiles(percent); remainingCount > 0; remainingCount -= writerCount {
		c.writeFiles(min(remainingCount, writerCount), writerCount)
		celltest.WaitForCurrentIndex(c.t, c.Replicas)
	}
}

func TestLogIsReclaimedOnDisksThatAnotherProgramHasFilled(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, createDisk createDiskFunc) {
		t.Helper()
		cell := startSmallCell(t, createDisk)
		// Two replicas start on a full disk, and one runs while its disk fills.
		stopped, running := cell.Replicas[:2], cell.Replicas[2]
		cell.extendEveryLog(20)
		running.Stop() // Only a flushed log can be reclaimed, and a stop flushes it.
		running.Start()
		cell.WaitUntilHealthy()
		cell.extendEveryLog(20)
		for _, replica := range stopped {
			replica.Stop()
		}
		for _, replica := range cell.Replicas {
			cell.occupySpace(replica, 0)
		}
		for _, replica := range stopped {
			replica.Start()
		}
		cell.WaitUntilHealthy()
		cell.waitUntilWritable()
		celltest.RequireContent(t, cell.user, "/files/1/1", string(largeContent))
		cell.requireNotLogged("setting the data aside")
	})
}

func TestRequestsAreRefusedOnlyWhileAMajorityLacksSpace(t *testing.T) {
	t.Parallel()
	runOnEachFileSystem(t, func(t *testing.T, createDisk createDiskFunc) {
		t.Helper()
		reserveBytes := uint64(getDiskBytes() / 8)
		cell := startSmallCell(t, createDisk)
		primary, backups := cell.WaitUntilHealthy()
		removals := []func(){cell.occupySpace(primary, reserveBytes/2)}
		cell.waitForCondition(primary, "disk_space_low")
		for range 100 {
			celltest.PutFile(t, cell.user, "/file", "content")
		}

		removals = append(removals, cell.occupySpace(backups[0], reserveBytes/2))
		for _, replica := range cell.Replicas {
			cell.waitForCondition(replica, "disks_full")
		}
		_, err := cell.user.Put(celltest.NewContext(t), "/file", nil)
		require.ErrorContains(t, err, refusalText)
		lock := celltest.AcquireLock(t, cell.user, "/lock")

		removals = append(removals, cell.occupySpace(primary, reserveBytes/8),
			cell.occupySpace(backups[0], reserveBytes/8))
		cell.waitForCondition(backups[1], "acquires")
		session, err := cell.user.NewSession(celltest.NewContext(t))
		require.NoError(t, err)
		_, err = session.Acquire(celltest.NewContext(t), "/other")
		require.ErrorContains(t, err, refusalText)
		require.NoError(t, lock.Release(celltest.NewContext(t)))

		for _, replica := range cell.Replicas {
			removals = append(removals, cell.occupySpace(replica, 0))
		}
		for _, replica := range cell.Replicas[:2] {
			waitForMetric(t, replica.HTTPAddress, "lockcell_disk_free_bytes", func(value float64) bool {
				return value < float64(reserveBytes/8)
			})
		}
		celltest.WaitUntil(t, func() error {
			if !strings.Contains(primary.ReadLog()+backups[0].ReadLog()+backups[1].ReadLog(), syscall.ENOSPC.Error()) {
				return errors.New("no replica has failed")
			}
			return nil
		})
		for _, removeFile := range removals {
			removeFile()
		}
		cell.WaitUntilHealthy()
		cell.waitUntilWritable()
		celltest.RequireContent(t, cell.user, "/file", "content")
		cell.requireNotLogged("setting the data aside")
	})
}
