package mirrordirectory

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func syncFileSystem(directory *os.File) error { return unix.Syncfs(int(directory.Fd())) }

// mayReorderMetadata reports whether directory is on ext2 or ext4 without a known journal, where a rename can reach the
// disk before the inode that it names.
func mayReorderMetadata(directory *os.File) bool {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	descriptor := int(directory.Fd())
	if unix.Fstatfs(descriptor, &fileSystem) != nil || fileSystem.Type != unix.EXT4_SUPER_MAGIC || unix.Fstat(descriptor, &status) != nil {
		return false
	}
	device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
	return err != nil || bytes.HasPrefix(task, []byte("<none>"))
}
