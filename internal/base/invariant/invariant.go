// Package invariant stops the process when the program finds that it has a bug, before that can give a wrong answer.
package invariant

import "fmt"

// Fail panics with the formatted values. Callers test the condition themselves, so that a passing check allocates
// nothing.
func Fail(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
