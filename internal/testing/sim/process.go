package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxWakeupLatency      = 100 * time.Microsecond
	maxGoroutineStall     = 500 * time.Millisecond
	maxEngineRestartDelay = 100 * time.Millisecond
)

// process is one run of `lockcell serve`: a router, and a series of engines. It implements router.Effects.
type process struct {
	simulation *simulation
	host       *host
	tasks      taskGroup
	// engine is nil between two starts.
	engine         *engine
	machine        *state.Machine
	cellID         uint64
	addressByName  map[string]string
	openedIndex    uint64
	confirmedIndex uint64
	heldReads      []heldRead

	gatewayNonce uint64
	router       *router.Router
	routerInbox  []func()
}

func newProcess(h *host) *process {
	p := &process{simulation: h.simulation, host: h, gatewayNonce: consensus.NewRandomID(h.simulation.random)}
	p.router = router.New(h.name, p.gatewayNonce, p)
	var tick func()
	tick = func() {
		if len(p.routerInbox) == 0 {
			p.runRouter()
		}
		p.simulation.schedule(&p.tasks, router.TickInterval, tick)
	}
	tick()
	return p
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
	p.engine, p.cellID = e, e.core.CellID()
	p.publishMachine(e.machine)
	e.wakeCore()
}

func (p *process) stopEngine(cause error) {
	p.engine.tasks.hasEnded = true
	p.engine.SetView(router.View{Lagging: true})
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
		h.disk = h.disk.cloneDurable()
	}
	s.schedule(&p.tasks, s.drawSkewedDuration(maxEngineRestartDelay, 6), p.startEngine)
}

func (p *process) publishMachine(machine *state.Machine) {
	machine.SetSimulationBounds(p.simulation.bounds)
	p.machine = machine
	p.abandonReads()
}

func (p *process) postToRouter(event func()) {
	if p.routerInbox = append(p.routerInbox, event); len(p.routerInbox) == 1 {
		p.simulation.schedule(&p.tasks, p.simulation.drawWakeupLatency(), p.runRouter)
	}
}

func (p *process) runRouter() {
	events := p.routerInbox
	p.routerInbox = nil
	p.router.Advance(p.host.readClock())
	for _, event := range events {
		event()
	}
	p.router.Flush()
}

// submit passes a copy of request to the router, as the gateway does.
func (p *process) submit(request *wire.Request, done func(*wire.Response)) {
	decoded := &wire.Request{}
	p.simulation.requireNoError(decoded.UnmarshalVT(wire.AppendMessage(nil, request)))
	if failure := wire.ValidateRequest(decoded); failure != nil {
		p.simulation.failf("invalid request", "%v: %v", request, failure)
	}
	decoded.HashSecrets()
	caller := p.simulation.model.findOperation(request).caller
	p.postToRouter(func() { p.router.Submit(&router.Call{Request: decoded, Caller: caller, Done: done}) })
}

func (p *process) sendToPeer(peer string, message *wire.PeerMessage) {
	if peer == p.host.name {
		p.deliverMessage(p.host, message)
	} else if p.addressByName[peer] != "" {
		p.simulation.network.send(p.host, p.simulation.findHost(peer), message)
	}
}

func (p *process) deliverMessage(sender *host, message *wire.PeerMessage) {
	switch e := p.engine; {
	case router.Accepts(message):
		if message.CellId == p.cellID {
			p.postToRouter(func() { p.router.Step(sender.name, message) })
		}
	case e != nil:
		e.postToCore(func(core *replica.Core) {
			e.contacts.recordReceipt(sender, message)
			e.recordWitness(sender, message)
			core.Step(sender.name, message)
		})
	}
}

func (p *process) Send(peer string, message *wire.PeerMessage) {
	if message.RelayRequest != nil {
		p.simulation.countState("relayed a request")
	}
	message.CellId = p.cellID
	p.sendToPeer(peer, message)
}

func (p *process) ExecuteReads(calls []*router.Call, minIndex uint64) {
	s := p.simulation
	for _, call := range calls {
		s.schedule(&p.tasks, s.drawWakeupLatency(), func() {
			index := p.machine.Position().Index
			if index < minIndex {
				call.Done(newReplacedStateResponse())
				return
			}
			s.model.checkReadIndex(p.host, call.Request, index)
			p.heldReads = append(p.heldReads, heldRead{call, p.machine.Read(call.Request, call.Caller), index})
			p.releaseReads()
		})
	}
}

func (p *process) Administer(request *wire.Administer, done func(*wire.Response)) {
	p.host.postToCore(func(core *replica.Core) { core.Administer(request, done) })
}
