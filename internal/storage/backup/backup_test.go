package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func formatPath(number int) string { return fmt.Sprintf("/%06d", number) }

func generateValue(number int) []byte { return bytes.Repeat([]byte{byte(number)}, number) }

// createBackup returns the backup of an initialized state with fileCount files.
func createBackup(t testing.TB, fileCount int) []byte {
	t.Helper()
	store := kv.NewMemoryStore()
	machine, err := state.Open(store)
	require.NoError(t, err)
	batch := new(logwire.CommandBatch)
	for number := range fileCount {
		put := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: formatPath(number), Content: generateValue(number)}}}
		batch.Commands = append(batch.Commands, &logwire.Command{Request: &wire.Request{Operation: &wire.Request_Transaction{Transaction: put}}})
	}
	body := &logwire.Entry{Initialize: &logwire.Initialize{Floor: 1000}, Batches: []*logwire.CommandBatch{batch}}
	_, err = machine.Apply([]state.Entry{{Index: 7, Term: 1, Body: body}}, 0)
	require.NoError(t, err)
	var file bytes.Buffer
	require.NoError(t, Write(t.Context(), &file, store, &peerwire.Genesis{CellId: 1}))
	return file.Bytes()
}

func listNames(t *testing.T, path string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestRestoreReproducesEveryRecord(t *testing.T) {
	const fileCount = 2500
	file, path := createBackup(t, fileCount), filepath.Join(t.TempDir(), "data")
	verified, err := Verify(iotest.HalfReader(bytes.NewReader(file)))
	require.NoError(t, err)
	require.EqualValues(t, 7, verified.LogIndex)
	require.GreaterOrEqual(t, verified.Revision, uint64(1000))
	require.EqualValues(t, len(file), verified.SizeBytes)
	restored, err := Restore(bytes.NewReader(file), path, RestoreOptions{GrantDelay: SafeGrantDelay})
	require.NoError(t, err)
	verified.GrantDelayMs, verified.Generation = SafeGrantDelay.Milliseconds(), 1
	require.Equal(t, verified, restored)

	directory, err := datadir.Open(path, datadir.Options{})
	require.NoError(t, err)
	defer directory.Close()
	require.Nil(t, directory.Identity())
	require.Zero(t, directory.Log().LastIndex())
	position, err := state.ReadPosition(directory.Store())
	require.NoError(t, err)
	require.Zero(t, position.Index)
	require.Equal(t, verified.Revision, position.Revision)
	machine, err := state.Open(directory.Store())
	require.NoError(t, err)
	require.NoError(t, machine.VerifyRecords(func(_, _ []byte) error { return nil }))
	for number := range fileCount {
		response := machine.Read(&wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: formatPath(number)}}}, nil)
		require.Nil(t, response.Error)
		require.Equal(t, string(generateValue(number)), string(response.GetFile().Content))
	}
}

// An earlier version saved a damaged state with a valid SHA-256.
func TestBackupOfADamagedStateIsRejected(t *testing.T) {
	format2, err := os.ReadFile("testdata/version1.backup")
	require.NoError(t, err)
	format3 := createBackup(t, 10)
	for damagedText, file := range map[string][]byte{
		"c/large": format2, "f/large": format2, "0123456789": format2,
		"c/000005": format3, "f/000005": format3, string(generateValue(9)): format3, "\x06000005": format3,
	} {
		content := bytes.Clone(file[:len(file)-sha256.Size])
		require.Contains(t, string(content), damagedText)
		content[bytes.Index(content, []byte(damagedText))+len(damagedText)-1] ^= 0x40
		checksum := sha256.Sum256(content)
		content = append(content, checksum[:]...)
		_, err := Verify(bytes.NewReader(content))
		require.ErrorIs(t, err, ErrInvalid, "%q", damagedText)
		require.ErrorContains(t, err, "damaged state")
		path := t.TempDir()
		_, err = Restore(bytes.NewReader(content), path, RestoreOptions{GrantDelay: SafeGrantDelay})
		require.ErrorIs(t, err, ErrInvalid, "%q", damagedText)
		require.Empty(t, listNames(t, path))
	}
}

