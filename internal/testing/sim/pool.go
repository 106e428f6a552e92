package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// handshakeBytes gives each side about as many packets as the handshakes of TCP and TLS.
const handshakeBytes = 4 * packetBytes

var (
	errConnectionReset = errors.New("connection reset")
	errTimeout         = errors.New("timeout")
)

// clientPool drives the production pool of a client. It implements clientcore.Host.
type clientPool struct {
	*clientcore.Pool
	client   *client
	sockets  []*socket
	wakeTime time.Duration
	// operationByRequest has the operations in progress, by Request.Operation.
	operationByRequest map[any]*operation
}

// socket is the client's end of a connection.
type socket struct {
	*connection
	buffered               []func()
	bufferedBytes          int
	received               []*wire.Response
	isEstablished, isReset bool
}

// getPool dials at the first call.
func (c *client) getPool() *clientPool {
	if c.pool == nil {
		sockets := make([]*socket, 4*len(c.endpoints)) // Each endpoint can have three spare ones.
		c.pool = &clientPool{client: c, sockets: sockets, wakeTime: clientcore.Never, operationByRequest: map[any]*operation{}}
		config := clientcore.PoolConfig{Host: c.pool, Observer: c.pool, Random: rand.New(rand.NewPCG(c.simulation.random.Uint64(), 0))}
		config.Zone = c.simulation.clientZone
		for _, h := range c.endpoints {
			config.Endpoints = append(config.Endpoints, h.name)
		}
		c.pool.Pool = clientcore.NewPool(config, c.readClock())
	}
	return c.pool
}

// resetTimer follows each input of the pool.
func (p *clientPool) resetTimer() {
	c, wakeTime := p.client, p.WakeTime()
	if wakeTime >= p.wakeTime {
		return
	}
	p.wakeTime = wakeTime
	c.simulation.schedule(&c.tasks, c.clock.getDelayUntil(c.simulation.now, wakeTime), func() {
		if p.wakeTime == wakeTime {
			p.wakeTime = clientcore.Never
			p.Advance(c.readClock())
			p.resetTimer()
		}
	})
}

func (p *clientPool) Dial(index int, address string) {
	c, s, dialed := p.client, p.client.simulation, &socket{}
	target := c.endpoints[slices.IndexFunc(c.endpoints, func(h *host) bool { return h.name == address })].process
	s.countState(stateDialed)
	p.sockets[index] = dialed
	finishDial := func(delay time.Duration, hello *wire.ServerHello, err error) {
		s.schedule(&c.tasks, delay, func() { p.finishDial(index, dialed, hello, err) })
	}
	if target == nil {
		finishDial(s.network.drawDelay(), nil, clientcore.UnreachableError{Err: errConnectionReset})
		return
	}
	s.schedule(&c.tasks, clientcore.HandshakeTimeout, func() {
		if p.sockets[index] == dialed && !p.IsAcknowledged(index) {
			p.finishDial(index, dialed, nil, errTimeout)
		}
	})
	finishDial(clientcore.QueuedHandshakeTimeout, nil, errTimeout)
	accepted := &connection{Client: gateway.Client{Caller: c.caller}, process: target}
	accepted.Owner, accepted.receive = accepted, func(responses []*wire.Response) {
		dialed.received, dialed.isReset = append(dialed.received, responses...), responses == nil
		s.schedule(&c.tasks, 0, func() { p.readSocket(index, dialed) })
	}
	accepted.requests, accepted.responses = s.newStreams(&accepted.tasks, &c.link, &target.host.link, clientRetransmissionTimeout)
	accepted.responses.weight, dialed.connection = max(s.clientWeight, 1), accepted
	target.connections = append(target.connections, accepted)
	waiting := waitingConnection{connection: accepted}
	waiting.receiveHello = func(hello *wire.ServerHello) { finishDial(0, hello, nil) }
	if s.usesTLS && p.IsDialRedundant(index) {
		waiting.refuse = func() { finishDial(s.network.drawDelay(), nil, pki.ErrOptionalDialRefused) }
	}
	accepted.requests.write(handshakeBytes, func() {
		waiting.arrivedAt = s.now
		target.enqueueConnection(waiting)
	})
}

func (p *clientPool) finishDial(index int, dialed *socket, hello *wire.ServerHello, err error) {
	if p.sockets[index] != dialed || dialed.isEstablished {
		return
	}
	if dialed.isEstablished = err == nil; err == nil {
		p.HandleHello(index, hello, p.client.readClock())
	} else {
		p.Close(index)
		p.HandleDialError(index, err, p.client.readClock())
	}
	p.resetTimer()
}

func (p *clientPool) readSocket(index int, source *socket) {
	for ; len(source.received) > 0 && p.sockets[index] == source; source.received = source.received[1:] {
		if code := source.received[0].Error.GetCode(); code == wire.Code_OVERLOADED {
			p.client.simulation.countState(stateOverloaded)
		}
		p.HandleResponse(index, source.received[0], p.client.readClock())
	}
	if source.isReset && p.sockets[index] == source {
		if source.isEstablished {
			p.HandleLoss(index, errConnectionReset, p.client.readClock())
		} else {
			p.finishDial(index, source, nil, errConnectionReset)
		}
	}
	p.resetTimer()
}

func (p *clientPool) Send(index int, request *wire.Request) {
	if request.GetPing() != nil {
		p.client.simulation.countState(stateProbed)
	}
	target, frame, op := p.sockets[index], wire.AppendMessage(nil, request), p.operationByRequest[request.Operation]
	target.buffered, target.bufferedBytes = append(target.buffered, func() { target.submit(frame, op) }), target.bufferedBytes+len(frame)
}

func (p *clientPool) Flush(index int) {
	s, target := p.client.simulation, p.sockets[index]
	submissions, listener := target.buffered, target.process.host.process
	if listener != nil && listener != target.process || s.drawBool(s.network.noise.loss/4) {
		s.countState("reset a client connection")
		s.schedule(nil, s.drawDuration(0, s.getCommitLatency()), target.reset)
	}
	target.requests.write(target.bufferedBytes, func() {
		target.process.useCPUForClient(packetCost, func() { callAll(submissions) })
	})
	target.buffered, target.bufferedBytes = nil, 0
}

func (p *clientPool) Close(index int) {
	if closed := p.sockets[index]; closed != nil && closed.connection != nil {
		closed.requests.write(0, closed.close)
	}
	p.sockets[index] = nil
}

func (p *clientPool) IsAcknowledged(index int) bool {
	c := p.sockets[index].connection
	return c != nil && !c.tasks.hasEnded && c.requests.timeoutCount == 0
}

// SetKeepalive has nothing to do, because IsAcknowledged knows of a crash at once.
func (p *clientPool) SetKeepalive(int, time.Duration) {}

func (p *clientPool) Complete(completed *clientcore.Call) {
	p.client.simulation.schedule(&p.client.tasks, 0, completed.Owner.(*call).takeResults)
}
