package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
)

// ErrStateReplaced reports a result from a machine that no longer serves reads.
var ErrStateReplaced = errors.New("the replica's state is being replaced")

// Confirm holds something that was read from Machine at Index. Done gets nil once clients may see it, or else an error
// within router.CallTimeout.
type Confirm struct {
	Machine *state.Machine
	Index   uint64
	Done    func(error)
}

type heldResult struct {
	Confirm
	deadline time.Duration
}

func (c Confirm) applyTo(n *Node) {
	if result := (heldResult{c, n.now + router.CallTimeout}); !n.maybeRelease(result) {
		n.held = append(n.held, result)
	}
}

func (n *Node) maybeRelease(result heldResult) (isReleased bool) {
	switch {
	case result.Machine != n.machine:
		result.Done(ErrStateReplaced)
	case result.Index <= n.confirmedIndex:
		result.Done(nil)
	case n.now >= result.deadline:
		result.Done(fmt.Errorf("no other replica confirmed the state at index %d within %v", result.Index, router.CallTimeout))
	default:
		return false
	}
	return true
}

func (n *Node) releaseHeldResults() { n.held = slices.DeleteFunc(n.held, n.maybeRelease) }

func (n *Node) expireHeldResults() {
	if len(n.held) > 0 && n.now >= n.held[0].deadline {
		n.releaseHeldResults()
	}
}

func (n *Node) replaceMachine(machine *state.Machine) {
	n.machine, n.confirmedIndex = machine, 0
	n.effects.SetMachine(machine)
	n.releaseHeldResults()
}

func (n *Node) publish(publication replica.Publication) {
	// Events come first: a watch that starts at a revision from a response must find it published.
	n.effects.Publish(publication)
	n.confirmedIndex = publication.Position.Index
	n.releaseHeldResults()
	publication.DeliverTo(n.router)
}
