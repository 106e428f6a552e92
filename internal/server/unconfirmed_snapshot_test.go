package server_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestReceiverOfASnapshotAppliesUnconfirmedEntriesItself(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true, Configure: func(config *server.Config) { config.LogRetentionBytes = 50_000 }})
		sender, backups := cell.WaitUntilHealthy()
		receiver, witness, user := backups[0], backups[1], cell.NewClient(sender.ClientAddress)
		receiver.Stop()
		for range 4 {
			celltest.PutFile(t, user, "/flushed", strings.Repeat("x", 100_000))
		}
		time.Sleep(22 * time.Second)
		celltest.PutFile(t, user, "/unflushed", "content")
		time.Sleep(time.Second)
		witness.Stop()
		sender.Disk.SetHook(func(disktest.Operation) error { return syscall.EIO }) // As in a crash, nothing is flushed.
		sender.Stop()
		sender.Disk.SetHook(nil)
		directory, err := datadir.Open(sender.DataDirectory, sender.Storage)
		require.NoError(t, err)
		flushedIndex := servertest.ReadPosition(t, directory).Index
		require.NoError(t, directory.Close())

		sender.Start()
		time.Sleep(22 * time.Second) // No replica can confirm the entries that it applies again.
		receiver.Start()
		cell.WaitUntilHealthy()
		require.Regexp(t, fmt.Sprintf(`installing a snapshot.* index=%d\b`, flushedIndex), receiver.ReadLog())
		celltest.RequireContent(t, cell.NewClient(receiver.ClientAddress), "/unflushed", "content")
	})
}
