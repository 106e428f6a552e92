package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const stateJeopardy = "session in jeopardy"

// client is one process that uses the cell through internal/clientcore. It has one session at a time.
type client struct {
	simulation *simulation
	name       string
	tasks      taskGroup
	clock      driftingClock
	// caller is nil for a client without a certificate.
	caller *logwire.Caller
	// secret is that of the client's sessions, or nil.
	secret []byte
	// endpoints, link, caller and secret may change until the first call, which creates pool.
	endpoints []*host
	link      link
	pool      *clientPool
	openReads []*call

	leases   clientcore.Leases
	wakeTime time.Duration
	// session is nil while the client has none.
	session *clientSession
}

type clientSession struct {
	id      uint64
	numbers clientcore.RequestNumbers
	// locks holds the latest grant of each of lockPaths.
	locks [len(lockPaths)]struct {
		sequencer uint64
		isHeld    bool
	}
}

func (s *simulation) addClient() *client {
	c := &client{simulation: s, name: fmt.Sprint("client", len(s.clients)), clock: s.bootClock(), endpoints: s.listAllHosts()}
	if s.clientEndpoints != nil {
		c.endpoints = s.clientEndpoints
	}
	s.clients = append(s.clients, c)
	return c
}

func (c *client) readClock() time.Duration { return c.clock.read(c.simulation.now) }

// crash ends the process, whose kernel closes its connections.
func (c *client) crash() {
	if c.tasks.hasEnded = true; c.pool != nil {
		for index := range c.pool.sockets {
			c.pool.Close(index)
		}
	}
}

func (c *client) isValid(sessionID uint64) bool { return c.leases.IsValid(sessionID, c.readClock()) }

// createSession calls done after it has set c.session, or has failed.
func (c *client) createSession(lease time.Duration, done func()) {
	nonce := make([]byte, wire.SessionNonceBytes)
	binary.BigEndian.PutUint64(nonce, c.simulation.random.Uint64())
	create := &wire.CreateSession{Nonce: nonce, LeaseMs: uint32(lease.Milliseconds())}
	sentAt := c.readClock()
	c.startCall(&wire.Request{Operation: &wire.Request_CreateSession{CreateSession: create}}, 2*lease, func(op *operation) {
		if op.outcome == clientcore.Succeeded {
			c.session = &clientSession{id: op.response.GetSession().Id}
			c.applyLeaseUpdates(c.leases.Add(c.session.id, lease, sentAt, c.readClock()))
		}
		done()
	})
}

func (c *client) advanceLeases() {
	updates, renewals := c.leases.Advance(c.readClock())
	for _, renewal := range renewals {
		c.startCall(renewal.NewRequest(), renewal.UsefulUntil-renewal.SentAt, func(op *operation) {
			if op.outcome == clientcore.Succeeded {
				c.applyLeaseUpdates(c.leases.Acknowledge(renewal, op.response.GetRenew(), c.readClock())...)
			}
		})
	}
	c.applyLeaseUpdates(updates...)
}

func (c *client) applyLeaseUpdates(updates ...clientcore.LeaseUpdate) {
	s := c.simulation
	for _, update := range updates {
		switch update.State {
		case clientcore.Jeopardy:
			s.countState(stateJeopardy)
		case clientcore.Expired:
			c.session = nil
		}
	}
	s.model.checkValidity(c)
	if wakeTime := c.leases.WakeTime(); wakeTime != c.wakeTime && wakeTime != clientcore.Never {
		c.wakeTime = wakeTime
		s.schedule(&c.tasks, c.clock.getDelayUntil(s.now, wakeTime), c.advanceLeases)
	}
}

// startSessionCall is startCall with a request ID of the current session.
func (c *client) startSessionCall(request *wire.Request, timeout time.Duration, done func(*operation)) *operation {
	session := c.session
	request.Id = session.numbers.Begin(session.id)
	return c.startCall(request, timeout, func(op *operation) {
		session.numbers.Finish(request.Id.Number)
		done(op)
	})
}

// recordGrant makes the client rely on a grant, unless it has already asked to release it.
func (c *client) recordGrant(session *clientSession, lockIndex int, op *operation) {
	sequencer := max(op.response.GetAcquire().GetSequencer(), op.response.GetError().GetSequencer())
	if lock := &session.locks[lockIndex]; sequencer > lock.sequencer {
		lock.sequencer, lock.isHeld = sequencer, true
		c.simulation.model.checkValidity(c)
	}
}
