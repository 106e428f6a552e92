package frontend

import (
	"cmp"
	"crypto/x509"
	"maps"
	"slices"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/pki"
)

// Credit bounds what the Gateway produces for a client, but cannot take memory back from one that has stopped reading,
// or that never completes a frame. Such connections are closed once others need the memory.

const (
	maxStalledSweeps = 3
	stallReason      = "it has held buffers for seconds and the buffer memory is exhausted"
)

func (s *Service) isMemoryExhausted() bool {
	return s.Statistics().BufferedBytes > int64(s.config.MaxBufferedBytes)*3/4
}

func (s *Service) recordEviction(client *gateway.Client, reason string) {
	identity := getIdentity(client)
	s.evictedConnectionCount.Add(1)
	s.logWarning("client connection closed", "reason", reason, "remote_host", identity.RemoteHost, "principal", identity.Principal)
}

// updateMemory follows each change of the socket's buffers.
func (c *connection) updateMemory() {
	queuedBytes := c.socket.QueuedBytes()
	if sentBytes := c.chargedBytes - queuedBytes; sentBytes > 0 {
		c.chargedBytes, c.stalledBytes = queuedBytes, c.stalledBytes-sentBytes
		c.loop.addInput(input{sender: &c.client, sentBytes: sentBytes}, sentBytes > gateway.SmallMessageBytes)
	}
	unchargedBytes := c.socket.BufferedBytes() - c.chargedBytes
	if c.http2 != nil {
		unchargedBytes += c.http2.protocol.BufferedBytes()
	}
	if unchargedBytes != c.unchargedBytes {
		c.loop.unchargedBytes.Add(int64(unchargedBytes - c.unchargedBytes))
		c.unchargedBytes = unchargedBytes
		// Otherwise a client that reads nothing would accumulate refusals.
		c.socket.SetPaused(queuedBytes-c.chargedBytes > writeBudgetBytes)
	}
}

// limitMemory gives the uncharged buffers what the Gateway does not use, and at least half.
func (l *socketLoop) limitMemory() {
	limitBytes := l.service.config.MaxBufferedBytes
	limitBytes -= min(l.service.getSnapshot().UnsentBytes, limitBytes/2)
	shareBytes := int64(limitBytes / len(l.service.loops))
	if l.unchargedBytes.Load() <= shareBytes {
		return
	}
	for _, c := range slices.SortedFunc(maps.Keys(l.connections), func(a, b *connection) int { return cmp.Compare(b.unchargedBytes, a.unchargedBytes) }) {
		if l.unchargedBytes.Load() > shareBytes {
			c.evict("it holds the largest buffers and the buffer memory is exhausted")
		}
	}
}

func (l *socketLoop) maybeSweep() {
	if l.now < l.nextSweepAt {
		return
	}
	idleTimeout, isExhausted := l.service.config.IdleTimeout, l.service.isMemoryExhausted()
	interval := min(sweepInterval, idleTimeout/4)
	l.nextSweepAt = l.now + interval
	for c := range l.connections {
		bufferedBytes := c.chargedBytes + c.unchargedBytes
		if c.stalledSweepCount++; !isExhausted || bufferedBytes <= gateway.SmallMessageBytes || c.stalledBytes <= 0 {
			c.stalledSweepCount, c.stalledBytes = 0, bufferedBytes
		}
		c.idleDuration += interval
		switch {
		case c.http2 != nil && (c.idleDuration > idleTimeout || c.http2.isIdleAndAnonymous(interval)):
			c.http2.closeIfIdle()
		case c.idleDuration > idleTimeout:
			c.evict("idle timeout")
		case c.stalledSweepCount >= maxStalledSweeps:
			c.evict(stallReason)
		}
	}
}

func (s *Service) evictStalledHTTPCalls() {
	isExhausted := s.isMemoryExhausted()
	for key := range s.unsentHTTPCalls.Range {
		call := key.(*httpCall)
		if e := call.origin.exchange; e != nil && !e.isWriteBlocked.Load() {
			continue // The response waits for this process, not for the client.
		}
		if call.stalledSweepCount.Add(1) > maxStalledSweeps && isExhausted {
			s.unsentHTTPCalls.Delete(call)
			call.origin.connection.abort() // It ends the handler's write.
			s.recordEviction(&call.client, stallReason)
		}
	}
}

// verification is the result of a TLS handshake with a client certificate.
type verification struct {
	credentials *pki.Credentials
	chains      [][]*x509.Certificate
	evict       func()
}

// evictUntrusted runs beside the loops, because it reads the files of the credentials.
func (s *Service) evictUntrusted() {
	evictionCount := 0
	for _, value := range s.verifications.Range {
		if v := value.(verification); evictionCount < maxEvictionsPerSweep && len(v.chains) > 0 && !v.credentials.IsTrusted(v.chains) {
			v.evict()
			evictionCount++
		}
	}
}
