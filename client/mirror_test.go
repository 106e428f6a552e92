package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// treeState has the checksum of each content at revision.
type treeState struct {
	revision  client.Revision
	checksums map[string]uint64
}

func newTreeState(snapshot *client.Snapshot) treeState {
	state := treeState{snapshot.Revision(), map[string]uint64{}}
	for path, file := range snapshot.All() {
		state.checksums[path] = xxhash.Sum64(file.Content)
	}
	return state
}

// commitRandomChanges changes several of paths in one transaction, and returns the state that follows previous.
func commitRandomChanges(ctx context.Context, writer *client.Client, paths []string, previous treeState) (treeState, error) {
	var transaction client.Transaction
	checksums := maps.Clone(previous.checksums)
	for _, index := range rand.Perm(len(paths))[:2+rand.IntN(6)] {
		path := paths[index]
		if _, exists := checksums[path]; exists && rand.IntN(4) == 0 {
			transaction.Delete(path)
			delete(checksums, path)
			continue
		}
		content := fmt.Append(make([]byte, rand.IntN(96<<10)), previous.revision)
		transaction.Put(path, content)
		checksums[path] = xxhash.Sum64(content)
	}
	result, err := writer.Commit(ctx, &transaction)
	return treeState{result.Revision, checksums}, err
}

// One writer records each state of a subtree that exceeds one response. Every snapshot must equal the state at its
// revision, and a linearizable read must not precede the last acknowledged one.
func TestSnapshotsAreNeverMixedDuringFailovers(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	connect := func() *client.Client { return celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()}) }
	writer, reader := connect(), connect()
	var paths []string
	for index := range 40 {
		paths = append(paths, fmt.Sprintf("/tree/%d/%d", index%3, index))
	}
	polled, followed := startMirror(t, connect(), "/tree"), startMirror(t, connect(), "/tree")
	var acknowledged atomic.Uint64
	requireCurrent := func(read func(context.Context) (*client.Snapshot, error)) func(context.Context) (*client.Snapshot, error) {
		return func(ctx context.Context) (*client.Snapshot, error) {
			minRevision := client.Revision(acknowledged.Load())
			snapshot, err := read(ctx)
			if err == nil {
				assert.GreaterOrEqual(t, snapshot.Revision(), minRevision)
			}
			return snapshot, err
		}
	}
	reads := []func(context.Context) (*client.Snapshot, error){
		requireCurrent(polled.Read),
		requireCurrent(polled.Read),
		requireCurrent(func(ctx context.Context) (*client.Snapshot, error) {
			mirror, err := reader.Mirror(ctx, "/tree")
			if err != nil {
				return nil, err
			}
			defer mirror.Close()
			return mirror.ReadCached(), nil
		}),
		requireCurrent(func(ctx context.Context) (*client.Snapshot, error) { return reader.GetFiles(ctx, paths...) }),
		func(ctx context.Context) (*client.Snapshot, error) {
			return followed.WaitForChange(ctx, followed.ReadCached())
		},
	}

	var group sync.WaitGroup
	defer group.Wait()
	load, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	states := []treeState{{checksums: map[string]uint64{}}}
	group.Go(func() {
		for load.Err() == nil {
			state, err := commitRandomChanges(celltest.NewContext(t), writer, paths, states[len(states)-1])
			assert.NoError(t, err)
			states = append(states, state)
			acknowledged.Store(uint64(state.revision))
		}
	})
	observed, readCounts := make([][]treeState, len(reads)), make([]atomic.Int64, len(reads))
	for index, read := range reads {
		group.Go(func() {
			for load.Err() == nil {
				if snapshot, err := read(load); err == nil {
					observed[index] = append(observed[index], newTreeState(snapshot))
					readCounts[index].Add(1)
				} else if load.Err() == nil {
					assert.ErrorIs(t, err, client.ErrTooLarge)
				}
			}
		})
	}
	for faultIndex := range 5 {
		if faultIndex > 0 {
			cell.RestartPrimary()
		}
		for index := range readCounts {
			expectedCount := readCounts[index].Load() + 3
			require.Eventually(t, func() bool { return readCounts[index].Load() >= expectedCount }, celltest.Timeout, time.Millisecond)
		}
	}
	stopLoad()
	group.Wait()

	for _, sequence := range observed {
		requireObservedStates(t, states, sequence)
	}
	t.Logf("%d transactions, %d snapshots", len(states)-1, len(slices.Concat(observed...)))
}

// requireObservedStates checks that each of sequence is the one of states at its revision, and that none goes back.
func requireObservedStates(t *testing.T, states, sequence []treeState) {
	t.Helper()
	remaining := states
	for _, actual := range sequence {
		for len(remaining) > 1 && remaining[1].revision <= actual.revision {
			remaining = remaining[1:]
		}
		require.Equal(t, remaining[0].checksums, actual.checksums, "revision %d", actual.revision)
	}
}

func startMirror(t testing.TB, c *client.Client, path string) *client.Mirror {
	t.Helper()
	mirror, err := c.Mirror(celltest.NewContext(t), path)
	require.NoError(t, err)
	t.Cleanup(mirror.Close)
	return mirror
}

// waitForContent sends no request, so only the mirror's own refreshes can end it.
func waitForContent(t *testing.T, mirror *client.Mirror, path, expected string) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		if file, _ := mirror.ReadCached().Get(path); string(file.Content) != expected {
			return errors.New("the content is " + string(file.Content))
		}
		return nil
	})
}

