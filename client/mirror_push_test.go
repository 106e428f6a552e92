package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestPushedUpdateAppliesOnlyToACopyInItsRange(t *testing.T) {
	m := &Mirror{cell: t.Context(), cursor: &wire.TreeCursor{Revision: 10}, files: newFileTree()}
	first := m.createSnapshot(time.Unix(1, 0))
	m.lastResult.Store(&refreshResult{number: 1, snapshot: first, replaced: make(chan struct{})})
	pushUpdate := func(cell context.Context, afterRevision, modifyRevision, revision uint64) bool {
		files := []*wire.FileEntry{{Path: "/a", Info: &wire.FileInfo{ModifyRevision: modifyRevision}}}
		return m.applyPushedUpdate(pushedUpdate{cell, afterRevision, &wire.TreeUpdate{Files: files, Cursor: &wire.TreeCursor{Revision: revision}}})
	}
	require.False(t, pushUpdate(m.cell, 11, 12, 12), "revision 11 is missing")
	require.False(t, pushUpdate(context.Background(), 10, 12, 12), "the cell differs")
	require.True(t, pushUpdate(m.cell, 8, 9, 9))
	require.Same(t, first, m.ReadCached())

	require.True(t, pushUpdate(m.cell, 8, 10, 11))
	require.Same(t, first.files, m.ReadCached().files, "the copy already had revision 10")
	require.True(t, pushUpdate(m.cell, 10, 12, 13))
	require.Equal(t, Revision(13), m.ReadCached().Revision())
	require.Equal(t, 1, m.ReadCached().Len())
	require.Equal(t, first.ConfirmedAt(), m.ReadCached().ConfirmedAt())
	require.Equal(t, uint64(1), m.lastResult.Load().number)

	m.lastResult.Load().err = ErrPermissionDenied
	require.False(t, pushUpdate(m.cell, 13, 14, 14), "a Read must still receive the error")
	m.lastResult.Load().err, m.cursor.TargetRevision = nil, 14
	require.False(t, pushUpdate(m.cell, 13, 14, 14), "the copy is incomplete")
}
