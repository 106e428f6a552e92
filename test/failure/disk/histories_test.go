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
