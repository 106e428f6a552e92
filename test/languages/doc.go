// Package languages tests that workers in Go, Python and Node share one shard group. It also runs the tests, the guide
// and the example of the Java client.
package languages
