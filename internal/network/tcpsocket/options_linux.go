package tcpsocket

import "golang.org/x/sys/unix"

// setOnDescriptor ignores errors: a kernel that lacks an option refuses it, and keeps its default.
func (o Options) setOnDescriptor(descriptor uintptr) {
	if o.HasLinearTimeouts {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	}
	for _, option := range []struct {
		name  int
		value int64
	}{
		{unix.TCP_USER_TIMEOUT, o.UserTimeout.Milliseconds()},
		{unix.TCP_MAXSEG, int64(o.maxSegmentBytes)},
		{unix.TCP_RTO_MIN_US, o.MinRetransmissionTimeout.Microseconds()},
		{unix.TCP_RTO_MAX_MS, o.MaxRetransmissionTimeout.Milliseconds()},
	} {
		if option.value != 0 {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option.name, int(option.value))
		}
	}
}
