package backup

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

func TestExtractChangesNoFileOfTheSource(t *testing.T) {
	path := t.TempDir()
	directory, err := datadir.Open(path, datadir.Options{})
	require.NoError(t, err)
	machine, err := state.Open(directory.Store())
	require.NoError(t, err)
	_, err = machine.Apply([]state.Entry{{Index: 7, Term: 1, Body: &wire.Entry{Initialize: &wire.Initialize{Floor: 1000}}}}, 0)
	require.NoError(t, err)
	require.ErrorIs(t, Extract(t.Context(), io.Discard, path, t.TempDir()), datadir.ErrLocked)
	require.NoError(t, directory.Close())

	readFiles := func() map[string][]byte {
		contentByPath := map[string][]byte{}
		require.NoError(t, fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				contentByPath[name], err = os.ReadFile(filepath.Join(path, name))
			}
			return err
		}))
		return contentByPath
	}
	expected := readFiles()
	require.NoError(t, Extract(t.Context(), io.Discard, path, t.TempDir()))
	require.Equal(t, expected, readFiles())
}
