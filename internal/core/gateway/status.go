package gateway

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// openReadOutageTimeout is how long open reads survive a status that cannot support them.
	openReadOutageTimeout = time.Second

	// The status changes during a failover, when the CPU load peaks, so pushes are paced. Only
	// "not serving" is urgent; after any other status the clients move gradually.
	statusPushInterval    = time.Millisecond
	urgentStatusPushCount = 256
	// A routine push is spread over about routineStatusPushSteps intervals.
	routineStatusPushSteps = 700
)

// SetStatus publishes a copy of status to the clients. It never blocks.
func (s *Service) SetStatus(status *wire.GatewayStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status = proto.CloneOf(status)
	status.Serving = status.Serving && !s.isClosing.Load()
	if proto.Equal(status, s.status.Load()) {
		return
	}
	s.status.Store(status)
	s.handshakes.setStatus(status)
	s.httpHandshakes.setStatus(status)
	s.trackOutageLocked(!status.Serving || status.Stale)
	wakeup.Notify(s.statusChanged)
}

func (s *Service) trackOutageLocked(isOutage bool) {
	if isOutage == (s.outageTimer != nil) {
		return
	}
	if !isOutage {
		s.outageTimer.Stop()
		s.outageTimer = nil
		s.openReads.setSuspended(false)
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(openReadOutageTimeout, func() {
		s.mutex.Lock()
		isCurrent := s.outageTimer == timer
		if isCurrent {
			s.openReads.setSuspended(true)
		}
		s.mutex.Unlock()
		if isCurrent {
			s.endAllOpenReads(newOutageError())
		}
	})
	s.outageTimer = timer
}

func newOutageError() *wire.Error {
	return wire.NewError(wire.Code_UNAVAILABLE, "this replica has had no primary or has been far behind for over %s", openReadOutageTimeout)
}

func (s *Service) runStatusPushes() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.statusChanged:
			s.pushStatus()
		}
	}
}

// pushStatus stops early if the status changes again. The order of connections is random, so
// repeated changes do not starve any of them.
func (s *Service) pushStatus() {
	status, receivers := s.status.Load(), s.listConnections()
	pushCount := 1 + len(receivers)/routineStatusPushSteps
	if !status.Serving {
		pushCount = urgentStatusPushCount
	}
	for connections := range slices.Chunk(receivers, pushCount) {
		if s.status.Load() != status || s.ctx.Err() != nil {
			return
		}
		for _, c := range connections {
			c.sendStatus(0)
		}
		time.Sleep(statusPushInterval)
	}
}

// sendStatus answers a Ping or, with tag 0, pushes a status that the client does not have yet.
// The mutex keeps an older status from overtaking a newer one.
func (c *connection) sendStatus(tag uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := c.service.status.Load()
	if tag != 0 || !proto.Equal(status, c.sentStatus) {
		c.sentStatus = status
		c.respond(&wire.Response{Tag: tag, Result: &wire.Response_GatewayStatus{GatewayStatus: status}})
	}
}
