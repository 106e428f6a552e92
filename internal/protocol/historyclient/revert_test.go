package historyclient_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// tree is a directory whose numbered files had the content "old" at oldRevision. The first changedCount are "new".
type tree struct {
	t           *testing.T
	client      *client.Client
	options     historyclient.RevertOptions
	commitCount int
}

func connectToNewCell(t *testing.T) *client.Client {
	t.Helper()
	return celltest.ConnectClient(t, celltest.Start(t, celltest.Options{ReplicaCount: 1}).Endpoints()...)
}

func newTree(t *testing.T, connection *client.Client, fileCount, changedCount int) *tree {
	t.Helper()
	f := &tree{t: t, client: connection}
	f.options.Selection = historyclient.Selection{Path: "/" + t.Name(), IsRecursive: true}
	f.options.To = wire.NewRevisionPoint(f.writeFiles(fileCount, "old"))
	f.writeFiles(changedCount, "new")
	return f
}

func (f *tree) getPath(index int) string { return fmt.Sprintf("%s/%04d", f.options.Path, index) }

func (f *tree) writeFiles(count int, content string) (revision uint64) {
	for start := 0; start < count; start += wire.MaxTransactionOperations {
		transaction := new(client.Transaction)
		for index := start; index < min(start+wire.MaxTransactionOperations, count); index++ {
			transaction.Put(f.getPath(index), []byte(content))
		}
		result, err := f.client.Commit(f.t.Context(), transaction)
		require.NoError(f.t, err)
		revision = uint64(result.Revision)
	}
	return revision
}

func (f *tree) putFile(index int, content string, options ...client.WriteOption) uint64 {
	info, err := f.client.Put(f.t.Context(), f.getPath(index), []byte(content), options...)
	require.NoError(f.t, err)
	return uint64(info.ModifyRevision)
}

func (f *tree) deleteFile(index int) uint64 {
	revision, err := f.client.Delete(f.t.Context(), f.getPath(index))
	require.NoError(f.t, err)
	return uint64(revision)
}

func (f *tree) requireContent(index int, expected string) {
	f.t.Helper()
	file, err := f.client.Get(f.t.Context(), f.getPath(index))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(file.Content))
}

func (f *tree) createSession() *client.Session {
	session, err := f.client.NewSession(f.t.Context())
	require.NoError(f.t, err)
	return session
}

// revert calls beforeCommit, which may be nil, before each transaction with the number of the earlier ones.
func (f *tree) revert(beforeCommit func(commitIndex int)) (historyclient.Reversion, error) {
	commitCount := 0
	defer func() { f.commitCount = commitCount }()
	return historyclient.Cell{
		Execute: func(request *wire.Request) (*wire.Response, error) {
			if request.GetTransaction() != nil {
				if beforeCommit != nil {
					beforeCommit(commitCount)
				}
				commitCount++
			}
			return rawclient.Execute(f.t.Context(), f.client, request)
		},
		GetCode: getCode,
	}.Revert(f.options)
}

func getCode(err error) wire.Code {
	if remote, ok := errors.AsType[*client.Error](err); ok && historyclient.GetFailure(err) == nil {
		return wire.ParseCode(remote.Code)
	}
	return historyclient.GetFailure(err).GetCode()
}

func TestConcurrentChangeFailsTheRevert(t *testing.T) {
	connection := connectToNewCell(t)
	for name, change := range map[string]func(*tree){
		"write of a changed file":       func(f *tree) { f.putFile(1, "other") },
		"write of an unchanged file":    func(f *tree) { f.putFile(2, "other") },
		"deletion of an unchanged file": func(f *tree) { f.deleteFile(2) },
		"creation":                      func(f *tree) { f.putFile(3, "other") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTree(t, connection, 3, 2)
			_, err := f.revert(func(int) { change(f) })
			require.Equal(t, wire.Code_REVISION_MISMATCH, getCode(err), err)
			f.requireContent(0, "new")
		})
	}
}

func TestIrrelevantChangesDoNotFailTheRevert(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 3, 2)
	result, err := f.revert(func(commitIndex int) {
		session := f.createSession()
		f.putFile(10, "alive", client.Ephemeral(session))
		if commitIndex == 0 {
			f.deleteFile(10)
		}
		require.NoError(t, session.Close(t.Context()))
	})
	require.NoError(t, err)
	require.Len(t, result.Changes, 2)
	require.Equal(t, 2, f.commitCount)
	f.requireContent(0, "old")
}

