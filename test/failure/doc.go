// Package failure tests cells of real replica processes against the failures that break simpler designs.
package failure
