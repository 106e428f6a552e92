package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxWakeupLatency      = 100 * time.Microsecond
	maxGoroutineStall     = 500 * time.Millisecond
	maxEngineRestartDelay = 100 * time.Millisecond
)

// process is one run of `lockcell serve`: a node, its loop and a series of engines. It implements node.Effects.
type process struct {
	simulation *simulation
	host       *host
	tasks      taskGroup
	// engine is nil between two starts.
	engine        *engine
	addressByName map[string]string
	machine       *state.Machine
	openedIndex   uint64

	gatewayNonce uint64
	node         *node.Node
	inbox        []node.Input
	isRunnable   bool
	wakeup       time.Duration
	// stopCause is set if the current round has stopped engine.
	stopCause error
	// clientInbox holds the inputs from client sockets that no poll has taken.
	clientInbox []node.Input

	applier, reader serialWorker

	connections     []*connection
	acceptQueue     []waitingConnection
	peerConnections []*peerConnection
	nextProbeAt     time.Duration
}

func newProcess(h *host) *process {
	p := &process{simulation: h.simulation, host: h, gatewayNonce: consensus.NewRandomID(h.simulation.random)}
	p.node = node.New(h.name, p.gatewayNonce, p, p.simulation.gatewayLimits, gatewayEffects{p})
	p.node.ObserveReads, p.node.PollInterval = p.checkReads, node.DefaultPollInterval
	return p
}

func (p *process) post(input node.Input) {
	p.inbox = append(p.inbox, input)
	p.wakeLoop()
}

func (p *process) wakeLoop() {
	if !p.isRunnable {
		p.isRunnable = true
		p.simulation.schedule(&p.tasks, p.simulation.drawWakeupLatency(), p.beginRound)
	}
}

func (p *process) beginRound() {
	p.isRunnable = true
	p.useCPU(roundCost, p.collectInputs)
}

func (p *process) collectInputs() {
	inputs, now := p.inbox, p.host.readClock()
	p.inbox = nil
	if p.node.BeginPoll(now) {
		inputs, p.clientInbox = append(inputs, p.clientInbox...), nil
	}
	if stall := p.simulation.drawGoroutineStall(); stall > 0 {
		p.simulation.countState("loop stalled after reading the clock")
		p.simulation.schedule(&p.tasks, stall, func() { p.runRound(inputs, now) })
	} else {
		p.runRound(inputs, now)
	}
}

// getAttachedEngine returns nil unless the node runs the core of p.engine.
func (p *process) getAttachedEngine() *engine {
	if p.engine == nil || p.engine.core != p.node.Core() || p.engine.subscriber != p.node.Subscriber() {
		return nil
	}
	return p.engine
}

func (p *process) runRound(inputs []node.Input, now time.Duration) {
	p.node.Advance(now)
	if e := p.engine; e != nil {
		e.contacts.now = max(e.contacts.now, now)
	}
	for _, input := range inputs {
		if message, ok := input.(node.Message); ok && p.getAttachedEngine() != nil && p.engine.core != nil {
			sender := p.simulation.findHost(message.Peer)
			p.engine.contacts.recordReceipt(sender, message.Body)
			p.engine.recordWitness(sender, message.Body)
		}
		p.node.Step(input)
	}
	p.node.Flush()
	p.flushFrames()
	if cause := p.stopCause; cause != nil {
		p.stopCause = nil
		p.stopEngine(cause)
	} else if e := p.getAttachedEngine(); e != nil && e.subscriber != nil {
		gatewayEngine{e}.finishRound(now)
	} else if e != nil {
		e.finishRound(now)
	}
	p.isRunnable = false
	if len(p.inbox) > 0 || len(p.clientInbox) > 0 && !p.node.IsPaced() {
		p.wakeLoop()
	}
	p.resetTimer(p.node.NextWakeup())
}

func (p *process) resetTimer(wakeup time.Duration) {
	wakeup = max(wakeup, 1) // 0 in p.wakeup means that no timer is set.
	if wakeup == p.wakeup {
		return
	}
	p.wakeup = wakeup
	p.simulation.schedule(&p.tasks, p.host.clock.getDelayUntil(p.simulation.now, wakeup), func() {
		if p.wakeup != wakeup {
			return
		}
		p.wakeup = 0
		if !p.isRunnable {
			p.beginRound()
		}
	})
}

