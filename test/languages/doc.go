// Package languages tests that workers in Go, Python and Node share one shard group.
package languages
