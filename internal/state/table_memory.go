package state

// allocateTable returns zeroed memory that Open is about to fill.
func allocateTable[Element any](length int) []Element { return make([]Element, length) }
