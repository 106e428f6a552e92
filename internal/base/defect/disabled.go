//go:build !defects

package defect

// IsCompiledIn reports whether the build contains the deliberate bugs.
const IsCompiledIn = false

// IsEnabled is always false in a production build.
func IsEnabled(Name) bool { return false }