func TestEveryTruncationAndAlterationIsRejected(t *testing.T) {
	file := createBackup(t, 10)
	for offset := range file {
		_, err := Verify(bytes.NewReader(file[:offset]))
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, fmt.Sprintf("truncated after %d bytes", offset))
		altered := bytes.Clone(file)
		altered[offset] ^= 1 << (offset % 8)
		_, err = Verify(bytes.NewReader(altered))
		require.True(t, errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsupportedFormat), "offset %d: %v", offset, err)
	}
	_, err := Verify(bytes.NewReader(append(bytes.Clone(file), 0)))
	require.ErrorContains(t, err, "data follows its end")
	binary.PutUvarint(file[len(magic)+binary.Size(fileHeader{}):], 1<<40)
	_, err = Verify(bytes.NewReader(file))
	require.ErrorContains(t, err, "exceeds")
}

func TestFailedRestoreLeavesNothing(t *testing.T) {
	file, parent := createBackup(t, 2500), t.TempDir()
	for _, path := range []string{parent, filepath.Join(parent, "data"), filepath.Join(parent, "missing", "parents", "data")} {
		_, err := Restore(bytes.NewReader(file[:len(file)-1]), path, RestoreOptions{GrantDelay: SafeGrantDelay})
		require.ErrorIs(t, err, ErrInvalid)
		require.Empty(t, listNames(t, parent))
	}
	_, err := Restore(io.MultiReader(bytes.NewReader(file[:1000]), iotest.ErrReader(syscall.EIO)), parent, RestoreOptions{GrantDelay: SafeGrantDelay})
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrInvalid)
}

func TestRestoreRefusesDirectoryWithContent(t *testing.T) {
	file, foreign, restored := createBackup(t, 0), t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreign, "notes"), nil, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(restored, "lost+found"), 0o700))
	_, err := Restore(bytes.NewReader(file), restored, RestoreOptions{GrantDelay: SafeGrantDelay})
	require.NoError(t, err)
	for _, path := range []string{foreign, restored} {
		expected := listNames(t, path)
		_, err = Restore(bytes.NewReader(file), path, RestoreOptions{GrantDelay: SafeGrantDelay})
		require.ErrorIs(t, err, datadir.ErrNotEmpty)
		require.Equal(t, expected, listNames(t, path))
	}
}

func TestFailedSaveKeepsPreviousFile(t *testing.T) {
	previous, next, path := createBackup(t, 1), createBackup(t, 2), filepath.Join(t.TempDir(), "cell.backup")
	save := func(content []byte, cause error) error {
		_, err := SaveFile(path, time.Minute, func(w io.Writer) error {
			_, err := w.Write(content)
			return errors.Join(err, cause)
		})
		return err
	}
	require.NoError(t, save(previous, nil))
	require.ErrorIs(t, save(next[:100], nil), ErrInvalid)
	require.ErrorIs(t, save(next, context.Canceled), context.Canceled)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, previous, actual)
	require.Equal(t, []string{"cell.backup"}, listNames(t, filepath.Dir(path)))
	status, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), status.Mode())
}

func TestSaveReplacesOnlyAnEmptyFileOrABackupThatIsNotNewer(t *testing.T) {
	next, path := createBackup(t, 1), filepath.Join(t.TempDir(), "cell.backup")
	newer, err := os.ReadFile("testdata/version1.backup")
	require.NoError(t, err)
	for _, test := range []struct {
		previous      []byte
		expectedError string
	}{{nil, ""}, {createBackup(t, 0), ""}, {newer, "it has revision"}, {[]byte("a private key"), "does not start with"}} {
		require.NoError(t, os.WriteFile(path, test.previous, 0o600))
		_, saveErr := SaveFile(path, time.Minute, func(w io.Writer) error {
			_, err := w.Write(next)
			return err
		})
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		if test.expectedError == "" {
			require.NoError(t, saveErr)
			require.Equal(t, next, actual)
		} else {
			require.ErrorContains(t, saveErr, test.expectedError)
			require.Equal(t, test.previous, actual)
		}
	}
}

func FuzzVerify(f *testing.F) {
	valid := createBackup(f, 3)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, file []byte) {
		_, err := Verify(bytes.NewReader(file))
		require.Equal(t, bytes.Equal(file, valid), err == nil)
	})
}
