// Package wakeup signals a goroutine through a channel of capacity 1, in which signals coalesce.
package wakeup

// Notify sends on signal unless a notification is already pending. It never blocks.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
