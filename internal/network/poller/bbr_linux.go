package poller

import "golang.org/x/sys/unix"

// ReplaceBBR selects a congestion control without pacing if the socket uses BBR. The congestion window remains.
func (s *Socket) ReplaceBBR() {
	d, usesEpoll := s.driver.(*epollDriver)
	if !usesEpoll || s.isClosed {
		return
	}
	if name, _ := unix.GetsockoptString(d.descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "bbr" {
		return
	}
	if err := unix.SetsockoptString(d.descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"); err != nil {
		_ = unix.SetsockoptString(d.descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // It needs no privilege.
	}
}
