package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxDeferredBytes = 1 << 10
	maxDeferralTime  = 5 * time.Millisecond
)

// CoalescingSocket can send two consecutive writes in one packet. The HTTP/2 of net/http writes the
// header and the body of a message separately.
type CoalescingSocket struct {
	net.Conn
	defersNextWrite atomic.Bool

	mutex      sync.Mutex
	deferred   []byte
	flushTimer *time.Timer
}

// DeferNextWrite makes the next Write, if it is small, wait for the one after it or for maxDeferralTime.
func (s *CoalescingSocket) DeferNextWrite() { s.defersNextWrite.Store(true) }

func (s *CoalescingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mayDefer := s.defersNextWrite.Swap(false)
	if prefix := s.deferred; prefix != nil {
		s.deferred = nil
		s.flushTimer.Stop()
		byteCount, err := s.Conn.Write(append(prefix, data...))
		return max(byteCount-len(prefix), 0), err
	}
	if !mayDefer || len(data) > maxDeferredBytes {
		return s.Conn.Write(data)
	}
	s.deferred = append([]byte{}, data...)
	if s.flushTimer == nil {
		s.flushTimer = time.AfterFunc(maxDeferralTime, s.flush)
	} else {
		s.flushTimer.Reset(maxDeferralTime)
	}
	return len(data), nil
}

// Close first sends a deferred write. It interrupts a write that blocks for maxDeferralTime.
func (s *CoalescingSocket) Close() error {
	defer time.AfterFunc(maxDeferralTime, func() { _ = s.SetWriteDeadline(time.Now()) }).Stop()
	s.flush()
	return s.Conn.Close()
}

func (s *CoalescingSocket) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deferred == nil {
		return
	}
	if _, err := s.Conn.Write(s.deferred); err != nil {
		_ = s.Conn.Close() // Write has reported these bytes as sent, so no others may follow.
	}
	s.deferred = nil
}
