package gateway

import (
	"cmp"
	"slices"
	"time"
)

const (
	maxSweepInterval = time.Second
	// maxEvictionsPerSweep spreads the handshakes that follow the removal of a CA.
	maxEvictionsPerSweep = 500
	// While the buffer memory is exhausted, a connection may hold a part of it for maxBufferedSweeps.
	maxBufferedSweeps = 3
)

// evict closes the connection on another goroutine, since closing waits for reads and writes in progress.
func (c *connection) evict(reason string) {
	if c.isClosed.Swap(true) {
		return
	}
	s := c.service
	s.evictedConnectionCount.Add(1)
	s.startTask(func() {
		_ = c.frames.Close()
		s.logWarning("client connection closed", "reason", reason,
			"remote_address", c.socket.RemoteAddr().String(), "principal", c.caller.GetPrincipal())
	})
}

func (s *Service) runEvictions() {
	interval := min(maxSweepInterval, s.config.IdleTimeout/4)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			s.sweepConnections(interval)
			s.sweepHTTPConnections()
			s.evictStalledBuffers()
		case <-s.memory.Exceeded():
			s.evictLargestBuffers()
		}
	}
}

// sweepConnections counts idle time in sweeps, so that a pause of this process does not count.
func (s *Service) sweepConnections(interval time.Duration) {
	evictionCount := 0
	for _, c := range s.listConnections() {
		idleDuration := time.Duration(c.idleDuration.Add(int64(interval)))
		switch {
		case evictionCount == maxEvictionsPerSweep:
		case idleDuration > s.config.IdleTimeout:
			c.evict("idle timeout")
			evictionCount++
		case c.verification.isOutdated():
			c.evict("its certificate expired or its CA was removed")
			evictionCount++
		}
	}
}

// evictStalledBuffers keeps clients that do not read from denying large responses to all others.
func (s *Service) evictStalledBuffers() {
	const reason = "it has held buffers for seconds and the buffer memory is exhausted"
	isExhausted := s.isMemoryExhausted()
	for _, c := range s.listConnections() {
		if !isExhausted || c.frames.BufferedBytes() == 0 {
			c.bufferedSweepCount = 0
		} else if c.bufferedSweepCount++; c.bufferedSweepCount > maxBufferedSweeps {
			c.evict(reason)
		}
	}
	for key := range s.unsentResponses.Range {
		if response := key.(*accountedResponse); response.bufferedSweepCount.Add(1) > maxBufferedSweeps && isExhausted {
			response.evict(reason)
		}
	}
}

// evictLargestBuffers brings the buffer memory down to three quarters of its limit.
func (s *Service) evictLargestBuffers() {
	type candidate struct {
		evict     func(reason string)
		sizeBytes int64
	}
	var candidates []candidate
	var totalBytes int64
	for _, c := range s.listConnections() {
		if sizeBytes := c.frames.BufferedBytes(); sizeBytes > 0 && !c.isClosed.Load() {
			candidates = append(candidates, candidate{c.evict, sizeBytes})
			totalBytes += sizeBytes
		}
	}
	for key := range s.unsentResponses.Range {
		response := key.(*accountedResponse)
		sizeBytes := response.unsentBytes.Load()
		candidates = append(candidates, candidate{response.evict, sizeBytes})
		totalBytes += sizeBytes
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.sizeBytes, a.sizeBytes) })
	for _, largest := range candidates {
		if totalBytes <= int64(s.config.MaxBufferedBytes)*3/4 {
			return
		}
		largest.evict("it holds the largest buffers and the buffer memory is exhausted")
		totalBytes -= largest.sizeBytes
	}
}
