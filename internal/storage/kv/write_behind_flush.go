package kv

import "github.com/rookline/lockcell/internal/base/wakeup"

// RequestFlush makes Run flush without waiting for its interval.
func (s *WriteBehindStore) RequestFlush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wakeup.Notify(s.flushRequests)
}
