package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadAcknowledgements returns the bytes that the other side's kernel has acknowledged, and the shortest recent
// round trip. It makes a system call. Both are 0 if they are unknown.
func (s *Socket) ReadAcknowledgements() (acknowledgedBytes uint64, minRoundTrip time.Duration) {
	if d, isTCP := s.driver.(*epollDriver); isTCP && !s.isClosed {
		if info, err := unix.GetsockoptTCPInfo(d.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			return info.Bytes_acked, time.Duration(info.Min_rtt) * time.Microsecond
		}
	}
	return 0, 0
}
