package backup

import (
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOverlappingSavesKeepTheMostCurrentBackupFile(t *testing.T) {
	const saveCount = 8
	directory := t.TempDir()
	path := filepath.Join(directory, "cell.backup")
	var contents [][]byte
	for fileCount := range saveCount {
		contents = append(contents, createBackup(t, fileCount))
	}
	for range 10 {
		var started, finished sync.WaitGroup
		started.Add(saveCount)
		for _, content := range contents {
			finished.Go(func() {
				_, err := SaveFile(path, time.Minute, func(w io.Writer) error {
					started.Done()
					started.Wait()
					_, err := w.Write(content)
					return err
				})
				if err != nil {
					assert.ErrorContains(t, err, "and the new backup only")
				}
			})
		}
		finished.Wait()
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, contents[saveCount-1], actual)
		require.NoError(t, os.Remove(path))
		require.Empty(t, listNames(t, directory))
	}
}

func TestSaveBesideAPausedSaveTimesOut(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "cell.backup")
	unlock, err := acquireLockFile(path+".replacing", time.Now())
	require.NoError(t, err)
	_, err = SaveFile(path, time.Millisecond, func(w io.Writer) error {
		_, err := w.Write(createBackup(t, 1))
		return err
	})
	require.ErrorContains(t, err, "another process still holds")
	unlock()
	require.Empty(t, listNames(t, directory))
}

func TestSaveRemovesOnlyThePartialFilesOfKilledSaves(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "cell.backup")
	keptNames := []string{"cell.backup.1", "cell.backup.old.partial", "cell.backup.1.2.partial", "other.backup.1.partial", "1.partial"}
	for _, name := range append(keptNames, "cell.backup.123.partial") {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("content"), 0o600))
	}
	writeBackup := func(w io.Writer) error {
		_, err := w.Write(createBackup(t, 1))
		return err
	}
	_, err := SaveFile(path, time.Minute, func(w io.Writer) error {
		require.NoFileExists(t, path+".123.partial") // Its space may be needed.
		_, err := SaveFile(path, time.Minute, writeBackup)
		require.NoError(t, err)
		return writeBackup(w)
	})
	require.NoError(t, err)
	require.ElementsMatch(t, append(keptNames, "cell.backup"), listNames(t, directory))
}
