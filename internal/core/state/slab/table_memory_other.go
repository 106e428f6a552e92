//go:build !linux

package slab

// AllocateTable returns zeroed memory that the caller is about to fill.
func AllocateTable[Element any](length int) []Element { return make([]Element, length) }
