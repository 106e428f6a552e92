// Package iterations shortens the long loops of tests under the race detector, which finds nothing new in their
// later iterations and makes them ten times as expensive.
package iterations

import "testing"

const shortDivisor = 5

// ScaleCount returns count, or with -short a fifth of it, rounded up.
func ScaleCount(count int) int {
	if testing.Short() {
		return (count + shortDivisor - 1) / shortDivisor
	}
	return count
}
