package zookeeper

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/rookline/lockcell/internal/network/frameconn"
)

// session is one ZooKeeper session, which needs a connection of its own. This file has its calls;
// connection.go keeps it connected.
type session struct {
	client      *client
	lifetime    context.Context
	endLifetime context.CancelCauseFunc

	// The next fields belong to the goroutine of maintainConnection.
	id, lastZxid int64
	password     []byte
	preferences  []int

	mutex sync.Mutex
	// frames is nil while the session is disconnected. connected is closed when that ends.
	frames    *frameconn.Conn
	connected chan struct{}
	// pending holds one element for each unanswered request, in order.
	pending       []chan reply
	lastRequestID int32
	// watches holds the channels of setWatch by key.
	watches map[string]chan struct{}
}

// waitUntilConnected returns with the mutex held, unless it fails.
func (s *session) waitUntilConnected(ctx context.Context) error {
	for {
		s.mutex.Lock()
		if s.frames != nil {
			return nil
		}
		connected := s.connected
		s.mutex.Unlock()
		select {
		case <-connected:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.lifetime.Done():
			return context.Cause(s.lifetime)
		}
	}
}

// callOnce pipelines requests, which the server executes in order. It returns their replies and the
// first error among them.
func (s *session) callOnce(ctx context.Context, requests ...request) ([]decoder, error) {
	if err := s.waitUntilConnected(ctx); err != nil {
		return nil, err
	}
	replies := make(chan reply, len(requests))
	for _, next := range requests {
		s.lastRequestID++
		s.pending = append(s.pending, replies)
		frame := append(make(record, 0, 8+len(next.body)).appendInt(s.lastRequestID).appendInt(next.operation),
			next.body...)
		if s.frames.Send(frame) != nil {
			_ = s.frames.Close() // The reader fails the pending requests.
		}
	}
	s.mutex.Unlock()

	bodies := make([]decoder, len(requests))
	for index := range bodies {
		select {
		case received := <-replies:
			if received.err != nil {
				return nil, received.err
			}
			bodies[index] = received.body
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return bodies, nil
}

// callWithRetries repeats callOnce after a lost connection. It returns the reply to the last request.
func (s *session) callWithRetries(ctx context.Context, requests ...request) (body decoder, wasRetried bool, err error) {
	for ; ; wasRetried = true {
		bodies, err := s.callOnce(ctx, requests...)
		if err == nil {
			return bodies[len(bodies)-1], wasRetried, nil
		}
		if !errors.Is(err, errConnectionLost) {
			return nil, wasRetried, err
		}
	}
}

// read pipelines a sync before the read. Without it, a follower may return stale data.
func (s *session) read(ctx context.Context, operation int32, path string) (decoder, error) {
	body, _, err := s.callWithRetries(ctx, newSync(path), newRead(operation, path, false))
	return body, err
}

// deleteNode takes an absent node after a retry as the effect of its own earlier attempt.
func (s *session) deleteNode(ctx context.Context, path string) error {
	_, wasRetried, err := s.callWithRetries(ctx, newDelete(path))
	if wasRetried && isNotFound(err) {
		return nil
	}
	return err
}

// setWatch sends a request that sets a watch. The channel receives the first event whose path is key,
// and is closed if the connection is lost before that.
func (s *session) setWatch(ctx context.Context, key string, watch request) (<-chan struct{}, error) {
	notification := make(chan struct{}, 1)
	s.mutex.Lock()
	s.watches[key] = notification
	s.mutex.Unlock()
	_, _, err := s.callWithRetries(ctx, watch)
	return notification, err
}

func (s *session) handleFrame(frame decoder) {
	requestID, zxid, code := frame.readInt(), frame.readLong(), frame.readInt()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case requestID == watchEventID:
		frame.takeBytes(4 + 4) // the event type and the session state
		path := string(frame.readBytes())
		if notification := s.watches[path]; notification != nil {
			notification <- struct{}{}
			delete(s.watches, path)
		}
	case requestID > 0 && len(s.pending) > 0:
		s.lastZxid = max(s.lastZxid, zxid)
		s.pending[0] <- reply{err: convertCode(code), body: slices.Clone(frame)}
		s.pending = s.pending[1:]
	}
}

func (s *session) handleConnection(frames *frameconn.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.frames = frames
	close(s.connected)
}

func (s *session) handleDisconnection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, replies := range s.pending {
		replies <- reply{err: errConnectionLost}
	}
	for _, notification := range s.watches {
		close(notification)
	}
	clear(s.watches)
	s.frames, s.connected, s.pending = nil, make(chan struct{}), nil
}
