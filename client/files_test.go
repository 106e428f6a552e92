package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestFileLifecycle(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		ctx := f.getContext()
		requireClass(t, getError(f.Put(ctx, "/a", nil, client.IfExists())), client.ErrRejected, client.ErrRevisionMismatch)
		created := f.putFile("/a", "one", client.IfAbsent())
		requireClass(t, getError(f.Put(ctx, "/a", nil, client.IfAbsent())), client.ErrRejected, client.ErrRevisionMismatch)
		modified := f.putFile("/a", "two", client.IfRevision(created.ModifyRevision))
		require.ErrorIs(t, getError(f.Delete(ctx, "/a", client.IfRevision(created.ModifyRevision))), client.ErrRevisionMismatch)

		file, err := f.Get(ctx, "/a")
		require.NoError(t, err)
		require.Equal(t, client.File{FileInfo: modified, Content: []byte("two"), Revision: modified.ModifyRevision}, file)
		info, err := f.Stat(ctx, "/a")
		require.NoError(t, err)
		require.Equal(t, modified, info)

		revision, err := f.Delete(ctx, "/a")
		require.NoError(t, err)
		_, err = f.Get(ctx, "/a")
		requireClass(t, err, client.ErrRejected, client.ErrNotFound)
		details, _ := errors.AsType[*client.Error](err)
		require.Equal(t, revision, details.Revision)
		require.Equal(t, "not_found", details.Code)
	})
}

func TestTransactionIsAtomicAndReusable(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		transaction := new(client.Transaction).RequireAbsent("/new").Put("/new", []byte("x")).Delete("/old")
		require.ErrorIs(t, getError(f.Commit(f.getContext(), transaction)), client.ErrNotFound)
		require.ErrorIs(t, getError(f.Get(f.getContext(), "/new")), client.ErrNotFound)
		f.putFile("/old", "")
		require.ErrorIs(t, getError(f.Commit(f.getContext(), transaction, client.IfSequencer("/lock", 1))), client.ErrStaleSequencer)

		result, err := f.Commit(f.getContext(), transaction)
		require.NoError(t, err)
		require.Equal(t, result.Revision, result.Files[0].CreateRevision)
		require.Zero(t, result.Files[1])
	})
}

func TestListingCoversEveryPage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		var expected, actual []string
		for index := range wire.MaxPageSize + 5 {
			expected = append(expected, fmt.Sprintf("sub/%04d", index))
			f.putFile("/d/"+expected[index], "")
		}
		for entry, err := range f.Walk(f.getContext(), "/d") {
			require.NoError(t, err)
			actual = append(actual, entry.Name)
		}
		require.Equal(t, expected, actual)
		page, err := f.List(f.getContext(), "/d", client.ListOptions{})
		require.NoError(t, err)
		require.Equal(t, []client.DirectoryEntry{{Name: "sub", IsDirectory: true}}, page.Entries)
	})
}

func TestInvalidInputIsRejectedWithoutARequest(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		ctx := f.getContext()
		requireClass(t, getError(f.Put(ctx, "/a", make([]byte, client.MaxFileSizeBytes+1))), client.ErrRejected, client.ErrTooLarge)
		for _, err := range []error{
			getError(f.Get(ctx, "relative")),
			getError(f.Put(ctx, "/a", nil, client.WithRequestID(""))),
			getError(f.Put(ctx, "/a", nil, client.IfSequencer("/lock", 0))),
			getError(f.Put(ctx, "/a", nil, client.IfRevision(0))),
			getError(f.NewSession(ctx, client.WithLease(-time.Second))),
			getError(f.NewSession(ctx, client.WithLease(12))),
			getError(f.Watch(ctx, "/a//b", client.WatchOptions{})),
			getError(client.New(ctx, client.Config{})),
			getError(client.New(ctx, client.Config{Endpoints: []string{"no-port"}, Dialer: f.network.Dial})),
			f.SetLimits(ctx, client.Limits{ResultRetention: time.Millisecond}),
		} {
			requireClass(t, err, client.ErrRejected, client.ErrInvalidArgument)
		}
		require.Empty(t, f.recorder.Events().Sends)
	})
}

func TestMutationsWorkWhenTheSessionQuotaIsExhausted(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.putFile("/a", "")
		require.NoError(t, f.SetLimits(f.getContext(), client.Limits{MaxSessions: 1}))
		other := f.connectAnother()
		requireClass(t, getError(other.NewSession(f.getContext())), client.ErrRejected, client.ErrQuotaExceeded)
		require.NoError(t, getError(other.Delete(f.getContext(), "/a")))
		require.NoError(t, other.SetLimits(f.getContext(), client.Limits{MaxSessions: 7}))
		usage, err := other.GetUsage(f.getContext())
		require.NoError(t, err)
		require.EqualValues(t, 7, usage.Limits.MaxSessions)
		require.EqualValues(t, 1, usage.SessionCount)
	})
}

func TestACLRulesRoundTrip(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		rule := client.ACLRule{Path: "/app", Principal: "worker", Permissions: client.PermissionRead | client.PermissionLock}
		require.NoError(t, f.SetACL(f.getContext(), rule))
		rules, err := f.ListACLs(f.getContext())
		require.NoError(t, err)
		require.Equal(t, []client.ACLRule{rule}, rules)
	})
}

func TestBackupIsRetriedOnlyBeforeItsFirstChunk(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		failFirstCopies(f, 2, wire.Code_UNAVAILABLE)
		var output bytes.Buffer
		var reportedBytes uint64
		require.NoError(t, f.SaveBackup(f.getContext(), &output, func(writtenBytes, _ uint64) { reportedBytes = writtenBytes }))
		require.Equal(t, clienttest.BackupSizeBytes, output.Len())
		require.EqualValues(t, clienttest.BackupSizeBytes, reportedBytes)

		_, closedPipe := io.Pipe()
		require.NoError(t, closedPipe.Close())
		require.ErrorIs(t, f.SaveBackup(f.getContext(), closedPipe, nil), io.ErrClosedPipe)

		f.network.SetFilter(func(m message) bool {
			if m.Response.GetBackup().GetLast() {
				m.ReplyWithError(wire.Code_UNAVAILABLE)
			}
			return !m.Response.GetBackup().GetLast()
		})
		output.Reset()
		require.ErrorIs(t, f.SaveBackup(f.getContext(), &output, nil), client.ErrUnavailable)
		require.LessOrEqual(t, output.Len(), clienttest.BackupSizeBytes)
	})
}
