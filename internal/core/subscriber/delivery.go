package subscriber

import (
	"bytes"
	"fmt"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// maxApplyingBytes bounds the entries that wait for the applier. The later ones wait in the log.
	maxApplyingBytes = 4 << 20
	maxPendingStates = 1024
)

// delivery passes the log to the applier. It reads the log as a child does, so it does not matter whether an entry has
// just arrived, was spooled during a snapshot, or was stored by an earlier start.
type delivery struct {
	lastIndex     uint64
	applyingBytes int
	// configuration is the one that the state has after lastIndex.
	configuration []byte
}

func (c *Core) deliverEntries() {
	d := &c.delivery
	for !c.load.isActive && d.applyingBytes < maxApplyingBytes {
		entries := c.log.Read(d.lastIndex+1, maxApplyingBytes-d.applyingBytes)
		if len(entries) == 0 {
			return
		}
		last := &entries[len(entries)-1]
		latest, _ := c.log.Configuration()
		if latest != nil && latest.Index <= last.Index && !bytes.Equal(latest.Encoded, d.configuration) {
			last.Configuration, d.configuration = latest.Encoded, latest.Encoded
		}
		d.lastIndex, d.applyingBytes = last.Index, d.applyingBytes+logstream.MeasureEntries(entries...)
		c.effects.Apply(&logwire.CommittedBatch{Entries: entries})
	}
}

// FinishApply reports the result of apply.Batches.
func (c *Core) FinishApply(batches []*logwire.CommittedBatch, output *state.Output) {
	for _, batch := range batches {
		c.delivery.applyingBytes -= logstream.MeasureEntries(batch.Entries...)
	}
	c.applied.Record(output, c.now)
	position := c.applied.Position()
	own := &peerwire.ConfirmedState{Index: position.Index, Term: position.Term, Checksum: position.Checksum}
	if defect.IsEnabled(defect.ForwardOwnChecksum) {
		c.log.SetConfirmed(own)
	}
	if defect.IsEnabled(defect.PublishUnconfirmedState) {
		c.compareState(own)
	}
	c.comparePendingStates()
}

// receiveConfirmedState takes a state that the parent has from a voter. It reaches the children without a wait for the
// local state.
func (c *Core) receiveConfirmedState(confirmed *peerwire.ConfirmedState) {
	if confirmed == nil || c.stopReason != nil {
		return
	}
	c.log.SetConfirmed(confirmed)
	switch count := len(c.pendingStates); {
	case confirmed.Index <= c.applied.Position().Index:
		c.compareState(confirmed)
	case count > 0 && confirmed.Index <= c.pendingStates[count-1].Index:
	case count < maxPendingStates:
		c.pendingStates = append(c.pendingStates, confirmed)
	}
}

func (c *Core) comparePendingStates() {
	for len(c.pendingStates) > 0 && c.pendingStates[0].Index <= c.applied.Position().Index {
		c.compareState(c.pendingStates[0])
		c.pendingStates = c.pendingStates[1:]
	}
}

// compareState publishes the output up to confirmed if the checksums are equal. Two replicas have agreed on that
// state, so a difference means that this one is wrong.
func (c *Core) compareState(confirmed *peerwire.ConfirmedState) {
	switch own, found := c.applied.FindChecksum(confirmed.Index); {
	case !found || c.stopReason != nil:
	case own == confirmed.Checksum && confirmed.Index > c.applied.ConfirmedIndex():
		c.applied.Confirm(confirmed.Index, c.effects.Publish)
	case own != confirmed.Checksum && c.isParentServing():
		c.stop(fmt.Errorf("%w: the state checksum at index %d is %016x; the voters have %016x",
			consensus.ErrDataLoss, confirmed.Index, own, confirmed.Checksum))
	}
}
