package subscriber

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/topology"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A promotion first freezes its members. A frozen member takes no entry from the voters, but from the other members of
// the promotion, until all have the state with the highest term and index. Each then restores that state in place.
// Both steps are changes of the identity, so they survive a crash. See journal/decisions/standby-members.md.

// sealConfirmationTime is how long a voter's report of the seal counts.
const sealConfirmationTime = 500 * time.Millisecond

// IsFrozen reports whether the member has taken the step FREEZE.
func (c *Core) IsFrozen() bool { return c.identity.Promotion != nil }

// Promote takes one step of a promotion. After FREEZE and RESTORE, the core stops with a consensus.AdoptionError.
func (c *Core) Promote(request *wire.Promote) *wire.Error {
	promotion, name, own := request.Promotion, c.options.Name, c.Status()
	switch {
	case !c.options.IsStandby:
		return newRefusal("%q is no standby member", name)
	case c.stopReason != nil:
		return wire.NewError(wire.Code_UNAVAILABLE, "standby member %q is restarting", name)
	case promotion.MapAddresses()[name] != c.options.PeerAddress:
		return newRefusal("the promotion lacks standby member %q at %s", name, c.options.PeerAddress)
	case own.CellId != 0 && own.CellId != promotion.CellId:
		return newRefusal("standby member %q belongs to cell %016x, expected %016x", name, own.CellId, promotion.CellId)
	case request.Step == wire.Promote_SEAL:
		return c.sealCell()
	case request.Step == wire.Promote_FREEZE && c.identity.Promotion.HasMembersOf(promotion):
		return nil
	case request.Step == wire.Promote_FREEZE:
		silence := time.Duration(own.Standby.PrimarySilenceMs) * time.Millisecond
		if !c.IsFrozen() && !own.Standby.IsSealed && silence < wire.PromotionSilence {
			return newRefusal("standby member %q has been without a primary for %v, expected %v",
				name, silence, wire.PromotionSilence)
		}
	case !c.identity.Promotion.HasMembersOf(promotion) || !own.Standby.IsSettled ||
		own.AppliedIndex != promotion.Index || own.StateChecksum != promotion.StateChecksum:
		return newRefusal("standby member %q is not frozen at index %d with checksum %016x",
			name, promotion.Index, promotion.StateChecksum)
	}
	c.options.Logger.Warn("promotion", "step", request.Step.String(), "index", own.AppliedIndex)
	identity := proto.CloneOf(c.identity)
	identity.Promotion = proto.CloneOf(promotion)
	c.stop(&consensus.AdoptionError{Identity: identity})
	return nil
}

func newRefusal(format string, arguments ...any) *wire.Error {
	return wire.NewError(wire.Code_FAILED_PRECONDITION, format, arguments...)
}

// sealCell asks once. The status shows the effect.
func (c *Core) sealCell() *wire.Error {
	if c.view.Primary == "" {
		return wire.NewError(wire.Code_UNAVAILABLE, "standby member %q has no primary", c.options.Name)
	}
	registration := c.describeRegistration()
	registration.SealsCell = true
	c.sendRegistration(registration)
	return nil
}

func (c *Core) visitPromotedPeers(visit func(name string)) {
	for _, member := range c.identity.Promotion.Members {
		if member.Name != c.options.Name {
			visit(member.Name)
		}
	}
}

func (c *Core) receiveFrozenStatus(peer string, status *peerwire.ParentStatus) {
	if c.standby.statusByName == nil {
		c.standby.statusByName = map[string]*peerwire.ParentStatus{}
	}
	if status.IsFrozen {
		c.standby.statusByName[peer] = status
	} else if status.Primary != "" && !status.IsSubscriber {
		c.checkReplacedCell(peer, status)
	}
}

// checkReplacedCell ends the freeze if the cell has continued, as after a partition or a cancelled move. The promotion
// would otherwise drop all its later writes.
func (c *Core) checkReplacedCell(voter string, status *peerwire.ParentStatus) {
	if status.Directory != nil {
		c.receiveDirectory(status.Directory) // It has the client addresses of the voters.
	}
	position := c.applied.Position()
	if position.SealedBy != "" && status.SealedRevision == position.Revision {
		c.standby.sealConfirmedUntil = c.now + sealConfirmationTime
	} else if status.Confirmed.GetIndex() > position.Index && position.Index != 0 {
		c.options.Logger.Warn("the promotion is abandoned, because the cell still serves", "voter", voter)
		identity := proto.CloneOf(c.identity)
		identity.Promotion = nil
		c.stop(&consensus.AdoptionError{Identity: identity})
	}
}

// selectSource is selectParent for a frozen member. It offers the applied state to the others as if it were confirmed.
// Nothing reaches a client from it: the command compares the checksums of all members before the step RESTORE.
func (c *Core) selectSource() {
	position := c.applied.Position()
	own := &peerwire.ConfirmedState{Index: position.Index, Term: position.Term, Checksum: position.Checksum}
	c.log.SetConfirmed(own)
	best, source := logposition.Get(own), topology.Parent{}
	c.visitPromotedPeers(func(name string) {
		status := c.standby.statusByName[name]
		offered := logposition.Get(status.GetConfirmed())
		if order := offered.Compare(best); order > 0 || order == 0 && source.Name != "" && name == c.parent.Name {
			best, source = offered, topology.Parent{Name: name, Status: status}
		}
	})
	if source.Name != c.parent.Name {
		c.stream.restart()
	}
	c.parent = source
	c.checkEntry(best)
}