// Only a request confirms a snapshot, so a change with the previous time of confirmation needed none.
func TestMirrorReceivesAChangeWithoutARequest(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{ReplicaCount: 1}), celltest.NewContext(t)
	c := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	mirror := startMirror(t, c, "/a")
	for isPushed := false; !isPushed; {
		previous := mirror.ReadCached()
		expected := fmt.Append(nil, previous.Revision())
		require.NoError(t, getError(c.Put(ctx, "/a/b", expected)))
		next, err := mirror.WaitForChange(ctx, previous)
		require.NoError(t, err)
		actual, _ := next.Get("/a/b")
		require.Equal(t, expected, actual.Content)
		isPushed = next.ConfirmedAt().Equal(previous.ConfirmedAt())
	}
}

func TestMirrorFollowsARestoredCell(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{ReplicaCount: 1}), celltest.NewContext(t)
	c := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	mirror := startMirror(t, c, "/a")
	require.Zero(t, mirror.ReadCached().Len())
	require.NoError(t, getError(c.Put(ctx, "/a", []byte("saved"))))
	var saved bytes.Buffer
	require.NoError(t, c.SaveBackup(ctx, &saved, nil))
	require.NoError(t, getError(c.Commit(ctx, new(client.Transaction).Put("/a", []byte("lost")).Put("/a/b", nil))))
	waitForContent(t, mirror, "/a", "lost")
	earlier := mirror.ReadCached()

	restoreCell(t, cell, saved.Bytes())
	waitForContent(t, mirror, "/a", "saved")
	require.Equal(t, 1, mirror.ReadCached().Len())
	require.Equal(t, 2, earlier.Len())
	require.NoError(t, getError(c.Put(ctx, "/a", []byte("new"))))
	waitForContent(t, mirror, "/a", "new")

	c.Abort()
	require.ErrorIs(t, getError(mirror.WaitForChange(ctx, mirror.ReadCached())), client.ErrClosed)
	require.ErrorIs(t, getError(mirror.Read(ctx)), client.ErrClosed)
}

func TestMirrorFailsOnlyWhileItLacksPermission(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true}), celltest.NewContext(t)
	connect := func(files pki.Files) *client.Client {
		credentials, err := client.LoadCredentials(files.CA, files.Certificate, files.Key)
		require.NoError(t, err)
		return celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints(), Credentials: credentials})
	}
	operator, worker := connect(cell.OperatorFiles), connect(cell.Authority.Issue("worker", pki.RoleClient))
	granted := client.ACLRule{Path: "/a", Principal: "worker", Permissions: client.PermissionRead}
	require.NoError(t, operator.SetACL(ctx, granted))
	require.ErrorIs(t, getError(worker.Mirror(ctx, "/")), client.ErrPermissionDenied)
	require.ErrorIs(t, getError(worker.Mirror(ctx, "a")), client.ErrInvalidArgument)
	mirror := startMirror(t, worker, "/a")

	require.NoError(t, operator.SetACL(ctx, client.ACLRule{Path: "/a", Principal: "worker"}))
	require.NoError(t, getError(operator.Put(ctx, "/a/b", []byte("new"))))
	require.ErrorIs(t, getError(mirror.Read(ctx)), client.ErrPermissionDenied)
	require.Zero(t, mirror.ReadCached().Len())
	require.NoError(t, operator.SetACL(ctx, granted))
	waitForContent(t, mirror, "/a/b", "new")
}

// BenchmarkSnapshots times each read on a cell of three processes, with files of 128 bytes.
func BenchmarkSnapshots(b *testing.B) {
	cell, ctx := celltest.Start(b, celltest.Options{InjectsFaults: true}), b.Context()
	c := celltest.NewClient(b, client.Config{Endpoints: cell.Endpoints()})
	for _, fileCount := range []int{2, client.MaxGetFilesPaths, 100_000} {
		directory, paths := fmt.Sprintf("/%d", fileCount), make([]string, fileCount)
		for index := range paths {
			paths[index] = fmt.Sprintf("%s/%d/%d", directory, index/1000, index)
		}
		for chunk := range slices.Chunk(paths, 128) {
			var transaction client.Transaction
			for _, path := range chunk {
				transaction.Put(path, fmt.Appendf(nil, "%128s", path))
			}
			require.NoError(b, getError(c.Commit(ctx, &transaction)))
		}
		runBenchmark := func(name string, operation func() error) {
			b.Run(fmt.Sprintf("%s/files=%d", name, fileCount), func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, operation())
				}
			})
		}
		if fileCount <= client.MaxGetFilesPaths {
			runBenchmark("GetFiles", func() error { return getError(c.GetFiles(ctx, paths...)) })
		}
		runBenchmark("Start", func() error {
			mirror, err := c.Mirror(ctx, directory)
			if err == nil {
				mirror.Close()
			}
			return err
		})
		mirror := startMirror(b, c, directory)
		require.Equal(b, fileCount, mirror.ReadCached().Len())
		runBenchmark("Read", func() error { return getError(mirror.Read(ctx)) })
		runBenchmark("PutAndWaitForChange", func() error {
			previous := mirror.ReadCached()
			return errors.Join(getError(c.Put(ctx, paths[0], nil)), getError(mirror.WaitForChange(ctx, previous)))
		})
	}
}
