//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchLine is in assembly, because Go exports no such instruction.
//
//go:noescape
func prefetchLine(address unsafe.Pointer)
