//go:build !linux

package state

// allocateTable returns zeroed memory that the caller is about to fill.
func allocateTable[Element any](length int) []Element { return make([]Element, length) }
