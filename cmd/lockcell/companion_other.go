//go:build !linux

package main

// maybeRunCompanion does nothing, because only a replica has a companion process.
func maybeRunCompanion() {}
