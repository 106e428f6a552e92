package backup

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

func openInitializedDirectory(t *testing.T, path string) *datadir.Directory {
	t.Helper()
	directory, err := datadir.Open(path, datadir.Options{})
	require.NoError(t, err)
	machine, err := state.Open(directory.Store())
	require.NoError(t, err)
	_, err = machine.Apply([]state.Entry{{Index: 7, Term: 1, Body: &logwire.Entry{Initialize: &logwire.Initialize{Floor: 1000}}}}, 0)
	require.NoError(t, err)
	return directory
}

func TestExtractOfADisputedStateNeedsAConfirmation(t *testing.T) {
	path := t.TempDir()
	directory := openInitializedDirectory(t, path)
	require.NoError(t, directory.SaveIdentity(wire.AppendMessage(nil, &peerwire.Identity{Disputes: []*peerwire.Dispute{{Peer: "r2", LastIndex: 7}}})))
	require.NoError(t, directory.Close())
	require.ErrorIs(t, Extract(t.Context(), io.Discard, path, t.TempDir(), false, t.Errorf), ErrDisputed)
	require.NoError(t, Extract(t.Context(), io.Discard, path, t.TempDir(), true, t.Errorf))
}

func TestExtractRefusesARestoredDirectoryWithoutACell(t *testing.T) {
	path := t.TempDir()
	_, err := Restore(bytes.NewReader(createBackup(t, 1)), path, RestoreOptions{})
	require.NoError(t, err)
	require.ErrorContains(t, Extract(t.Context(), io.Discard, path, t.TempDir(), false, t.Errorf), "no state of a cell")
}

func TestDifferentStatesAtOneLogPositionAreNotChosenByChance(t *testing.T) {
	var summaries []Summary
	for _, fileCount := range []int{1, 1, 2} {
		summary, err := Verify(bytes.NewReader(createBackup(t, fileCount)))
		require.NoError(t, err)
		summary.voterIDs = []uint64{1}
		summaries = append(summaries, summary)
	}
	_, err := ChooseMostCurrent(summaries[:2])
	require.NoError(t, err)
	_, err = ChooseMostCurrent(summaries)
	require.ErrorIs(t, err, ErrDisputed)
}

func TestExtractChangesNoFileOfTheSource(t *testing.T) {
	path := t.TempDir()
	directory := openInitializedDirectory(t, path)
	require.ErrorIs(t, Extract(t.Context(), io.Discard, path, t.TempDir(), false, t.Errorf), datadir.ErrLocked)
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
	require.NoError(t, Extract(t.Context(), io.Discard, path, t.TempDir(), false, t.Errorf))
	require.Equal(t, expected, readFiles())
}

// The last copy of the state has all its records, but no lookup finds them.
func TestExtractRebuildsADamagedIndex(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, openInitializedDirectory(t, path).Close())
	var expected, actual bytes.Buffer
	require.NoError(t, Extract(t.Context(), &expected, path, t.TempDir(), false, t.Errorf))

	manifestPaths, err := filepath.Glob(filepath.Join(path, "replica-data", "state-*", "manifest"))
	require.NoError(t, err)
	manifest, err := os.ReadFile(manifestPaths[0])
	require.NoError(t, err)
	const hashSeedByteOffset = 10
	manifest[hashSeedByteOffset] ^= 1
	binary.LittleEndian.PutUint32(manifest, crc32.Checksum(manifest[crc32.Size:], crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, os.WriteFile(manifestPaths[0], manifest, 0o600))

	require.NoError(t, Extract(t.Context(), &actual, path, t.TempDir(), false, t.Errorf))
	require.Equal(t, expected.Bytes(), actual.Bytes())
}

func TestExtractWarnsOfAGapBetweenTheStateAndTheLog(t *testing.T) {
	path := t.TempDir()
	directory := openInitializedDirectory(t, path)
	require.NoError(t, directory.Log().Reset(20, 1))
	require.NoError(t, directory.Close())
	var warning string
	require.NoError(t, Extract(t.Context(), io.Discard, path, t.TempDir(), false, func(format string, arguments ...any) {
		warning = fmt.Sprintf(format, arguments...)
	}))
	require.Contains(t, warning, "lacks the writes of log indexes 8 to 20")
}

func TestBackupsOfOneCellNeedNoVoterInCommon(t *testing.T) {
	older := Summary{LogTerm: 1, LogIndex: 9, Checksum: "older", voterIDs: []uint64{10}, lineageIDs: []uint64{1, 10}}
	newer := Summary{LogTerm: 2, LogIndex: 8, Checksum: "newer", voterIDs: []uint64{20}, lineageIDs: []uint64{1, 10}}
	index, err := ChooseMostCurrent([]Summary{older, newer})
	require.NoError(t, err)
	require.Equal(t, 1, index)
	for name, lineageIDs := range map[string][]uint64{"restored copy": {2, 20, 10, 1}, "file of version 1": nil} {
		newer.lineageIDs = lineageIDs
		_, err = ChooseMostCurrent([]Summary{older, newer})
		require.ErrorIs(t, err, ErrUnrelated, name)
	}
}
