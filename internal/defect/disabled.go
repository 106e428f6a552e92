//go:build !defects

package defect

// IsEnabled is always false in a production build.
func IsEnabled(Name) bool { return false }
