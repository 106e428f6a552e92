package slab

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// minPopulatedBytes exceeds the size from which Go aligns an allocation to a page.
const minPopulatedBytes = 64 << 10

// AllocateTable returns zeroed memory that the caller is about to fill, and maps all its pages in one
// system call. A page that is read before it is written would otherwise cost two page faults.
func AllocateTable[Element any](length int) []Element {
	table := make([]Element, length)
	if sizeBytes := uintptr(length) * unsafe.Sizeof(table[0]); sizeBytes >= minPopulatedBytes {
		// This fails before Linux 5.14, where the pages are mapped on demand.
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), sizeBytes),
			unix.MADV_POPULATE_WRITE)
	}
	return table
}
