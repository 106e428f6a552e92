package datadir

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

func TestScrubFindsDamageInCachedBlocksWithoutStoppingTheStore(t *testing.T) {
	for _, suffix := range []string{"1.records", "2.records"} {
		fs := disktest.NewFS()
		populateDirectory(t, testPath, Options{FS: fs})
		directory := openDirectory(t, testPath, Options{FS: fs, ScrubBytesPerSecond: math.MaxInt})
		requireState(t, directory.Store(), 10)
		path := findStateFile(t, fs, suffix)
		size := len(disktest.ReadFile(t, fs, path))
		for offset := range size {
			disktest.FlipBit(t, fs, path, offset)
			require.ErrorIs(t, directory.ScrubState(t.Context()), kv.ErrCorrupt, "%s, offset %d of %d", path, offset, size)
			disktest.FlipBit(t, fs, path, offset)
		}
		require.NoError(t, directory.ScrubState(t.Context()))
		requireState(t, directory.Store(), 10)

		require.NoError(t, fs.Remove(path))
		require.ErrorIs(t, directory.ScrubState(t.Context()), kv.ErrCorrupt)
	}
}

func TestScrubIgnoresFilesThatCompactionsDelete(t *testing.T) {
	directory := openDirectory(t, t.TempDir(), Options{})
	ctx, cancel := context.WithCancel(t.Context())
	var writer errgroup.Group
	writer.Go(func() (err error) {
		defer cancel()
		for flushCount := uint64(0); flushCount < 60 && err == nil; flushCount++ {
			if err = commitRange(directory.Store(), 1+flushCount, 300); err == nil {
				err = directory.state.Load().Flush()
			}
		}
		return err
	})
	for ctx.Err() == nil {
		require.NoError(t, directory.ScrubState(t.Context()))
	}
	require.NoError(t, writer.Wait())
}

func TestScrubIsRateLimited(t *testing.T) {
	const bytesPerSecond, minStateBytes = 2 << 20, 1_500_000
	directory := openDirectory(t, testPath, Options{FS: disktest.NewFS(), ScrubBytesPerSecond: bytesPerSecond})
	require.NoError(t, commitRange(directory.Store(), 1, 1000))
	require.NoError(t, directory.state.Load().Flush())
	startedAt := time.Now()
	require.NoError(t, directory.ScrubState(t.Context()))
	require.GreaterOrEqual(t, time.Since(startedAt), (minStateBytes-scrubBurstBytes)*time.Second/bytesPerSecond)

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	err := directory.ScrubState(cancelled)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, kv.ErrCorrupt)
}
