//go:build !linux

package filestore

import "github.com/cockroachdb/pebble/v2/vfs"

// dropCachedPages has no portable implementation.
func dropCachedPages(vfs.File) {}
