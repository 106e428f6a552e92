package client

// MaxRequestWindow is exported for tests.
const MaxRequestWindow = maxRequestWindow

// CallAfterDone runs observe between the closing of Done and the rest of the session's end.
func (s *Session) CallAfterDone(observe func()) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	endLifetime := s.endLifetime
	s.endLifetime = func(cause error) {
		endLifetime(cause)
		observe()
	}
}
