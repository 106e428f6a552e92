package gateway

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var replacedError = wire.NewError(wire.Code_UNAVAILABLE, "the replica's state is being replaced")

// servedState is a machine, and the last position at which a second replica has confirmed its checksum.
// Clients see nothing that is newer.
type servedState struct {
	machine                           *state.Machine
	confirmedIndex, confirmedRevision uint64
}

type indexWaiter struct {
	machine  *state.Machine
	index    uint64
	deadline time.Duration
	done     func(*wire.Error)
}

type confirmation struct {
	servedState
	// rules are those at confirmedIndex, unless that is 0. The machine's own can be unconfirmed.
	rules        *state.Rules
	indexWaiters queue[indexWaiter]
	// stateFormat is a lower bound of the cell's format.
	stateFormat uint32
}

// RaiseStateFormat reports that the cell's state has reached format, even if the local one has not.
func (g *Gateway) RaiseStateFormat(format uint32) { g.stateFormat = max(g.stateFormat, format) }

// GetStateFormat returns a lower bound of the format of the cell's state.
func (g *Gateway) GetStateFormat() uint32 { return g.stateFormat }

// SetMachine makes machine the one that serves reads. It has applied no entry since it was opened.
func (g *Gateway) SetMachine(machine *state.Machine) {
	g.servedState, g.rules = servedState{machine: machine}, machine.GetRules()
	g.RaiseStateFormat(machine.Position().Format)
	g.checkIndexWaiters()
}

// Publish takes a confirmed output, before the router does. isReset says that the state has reached its position
// without the events up to it.
func (g *Gateway) Publish(output *state.Output, isReset bool) {
	g.confirmedIndex, g.confirmedRevision = output.Position.Index, output.Position.Revision
	g.RaiseStateFormat(output.Position.Format)
	g.rules = cmp.Or(output.Rules, g.rules) // The output for the state of SetMachine has none.
	if isReset || output.OmitsEvents {
		g.skipEvents()
	} else {
		g.publishEvents(output.Events)
	}
	g.checkIndexWaiters()
}

// AwaitIndex calls done with nil once clients may see machine at index, or with an error within router.CallTimeout.
// A nil machine stands for whichever serves the reads.
func (g *Gateway) AwaitIndex(machine *state.Machine, index uint64, done func(*wire.Error)) {
	g.checkIndexWaiter(indexWaiter{machine, index, g.now + router.CallTimeout, done})
}

func (g *Gateway) checkIndexWaiter(waiter indexWaiter) {
	switch {
	case waiter.machine != nil && waiter.machine != g.machine:
		waiter.done(replacedError)
	case waiter.index <= g.confirmedIndex:
		waiter.done(nil)
	case g.now >= waiter.deadline:
		waiter.done(wire.NewError(wire.Code_UNAVAILABLE,
			"this replica has not applied index %d, or no other replica confirmed the state at that index, within %v", waiter.index, router.CallTimeout))
	default:
		g.indexWaiters.push(waiter)
	}
}

func (g *Gateway) checkIndexWaiters() {
	for _, waiter := range g.indexWaiters.takeAll() {
		g.checkIndexWaiter(waiter)
	}
}

func (g *Gateway) expireConfirmations() {
	if len(g.indexWaiters) > 0 && g.now >= g.indexWaiters[0].deadline {
		g.checkIndexWaiters()
	}
}
