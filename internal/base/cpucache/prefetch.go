// Package cpucache loads memory into the CPU's cache ahead of its use.
package cpucache

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// Prefetch starts loading the first cache line of *target, and does not wait for it as an ordinary load would. target
// may be nil.
func Prefetch[Target any](target *Target) { prefetchLine(unsafe.Pointer(target)) }

// PrefetchBytes is Prefetch for every cache line of data.
func PrefetchBytes(data []byte) {
	for offset := 0; offset < len(data); offset += LineBytes {
		Prefetch(&data[offset])
	}
	if len(data) > 1 {
		Prefetch(&data[len(data)-1])
	}
}

// PrefetchString is Prefetch for the first cache line of text.
func PrefetchString(text string) { Prefetch(unsafe.StringData(text)) }

// PrefetchAll is Prefetch for every cache line of *target.
func PrefetchAll[Target any](target *Target) {
	PrefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(target)), unsafe.Sizeof(*target)))
}
