package mirrordirectory

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncFileSystem(directory *os.File) error { return unix.Syncfs(int(directory.Fd())) }
