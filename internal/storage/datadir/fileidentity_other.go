//go:build !linux

package datadir

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func readFileIdentity(file vfs.File) (fileIdentity, error) {
	if file.Fd() == vfs.InvalidFd {
		return fileIdentity{}, nil
	}
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fileIdentity{Inode: status.Ino}, os.NewSyscallError("fstat", err)
}
