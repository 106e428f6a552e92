package disk_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestCellThatHistoriesHaveFilledRecovers(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const diskBytes, lockCount = 16 << 20, 4096
	cell := startSmallCell(t, func(t *testing.T, _ int64) smallDisk {
		t.Helper()
		return createMemoryDisk(t, diskBytes)
	})
	session, err := cell.user.NewSession(celltest.NewContext(t))
	require.NoError(t, err)
	suffix := strings.Repeat("/"+strings.Repeat("x", 240), 4)
	var workers sync.WaitGroup
	for worker := range writerCount {
		workers.Go(func() {
			for number := range lockCount / writerCount {
				lock, err := session.Acquire(celltest.NewContext(t), fmt.Sprint("/", worker, "/", number, suffix))
				if errors.Is(err, client.ErrQuotaExceeded) || errors.Is(err, client.ErrOutcomeUnknown) ||
					!assert.NoError(t, err) || !assert.NoError(t, lock.Release(celltest.NewContext(t))) {
					return
				}
			}
		})
	}
	workers.Wait()
	cell.waitUntilWritable()
}

func TestFileHistoryIsDroppedBeforeWritesAreRefusedAndOnlyForAMajority(t *testing.T) {
	t.Parallel()
	reserveBytes := uint64(getDiskBytes() / 8)
	cell := startSmallCell(t, createMemoryDisk)
	primary, backups := cell.WaitUntilHealthy()
	first, err := cell.user.Put(celltest.NewContext(t), "/config/file", []byte("first"))
	require.NoError(t, err)
	overwriteAndReadFirst := func() error {
		celltest.PutFile(t, cell.user, "/config/file", "later")
		_, err := cell.user.GetAt(celltest.NewContext(t), "/config/file", client.AtRevision(first.ModifyRevision))
		return err
	}

	cell.occupySpace(primary, 3*reserveBytes/2)
	cell.waitForCondition(primary, "disk_space_low")
	for range 100 {
		require.NoError(t, overwriteAndReadFirst())
	}

	cell.occupySpace(backups[0], 2*reserveBytes)
	celltest.WaitUntil(t, func() error {
		if err := overwriteAndReadFirst(); !errors.Is(err, client.ErrHistoryCompacted) {
			return fmt.Errorf("the past read returned %w, expected ErrHistoryCompacted", err)
		}
		return nil
	})
	isZero := func(value float64) bool { return value == 0 }
	waitForMetric(t, backups[1].HTTPAddress, "lockcell_file_history_bytes", isZero)
}
