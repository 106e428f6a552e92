package zookeeper

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/rookline/lockcell/bench/internal/monitor"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/frameconn"
)

const (
	passwordBytes  = 16
	maxFrameBytes  = 4 << 20
	maxQueuedBytes = 256 << 20
	// maxStandardReconnectDelay bounds the random delay of the Java client before each reconnection.
	maxStandardReconnectDelay = time.Second
	failedAttemptDelay        = 20 * time.Millisecond
	// followerWaitTime is how long after an election a session waits for its preferred follower.
	// Without it, the first follower that serves would receive every connection.
	followerWaitTime = 60 * time.Millisecond
)

// openSession returns once the server has created the session.
func (c *client) openSession(ctx context.Context) (*session, error) {
	s := &session{
		client:      c,
		password:    make([]byte, passwordBytes),
		preferences: rand.Perm(len(c.config.Replicas)),
		connected:   make(chan struct{}),
		watches:     make(map[string]chan struct{}),
	}
	s.lifetime, s.endLifetime = context.WithCancelCause(c.lifetime)
	c.background.Go(s.maintainConnection)
	if err := s.waitUntilConnected(ctx); err != nil {
		s.endLifetime(err)
		return nil, err
	}
	s.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sessions = append(c.sessions, s)
	return s, nil
}

func (s *session) maintainConnection() {
	failureCount := 0
	for attempt := 0; ; attempt++ {
		index, err := s.selectServer(attempt, failureCount)
		if err != nil {
			return
		}
		failureCount++
		if s.useServer(s.client.getServiceContext(index), s.client.config.Replicas[index].ClientAddress) {
			failureCount = 0
		}
	}
}

// selectServer waits until the session should connect, and fails when the session has ended.
func (s *session) selectServer(attempt, failureCount int) (int, error) {
	if s.client.monitor == nil {
		delay := rand.N(maxStandardReconnectDelay) * time.Duration(min(attempt, 1))
		return s.preferences[attempt%len(s.preferences)], clock.Sleep(s.lifetime, delay)
	}
	// The first delay lets the monitor notice an election, which ends every connection.
	delay := min(failedAttemptDelay*time.Duration(failureCount), maxStandardReconnectDelay) + s.client.pollInterval
	if err := clock.Sleep(s.lifetime, delay*time.Duration(min(attempt, 1))); err != nil {
		return 0, err
	}
	for {
		view := s.client.monitor.GetView()
		var waitEnded <-chan time.Time
		if view.Leader != monitor.NoLeader {
			// All followers are back when only the failed leader is missing.
			if index := view.SelectFollower(s.preferences); index == s.preferences[0] ||
				len(view.Followers) >= len(s.preferences)-2 {
				return index, nil
			}
			remaining := followerWaitTime - time.Since(view.TermStart)
			if remaining <= 0 {
				// The leader takes a share, or two followers would need 20,000 descriptors each.
				servers := append(slices.Clone(view.Followers), view.Leader)
				return servers[rand.N(len(servers))], nil
			}
			waitEnded = time.After(remaining)
		}
		select {
		case <-view.Changed:
		case <-waitEnded:
		case <-s.lifetime.Done():
			return 0, s.lifetime.Err()
		}
	}
}

// useServer returns when the connection or service has ended. It reports whether the handshake succeeded.
func (s *session) useServer(service context.Context, address string) bool {
	lease := s.client.config.SessionLease
	// These timeouts are those of the Java client.
	connectTimeout, readTimeout, pingInterval := lease/time.Duration(len(s.preferences)), lease*2/3, lease/3

	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	defer context.AfterFunc(service, cancel)()
	connectTimer := time.AfterFunc(connectTimeout, cancel)
	defer connectTimer.Stop()
	socket, err := s.client.config.Dial(ctx, address)
	if err != nil {
		return false
	}
	frames := frameconn.New(socket, frameconn.Options{MaxFrameBytes: maxFrameBytes, MaxQueuedBytes: maxQueuedBytes})
	context.AfterFunc(ctx, func() { _ = frames.Close() })
	if !s.exchangeHandshake(frames) {
		return false
	}
	connectTimer.Stop()
	s.handleConnection(frames)
	defer s.handleDisconnection()
	s.readReplies(socket, frames, readTimeout, pingInterval)
	return true
}

func (s *session) exchangeHandshake(frames *frameconn.Conn) bool {
	leaseMs := int32(s.client.config.SessionLease.Milliseconds())
	hello := record{}.appendInt(0).appendLong(s.lastZxid).appendInt(leaseMs).appendLong(s.id).
		appendBytes(s.password).appendBool(false)
	if frames.Send(hello) != nil {
		return false
	}
	frame, err := frames.ReadFrame()
	if err != nil {
		return false
	}
	response := decoder(frame)
	response.readInt() // the protocol version
	if negotiatedLeaseMs := response.readInt(); negotiatedLeaseMs <= 0 {
		s.endLifetime(workload.ErrSessionExpired)
		if !s.client.isClosing.Load() {
			s.client.config.History.Write(&history.Record{
				Kind: history.KindSessionExpired, Worker: s.client.config.WorkerID, Session: uint64(s.id),
				Completed: clock.Now(),
			})
		}
		return false
	}
	s.id, s.password = response.readLong(), slices.Clone(response.readBytes())
	return true
}

// readReplies sends a ping after each idle pingInterval, which renews the session. The first interval
// is shortened at random, so that sessions which reconnected together do not ping together.
func (s *session) readReplies(socket net.Conn, frames *frameconn.Conn, readTimeout, pingInterval time.Duration) {
	pingTimer := time.AfterFunc(pingInterval-rand.N(pingInterval*3/4), func() {
		_ = frames.Send(record{}.appendInt(pingID).appendInt(operationPing)) // A failure also ends the read.
	})
	defer pingTimer.Stop()
	for socket.SetReadDeadline(time.Now().Add(readTimeout)) == nil {
		frame, err := frames.ReadFrame()
		if err != nil {
			return
		}
		s.handleFrame(frame)
		pingTimer.Reset(pingInterval)
	}
}
