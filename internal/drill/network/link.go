package network

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A stream starts with a small buffer because a proxy holds thousands of mostly idle connections.
	minBufferBytes = 2 << 10
	maxBufferBytes = 64 << 10
	// maxDelayedChunkCount bounds the data in flight on a delayed stream, like a TCP window.
	maxDelayedChunkCount = 512
	// The retransmission timeout of Linux starts at 200 ms and doubles with each further loss.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionCount   = 4
	// rateBurstBytes is the most that one connection sends before the others of its link can.
	rateBurstBytes = 4 << 10
)

// link is one direction of the traffic between two names.
type link struct {
	state atomic.Pointer[linkState]
}

type linkState struct {
	Condition
	limiter *rate.Limiter
	// replaced is closed when the link has a newer state.
	replaced chan struct{}
}

// setCondition must not be called concurrently.
func (l *link) setCondition(condition Condition) {
	previous := l.state.Load()
	if previous != nil && previous.Condition == condition {
		return
	}
	state := &linkState{Condition: condition, replaced: make(chan struct{})}
	if condition.BytesPerSecond > 0 {
		state.limiter = rate.NewLimiter(rate.Limit(condition.BytesPerSecond), max(rateBurstBytes, condition.BytesPerSecond/100))
	}
	l.state.Store(state)
	if previous != nil {
		close(previous.replaced)
	}
}

// waitUntilForwarding returns the first state that does not drop traffic, or nil if ctx ends.
func (l *link) waitUntilForwarding(ctx context.Context) *linkState {
	for {
		state := l.state.Load()
		if !state.IsDropping {
			return state
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}

// writeData writes data as fast as the link permits and reports whether it succeeded.
func (l *link) writeData(ctx context.Context, destination io.Writer, data []byte) bool {
	for len(data) > 0 {
		state := l.waitUntilForwarding(ctx)
		if state == nil {
			return false
		}
		count := len(data)
		if state.limiter != nil {
			count = min(count, rateBurstBytes)
			if state.limiter.WaitN(ctx, count) != nil {
				return false
			}
		}
		if _, err := destination.Write(data[:count]); err != nil {
			return false
		}
		data = data[count:]
	}
	return true
}

func (c Condition) drawPropagationDelay() time.Duration {
	return c.MinDelay + rand.N(max(c.MaxDelay-c.MinDelay, 1))
}

// drawDelay returns the latency of one chunk, retransmissions of lost packets included.
func (c Condition) drawDelay() time.Duration {
	delay := c.drawPropagationDelay()
	for lossCount := 0; lossCount < maxRetransmissionCount && rand.IntN(100) < c.LossPercent; lossCount++ {
		delay += minRetransmissionTimeout << lossCount
	}
	return delay
}

type delayedChunk struct {
	data []byte
	due  time.Time
}

// stream is one direction of a connection. It writes directly until a chunk is first delayed, and
// through queue from then on, which keeps the order.
type stream struct {
	link        *link
	destination socket
	queue       chan delayedChunk
	// writerDone is closed when the goroutine that drains queue has returned.
	writerDone chan struct{}
}

// forwardStream copies source to destination, and then forwards the end of source as EOF.
func forwardStream(ctx context.Context, link *link, source io.Reader, destination socket) {
	s := &stream{link: link, destination: destination}
	buffer := make([]byte, minBufferBytes)
	for {
		count, err := source.Read(buffer)
		if !s.sendChunk(ctx, buffer[:count]) || err != nil {
			break
		}
		if count == len(buffer) && count < maxBufferBytes {
			buffer = make([]byte, 2*count)
		}
	}
	if s.queue != nil {
		close(s.queue)
		<-s.writerDone
	}
	if link.waitUntilForwarding(ctx) != nil {
		_ = destination.CloseWrite()
	}
}

func (s *stream) sendChunk(ctx context.Context, data []byte) bool {
	delay := s.link.state.Load().drawDelay()
	if s.queue == nil {
		if delay == 0 {
			return s.link.writeData(ctx, s.destination, data)
		}
		s.queue, s.writerDone = make(chan delayedChunk, maxDelayedChunkCount), make(chan struct{})
		go s.drainQueue(ctx)
	}
	select {
	case s.queue <- delayedChunk{data: bytes.Clone(data), due: time.Now().Add(delay)}:
		return true
	case <-s.writerDone:
		return false
	}
}

func (s *stream) drainQueue(ctx context.Context) {
	defer close(s.writerDone)
	for chunk := range s.queue {
		select {
		case <-time.After(time.Until(chunk.due)):
		case <-ctx.Done():
			return
		}
		if !s.link.writeData(ctx, s.destination, chunk.data) {
			return
		}
	}
}