func TestEphemeralFileIsNotReplaced(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 3, 1)
	session := f.createSession()
	f.deleteFile(1)
	_, err := f.revert(func(int) { f.putFile(1, "alive", client.Ephemeral(session)) })
	require.Equal(t, wire.Code_REVISION_MISMATCH, getCode(err), err)
	f.putFile(2, "alive", client.Ephemeral(session))
	result, err := f.revert(nil)
	require.NoError(t, err)
	require.Equal(t, 2, result.EphemeralCount)
	for index, expected := range []string{"old", "alive", "alive"} {
		f.requireContent(index, expected)
	}
}

func TestLimitsOfOneTransaction(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 129, 129)
	f.options.RequiresAtomicity = true
	_, err := f.revert(nil)
	require.Equal(t, wire.Code_TOO_LARGE, getCode(err), err)
	f.putFile(128, "old")
	result, err := f.revert(nil)
	require.NoError(t, err)
	require.Equal(t, []any{true, 128, 1}, []any{result.IsAtomic, len(result.Changes), f.commitCount})

	large := string(slices.Repeat([]byte("x"), wire.MaxFileSizeBytes))
	for index := range 5 {
		f.options.To = wire.NewRevisionPoint(f.putFile(index, large))
	}
	f.writeFiles(4, "new")
	result, err = f.revert(nil)
	require.NoError(t, err)
	require.Equal(t, []any{true, 1}, []any{result.IsAtomic, f.commitCount})
	f.writeFiles(5, "new")
	f.options.RequiresAtomicity = false
	result, err = f.revert(nil)
	require.NoError(t, err)
	require.Equal(t, []any{false, 5}, []any{result.IsAtomic, f.commitCount})
	f.requireContent(4, large)
}

func TestPartialRevertIsUnknownAndCanBeFinished(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 1100, 1100)
	_, err := f.revert(func(commitIndex int) {
		if commitIndex == 1 {
			f.putFile(0, "other")
		}
	})
	require.Equal(t, wire.Code_OUTCOME_UNKNOWN, getCode(err), err)
	require.ErrorContains(t, err, "stopped after 128 of 1100 files")
	f.requireContent(0, "other")
	result, err := f.revert(nil)
	require.NoError(t, err)
	require.Len(t, result.Changes, 1100-127)
	f.requireContent(1099, "old")
}

func TestConcurrentCopiesWriteEachFileOnce(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 300, 300)
	f.options.IfUnchangedAfter = f.putFile(300, "created")
	var second historyclient.Reversion
	first, err := f.revert(func(commitIndex int) {
		if commitIndex == 1 {
			var err error
			second, err = f.revert(nil)
			require.NoError(t, err)
		}
	})
	require.NoError(t, err)
	require.Equal(t, f.options.IfUnchangedAfter+3, first.Revision)
	require.Equal(t, []any{first.Revision, 301, 301}, []any{second.Revision, len(first.Changes), len(second.Changes)})
}

func TestLateCopyUndoesNoLaterChange(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 1, 0)
	f.options.IfUnchangedAfter = f.deleteFile(0)
	f.options.Selection = historyclient.Selection{Path: f.getPath(0)}
	_, err := f.revert(nil)
	require.NoError(t, err)
	_, err = connection.Delete(t.Context(), f.options.Path)
	require.NoError(t, err)
	_, err = f.revert(nil)
	require.Equal(t, wire.Code_REVISION_MISMATCH, getCode(err), err)
	require.Zero(t, f.commitCount)
}

func TestGapAndStaleSequencerChangeNothing(t *testing.T) {
	connection := connectToNewCell(t)
	f := newTree(t, connection, 2, 2)
	f.options.Conditions = []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: "/lock", Value: 1}}
	for _, f.options.IsDryRun = range []bool{true, false} {
		_, err := f.revert(nil)
		require.Equal(t, wire.Code_STALE_SEQUENCER, getCode(err), err)
	}
	f.options.Conditions = nil
	require.NoError(t, connection.PurgeHistory(t.Context(), f.getPath(1), client.PurgeOptions{}))
	_, err := f.revert(nil)
	require.Equal(t, wire.Code_HISTORY_COMPACTED, getCode(err), err)
	f.requireContent(0, "new")
}
