//go:build !linux

package nonblocking

import "io"

// NewReader returns source. Only Linux has a cheaper way to read it.
func NewReader(source io.Reader) io.Reader { return source }
