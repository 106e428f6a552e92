package continuity

import "golang.org/x/sys/unix"

func isTmpfs(fileSystem *unix.Statfs_t) bool { return fileSystem.Type == unix.TMPFS_MAGIC }
