package subscriber

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/lineage"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// A subscriber can hold entries that the cell has lost, in a restore or in a cold start from old disks. It answers
// nothing from them, because its checksums match none of the cell's. The rules here only make it notice that, keep its
// data for the operator, and start again with a snapshot. model/tree_history.pml checks the safety of that.

// SetMinGeneration reports the generation of the cell that this process belonged to, or was told to join, before this
// start. The subscriber joins no cell of an earlier one.
func (c *Core) SetMinGeneration(generation uint64) { c.minGeneration = generation }

// ReplacementError is the reason for the stop of a subscriber whose cell has been replaced by Successor.
type ReplacementError struct {
	error
	Successor *peerwire.Genesis
}

func (e *ReplacementError) Unwrap() error { return e.error }

// ReceiveGenesis takes the cell of a candidate, or the successor that a promoted cell announces.
func (c *Core) ReceiveGenesis(peer string, genesis *peerwire.Genesis) {
	switch own := c.identity.Genesis; {
	case genesis.CellId == own.GetCellId(), c.IsFrozen() && genesis.CellId != c.identity.Promotion.CellId:
	case own == nil && genesis.Generation >= c.minGeneration:
		identity := &peerwire.Identity{Name: c.identity.Name, IsSubscriber: true, Genesis: genesis}
		identity.Promotion, identity.IsFormerMember = c.identity.Promotion, c.identity.IsFormerMember
		c.stop(&consensus.AdoptionError{Identity: identity})
	case lineage.IsSuccessor(genesis, own):
		class := consensus.ErrLogConflict
		if promotion := genesis.Promotion; promotion.GetIsPlanned() && promotion.CellId == own.CellId &&
			c.applied.Position().Revision <= promotion.Revision {
			class = consensus.ErrDataLoss // The successor has every write.
		}
		c.stop(&ReplacementError{fmt.Errorf("%w: %s belongs to generation %d, which replaces generation %d",
			class, peer, genesis.Generation, own.Generation), genesis})
	default:
		c.foreignCell = foreignCell{peer, genesis.Generation, c.now}
	}
}

// foreignCell is the latest candidate that belongs to a cell which the subscriber does not join.
type foreignCell struct {
	peer       string
	generation uint64
	heardAt    time.Duration
}

// describeMissingParent explains why no candidate is usable. cause applies unless one belongs to another cell.
func (c *Core) describeMissingParent(cause string) string {
	if other := c.foreignCell; other.peer != "" && c.now-other.heardAt < time.Second {
		return fmt.Sprintf("%s belongs to another cell, of generation %d: correct --peers, or restart this member "+
			"with an empty data directory to join that cell", other.peer, other.generation)
	}
	return cause
}

// isParentServing reports whether the parent's history is the cell's. One without a primary may itself have lost
// entries, so a difference from it proves nothing. The source of a frozen member has the history of the next cell.
func (c *Core) isParentServing() bool {
	return c.parent.Status.GetPrimary() != "" || c.IsFrozen() && c.parent.Name != ""
}

// checkHistory compares the log with the entries that the parent names. The cold starts are among them, because the
// parent may have truncated the other differing entries.
func (c *Core) checkHistory(status *peerwire.ParentStatus) {
	for _, coldStart := range c.members.configuration.GetColdStarts() {
		c.checkEntry(logposition.Get(coldStart))
	}
	c.checkEntry(logposition.Get(status.Confirmed))
}

// checkEntry stops the subscriber if its log or its state contradicts an entry of the parent.
func (c *Core) checkEntry(entry logposition.Position) {
	if entry.Term == 0 || entry.Index > c.log.Last().Index || !c.isParentServing() {
		return
	}
	own := logposition.Position{Index: max(entry.Index, c.log.FirstIndex()-1)}
	own.Term = c.log.FindTerm(own.Index)
	if state := c.applied.Position(); state.Index >= entry.Index && state.Index < own.Index {
		own = logposition.Position{Term: state.Term, Index: state.Index}
	}
	// Terms never decrease along a log, so the term of a later entry bounds that of a truncated one.
	if own.Term != 0 && (own.Term < entry.Term || own.Index == entry.Index && own.Term != entry.Term) {
		c.stop(fmt.Errorf("%w: entry %d has term %d here, and entry %d has term %d on %s",
			consensus.ErrLogConflict, own.Index, own.Term, entry.Index, entry.Term, c.parent.Name))
	}
}