// drawWakeupLatency returns the time until a runnable goroutine runs.
func (s *simulation) drawWakeupLatency() time.Duration {
	return s.drawDuration(time.Microsecond, maxWakeupLatency) + s.drawGoroutineStall()
}

func (s *simulation) drawGoroutineStall() time.Duration {
	if s.injector == nil || !s.drawBool(s.injector.stallProbability) {
		return 0
	}
	return s.drawSkewedDuration(maxGoroutineStall, 8)
}

func (p *process) startEngine() {
	e, err := openEngine(p)
	if err != nil {
		p.handleEngineError(err)
		return
	}
	p.engine = e
	p.prepareMachine(e.machine)
	p.post(node.Attach{Replica: e.replica, Machine: e.machine})
	if e.core != nil && (len(p.simulation.gateways) > 0 || p.simulation.clientWeight > 1) {
		p.host.setMemberDirectory()
	}
}

func (p *process) stopEngine(cause error) {
	p.engine.tasks.hasEnded = true
	p.node.Step(node.Detach{Replica: p.engine.replica})
	p.engine = nil
	p.handleEngineError(replica.SaveAdoption(p.host.disk, cause))
}

// handleEngineError does what the server's supervisor does. An injected failure stands either for an
// I/O error or for a crash at that write.
func (p *process) handleEngineError(err error) {
	s, h := p.simulation, p.host
	s.tracef(h.name, "engine stopped: %v", err)
	switch {
	case err == nil:
		s.reportTransition(h, "adopted a genesis")
	case replica.IsDataLoss(err):
		// A replica that was removed and added again starts empty too.
		if !h.hasLostData && !slices.Contains(s.removalTargets, h) {
			s.failf("intact data set aside", "%s: %v", h, err)
		}
		h.replaceDisk(newDisk())
		h.hasLostHistory = false
		s.reportTransition(h, "set its data aside")
	case !errors.Is(err, errInjected):
		s.failf("unexpected error", "%s: %v", h, err)
	default:
		if s.countState("a write failed"); s.drawBool(0.5) {
			h.kill()
			s.schedule(nil, s.drawSkewedDuration(time.Second, 8), h.start)
			return
		}
		h.syncAtRandom()
		h.dropUnsyncedWrites()
	}
	s.schedule(&p.tasks, s.drawSkewedDuration(maxEngineRestartDelay, 6), p.startEngine)
}

func (p *process) prepareMachine(machine *state.Machine) {
	machine.SetSimulationBounds(p.simulation.bounds)
	p.machine, p.openedIndex = machine, machine.Position().Index
}

func (p *process) Send(peer string, message *peerwire.PeerMessage) {
	if p.simulation.withholdsUpgrade {
		reportFormat5(message)
	}
	if message.RelayRequest != nil {
		p.simulation.countState("relayed a request")
	}
	if e := p.getAttachedEngine(); e != nil {
		e.contacts.recordSend(message)
	}
	// A member needs no address for a gateway, because it answers on the connection that the gateway has dialed.
	address, receiver := p.addressByName[peer], cmp.Or(p.host.cloneByName[peer], p.simulation.findHost(peer))
	if receiver.isGateway || message.IsForChild || address != "" && (!p.simulation.routesByAddress || receiver.peers[peer] == address) {
		p.simulation.network.send(p.host, receiver, message)
	}
}

func (p *process) SetPeers(addressByName map[string]string) { p.addressByName = addressByName }

func (p *process) SetMachine(machine *state.Machine) {
	machine.SetWallClock(func() time.Time { return time.Unix(0, int64(p.host.readClock())) })
}

func (p *process) AddConditions(_ *wire.ReplicaStatus, done node.Input) { p.post(done) }

func (p *process) ExecuteLocally(call *router.Call) {
	p.simulation.failf("invalid request", "%v needs a server", call.Request)
}

func (p *process) checkReads(machine *state.Machine, calls []*router.Call, minIndex uint64) {
	if p.host.hasLostHistory {
		p.simulation.failf("stale read", "%s executes a read on entries that the cell has lost", p.host)
	}
	if index := machine.Position().Index; index >= minIndex {
		for _, call := range calls {
			if call.Request.Tag != 0 { // Otherwise it is a read of the gateway itself.
				p.simulation.model.checkReadIndex(p.host, call.Request, index)
			}
		}
	}
}
