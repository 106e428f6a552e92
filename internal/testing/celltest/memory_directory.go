package celltest

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// CreateMemoryDirectory is like t.TempDir, but uses tmpfs if that has enough space. An fsync then does not wait for the
// writes of other tests.
func CreateMemoryDirectory(t testing.TB) string {
	t.Helper()
	const parentDirectory, minFreeBytes = "/dev/shm", 4 << 30
	var usage syscall.Statfs_t
	if syscall.Statfs(parentDirectory, &usage) != nil || usage.Bavail*uint64(usage.Bsize) < minFreeBytes {
		return t.TempDir()
	}
	path, err := os.MkdirTemp(parentDirectory, "lockcell-test-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(path)) })
	return path
}
