//go:build !amd64 && !arm64

package cpucache

import "unsafe"

func prefetchLine(unsafe.Pointer) {}
