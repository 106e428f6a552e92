package server_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// damageContent waits until a blob file of replica holds content, and flips one bit of it.
func damageContent(t *testing.T, replica *servertest.Replica, content string) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		for _, path := range disktest.ListFiles(t, replica.Disk, replica.DataDirectory+"/replica-data/state-initial") {
			file, err := replica.Disk.Open(path)
			if err != nil {
				return err
			}
			data, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			if offset := bytes.Index(data, []byte(content)); offset >= 0 {
				disktest.FlipBit(t, replica.Disk, path, offset)
				return nil
			}
		}
		return errors.New("no state file holds the content")
	})
}

func waitForLog(t *testing.T, replica *servertest.Replica, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(replica.ReadLog(), text) }, celltest.Timeout, 10*time.Millisecond, text)
}

func TestScrubRepairsUnreadDamageOnceTheCellCanLoseTheReplica(t *testing.T) {
	cell := servertest.Start(t, servertest.Options{Configure: func(config *server.Config) {
		config.ScrubDelay, config.ScrubInterval = 50*time.Millisecond, 200*time.Millisecond
		config.Storage.FlushInterval = 2 * time.Second
	}})
	primary, backups := cell.WaitUntilHealthy()
	damaged, stopped := backups[0], backups[1]
	content := strings.Repeat("never read ", 1000)
	celltest.PutFile(t, celltest.ConnectClient(t, primary.ClientAddress), "/unread", content)
	waitForLog(t, damaged, "the scrub found no damage")

	stopped.Stop()
	damageContent(t, damaged, content)
	waitForLog(t, damaged, "the scrub failed")
	waitForMetrics(t, damaged, "lockcell_data_losses_total 0", "lockcell_ready 1")

	stopped.Start()
	waitForMetrics(t, damaged, "lockcell_data_losses_total 1", "lockcell_snapshots_installed_total 1", "lockcell_ready 1")
	celltest.RequireContent(t, celltest.ConnectClient(t, damaged.ClientAddress), "/unread", content)
	waitForMetrics(t, primary, "lockcell_data_losses_total 0", "lockcell_storage_failures_total 0")
}

func TestScrubRepairsALostRecordThatNoRequestReads(t *testing.T) {
	cell := servertest.Start(t, servertest.Options{Configure: func(config *server.Config) { config.ScrubDelay = 50 * time.Millisecond }})
	damaged := cell.Replicas[0]
	user := celltest.ConnectClient(t, damaged.ClientAddress)
	celltest.PutFile(t, user, "/unread", "content")
	var directory *datadir.Directory
	celltest.WaitUntil(t, func() (err error) {
		damaged.Stop()
		directory, err = datadir.Open(damaged.DataDirectory, damaged.Storage)
		require.NoError(t, err)
		if found, err := directory.Store().Get([]byte("f/unread"), func([]byte) error { return nil }); found {
			return err
		}
		require.NoError(t, directory.Close())
		damaged.Start()
		cell.WaitUntilHealthy()
		return errors.New("the replica had relayed the write and not applied it")
	})
	batch := directory.Store().NewBatch()
	batch.Delete([]byte("c/unread"))
	batch.Delete([]byte("f/unread"))
	require.NoError(t, errors.Join(batch.Commit(servertest.ReadPosition(t, directory).Index), directory.Close()))

	damaged.Start()
	waitForMetrics(t, damaged, "lockcell_data_losses_total 1", "lockcell_snapshots_installed_total 1", "lockcell_ready 1")
	celltest.RequireContent(t, user, "/unread", "content")
}

// badSectorFS fails each read of the first state that returns content.
type badSectorFS struct {
	vfs.FS
	content []byte
}

type badSectorFile struct {
	vfs.File
	fs   *badSectorFS
	path string
}

func (fs *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	return badSectorFile{file, fs, path}, err
}

func (fs *badSectorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return badSectorFile{file, fs, path}, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if strings.Contains(f.path, "state-initial") && bytes.Contains(buffer[:length], f.fs.content) {
		return 0, &os.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return length, err
}

func TestReadsOfDamagedSectorsOnAMajorityRepairOneVoterAtATime(t *testing.T) {
	for name, isUnreadable := range map[string]bool{"failed checksum": false, "bad sector": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
				primary, backups := cell.WaitUntilHealthy()
				user := cell.NewClient(primary.ClientAddress)
				getContent := func(damaged *servertest.Replica) string { return strings.Repeat(damaged.Name, 1000) }
				for _, damaged := range backups {
					celltest.PutFile(t, user, "/"+damaged.Name, getContent(damaged))
					time.Sleep(time.Second)
					damaged.Stop()
					if isUnreadable {
						damaged.Storage.FS = &badSectorFS{damaged.Storage.FS, []byte(getContent(damaged))}
					} else {
						damageContent(t, damaged, getContent(damaged))
					}
					damaged.Start()
					cell.WaitUntilHealthy()
				}
				results := make(chan error, len(backups))
				for _, damaged := range backups {
					reader := cell.NewClient(damaged.ClientAddress)
					go func() {
						_, err := reader.Get(celltest.NewContext(t), "/"+damaged.Name)
						results <- err
					}()
				}
				require.NoError(t, errors.Join(<-results, <-results))
				for _, damaged := range backups {
					waitForLog(t, damaged, "installing a snapshot")
				}
				cell.WaitUntilHealthy()
				for _, repaired := range backups {
					celltest.RequireContent(t, cell.NewClient(repaired.ClientAddress), "/"+repaired.Name, getContent(repaired))
				}
			})
		})
	}
}
