package founding

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// unverifiedGeneration is the highest that a running gateway with a gateway certificate reports. A false report could
// use up all generations, so only an operator may act on it.
type unverifiedGeneration struct {
	gatewayName string
	generation  uint64
	expiresAt   time.Duration
}

// MaxGeneration returns the highest generation that this replica has evidence of.
func (f *Founder[S]) MaxGeneration() uint64 { return f.maxGeneration }

// RecordSubscription records the evidence of an earlier cell that the subscriber called name has outlived. An
// unverified generation counts until expiresAt.
func (f *Founder[S]) RecordSubscription(
	name string, subscription *peerwire.Subscription, now, expiresAt time.Duration,
) {
	f.maxGeneration = max(f.maxGeneration, subscription.Generation)
	if subscription.UnverifiedGeneration >= f.unverified.generation || now >= f.unverified.expiresAt {
		f.unverified = unverifiedGeneration{name, subscription.UnverifiedGeneration, expiresAt}
	}
	if subscription.IsMember {
		f.recordExistingCell(name)
	}
}

// chooseGeneration sets the generation and the floor of genesis. It considers every peer that has sent a status, which
// includes the surviving members of an earlier cell.
func (f *Founder[S]) chooseGeneration(genesis, request *peerwire.Genesis, now time.Duration) *wire.Error {
	restored := f.options.Restored
	proposal := generation.Proposal{
		TimeUnixUs: cmp.Or(request.TimeUnixUs, request.Floor), EarlierGeneration: f.maxGeneration,
		MinGeneration: restored.GetMinGeneration(), IsRestored: restored != nil, IsCopy: restored.GetIsCopy(),
	}
	if request.Floor != proposal.TimeUnixUs {
		proposal.Floor = request.Floor
	}
	for _, source := range f.directory.Peers() {
		reported := source.Status.GetMaxCounterOffset() / generation.Step
		proposal.EarlierGeneration = max(proposal.EarlierGeneration, reported)
	}
	var err error
	genesis.Generation, genesis.Floor, err = generation.Choose(proposal)
	if err != nil {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "%v", err)
	}
	if reported := f.unverified; proposal.IsRestored && !proposal.IsCopy && now < reported.expiresAt &&
		genesis.Generation <= reported.generation {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"gateway %s belongs to a cell of generation %d, which could outrank this one; restore again with "+
				"--after-generation %[2]d, or stop that gateway if it is wrong",
			reported.gatewayName, reported.generation)
	}
	if genesis.Generation > 0 && genesis.StateFormat < wire.StateFormat6 {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"a cell of generation %d needs state format %d; start every replica in --peers with this release",
			genesis.Generation, wire.StateFormat6)
	}
	return nil
}
