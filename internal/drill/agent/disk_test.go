package agent

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func createTree(t *testing.T, contentByPath map[string]string) string {
	t.Helper()
	tree := fstest.MapFS{}
	for path, content := range contentByPath {
		tree[path] = &fstest.MapFile{Data: []byte(content)}
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, tree))
	return directory
}

func readTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	contentByPath := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		contentByPath[path] = string(content)
		return err
	}))
	return contentByPath
}

func TestRollbackRestoresContentAndKeepsInodes(t *testing.T) {
	saved := map[string]string{"identity": "old", "log/1": "first"}
	directory := createTree(t, map[string]string{"identity": "newer", "log/2": "second", "state/table": "rows"})
	before, err := os.Stat(filepath.Join(directory, "identity"))
	require.NoError(t, err)

	require.NoError(t, rollBackDirectory(directory, createTree(t, saved)))
	require.Equal(t, saved, readTree(t, directory))
	after, err := os.Stat(filepath.Join(directory, "identity"))
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
}

func TestCorruptionAlwaysChangesUsedBytes(t *testing.T) {
	const used = "the records of a preallocated segment"
	unused := strings.Repeat("\x00", 10_000)
	for seed := range uint64(20) {
		directory := createTree(t, map[string]string{"LOCK": "", "log/1": used + unused, "log/2": unused})
		require.NoError(t, corruptDirectory(directory, rand.New(rand.NewPCG(seed, 0))))
		segment := readTree(t, directory)["log/1"]
		require.NotEqual(t, used, segment[:len(used)])
		require.Equal(t, unused, segment[len(used):])
	}
}
