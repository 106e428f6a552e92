package disk_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// The read lasts until the test ends it, so the result does not depend on the machine's speed. Without the
// lagging backup, a write needs the consensus goroutines of both other replicas.
func TestCellServesWhileALogReadForALaggingBackupBlocks(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const lagBytes = 40 << 20 // More than the log keeps in memory.
	cell := servertest.Start(t, servertest.Options{})
	primary, backups := cell.WaitUntilHealthy()
	lagging, current := backups[0], []*servertest.Replica{primary, backups[1]}
	lagging.Stop()
	writer := celltest.ConnectClient(t, primary.ClientAddress, backups[1].ClientAddress)
	content := string(celltest.GenerateContent(wire.MaxFileSizeBytes))
	for range lagBytes / len(content) {
		celltest.PutFile(t, writer, "/large", content)
	}

	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	readStarted := make(chan struct{})
	reportRead := sync.OnceFunc(func() { close(readStarted) })
	for _, replica := range current {
		replica.Disk.SetHook(func(operation disktest.Operation) error {
			if !operation.IsWrite && strings.HasSuffix(operation.Path, "000003.segment") {
				reportRead()
				<-blocked.Done()
			}
			return nil
		})
	}
	lagging.Start()
	select {
	case <-readStarted:
	case <-time.After(celltest.Timeout):
		require.FailNow(t, "the primary did not read its log")
	}
	for index := range 20 {
		celltest.PutFile(t, writer, "/small", fmt.Sprint(index))
	}

	unblock()
	cell.WaitUntilHealthy()
	celltest.RequireContent(t, celltest.ConnectClient(t, lagging.ClientAddress), "/small", "19")
	require.NotContains(t, lagging.ReadLog(), "installing a snapshot")
}
