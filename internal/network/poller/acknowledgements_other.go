//go:build !linux

package poller

import "time"

// ReadAcknowledgements returns 0 for both, because they are unknown on this platform.
func (*Socket) ReadAcknowledgements() (acknowledgedBytes uint64, minRoundTrip time.Duration) {
	return 0, 0
}
