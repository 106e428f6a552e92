// Package languages tests that workers in Go, Java, Python and Node share one shard group. It also runs the tests and
// the guide of the Java client.
package languages
