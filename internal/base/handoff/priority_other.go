//go:build !linux

package handoff

// raisePriority has no effect, because only Linux has a nice value for each thread.
func raisePriority() (restore func()) { return func() {} }
