package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// Three of five replicas store the cell's last write. They stop before the next entry, and two of their disks are reverted.
func TestBackupReportsTheLossOfTheLastWrite(t *testing.T) {
	for name, unsyncedPercent := range map[string]int{"crash and reboot": 100, "power loss": 0} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				cell := servertest.Start(t, servertest.Options{ReplicaCount: 5, OnVirtualTime: true})
				primary, backups := cell.WaitUntilHealthy()
				holder, diskByReplica := backups[0], map[*servertest.Replica]*disktest.FS{}
				backups[2].Stop()
				backups[3].Stop()
				for _, member := range cell.Replicas {
					diskByReplica[member] = member.Disk.CloneAfterPowerLoss(0, 0)
				}
				response, err := primary.Call(celltest.NewContext(t), newPutRequest("/file", nil))
				require.NoError(t, err)
				require.Nil(t, response.GetError())
				time.Sleep(5 * time.Millisecond)
				diskByReplica[holder] = holder.Disk.CloneAfterPowerLoss(unsyncedPercent, 0)
				cell.Stop()
				for _, member := range cell.Replicas {
					require.NoError(t, continuity.RemoveFiles(member.RuntimeDirectory, member.DataDirectory))
					if member.Storage.FS = diskByReplica[member]; member != holder {
						member.Start()
					}
				}
				cell.WaitUntilHealthy()
				_, err = cell.NewClient(primary.ClientAddress).Get(celltest.NewContext(t), "/file")
				knownissue.ExpectFailure(t, "known-17 (two old disks)", err == nil)

				holder.Start()
				cell.WaitUntilHealthy()
				isReported := strings.Contains(holder.ReadLog(), "the cell has lost committed entries")
				if unsyncedPercent == 0 {
					knownissue.ExpectFailure(t, "known-17 (unreported loss)", isReported)
				} else {
					require.True(t, isReported)
				}
			})
		})
	}
}

func newPutRequest(path string, content []byte) *wire.Request {
	operations := []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: path, Content: content}}
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: operations}}}
}
