//go:build !linux

package mirrordirectory

import (
	"os"

	"golang.org/x/sys/unix"
)

func syncFileSystem(*os.File) error { return unix.Sync() }

func mayReorderMetadata(*os.File) bool { return false }
