package apply

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/state"
)

const (
	checksumHistoryLength = 4096
	// maxHeldItems bounds the unconfirmed publications, their events and their results together.
	maxHeldItems = 1 << 18
)

// Publication is the confirmed output of Batches, or a confirmed state that was opened or installed.
type Publication struct {
	*state.Output
	// IsReset says that the state has reached Position without the events and results up to it.
	IsReset bool
	heldAt  time.Duration
}

func (p Publication) countItems() int { return 1 + p.Events.GetCount() + len(p.Results) }

// Tracker follows a member's state. It withholds everything that a client could learn from that state, until another
// member has reported the same checksum at that index or a later one. A member that applies an entry incorrectly
// therefore gives no answer from that entry on. Each checksum covers all effects up to its index, so two members that
// agree at one index agree at all earlier ones.
type Tracker struct {
	position  state.Position
	checksums [checksumHistoryLength]struct{ index, checksum uint64 }
	// Invariant: confirmedIndex is at most position.Index.
	confirmedIndex uint64
	held           []Publication
	heldItemCount  int
}

// Reset starts from a state that was opened or installed. It drops the output of the earlier state, which may have
// diverged.
func (t *Tracker) Reset(position state.Position, now time.Duration) {
	*t = Tracker{position: position}
	t.recordChecksums([]uint64{position.Checksum})
	t.hold(Publication{Output: &state.Output{Position: position}, IsReset: true, heldAt: now})
}

// Record takes the result of Batches.
func (t *Tracker) Record(output *state.Output, now time.Duration) {
	previous, next := t.position, output.Position
	if next.Index <= previous.Index || next.Revision < previous.Revision || next.LeaseClock < previous.LeaseClock {
		invariant.Fail("index %d, revision %d and lease clock %v follow %d, %d and %v",
			next.Index, next.Revision, next.LeaseClock, previous.Index, previous.Revision, previous.LeaseClock)
	}
	t.position = next
	t.recordChecksums(output.Checksums)
	t.hold(Publication{Output: output, heldAt: now})
}

// recordChecksums stores the checksums of the entries that end at the position.
func (t *Tracker) recordChecksums(checksums []uint64) {
	for offset, checksum := range checksums {
		index := t.position.Index - uint64(len(checksums)-1-offset)
		slot := &t.checksums[index%checksumHistoryLength]
		slot.index, slot.checksum = index, checksum
	}
}

func (t *Tracker) hold(publication Publication) {
	if t.heldItemCount > maxHeldItems {
		// No peer remembers the checksums of a long replay. Its clients recover as after a snapshot.
		last := t.held[len(t.held)-1]
		output := &state.Output{Position: last.Position, Rules: last.Rules}
		reset := Publication{Output: output, IsReset: true, heldAt: t.held[0].heldAt}
		t.held, t.heldItemCount = []Publication{reset}, reset.countItems()
	}
	t.held = append(t.held, publication)
	t.heldItemCount += publication.countItems()
}

// Confirm reports that another member has this state's checksum at index, and passes the output up to it to publish.
func (t *Tracker) Confirm(index uint64, publish func(Publication)) {
	if index < t.confirmedIndex || index > t.position.Index {
		invariant.Fail("confirmed index %d is outside [%d, %d]", index, t.confirmedIndex, t.position.Index)
	}
	t.confirmedIndex = index
	publishedCount := 0
	for ; publishedCount < len(t.held) && t.held[publishedCount].Position.Index <= index; publishedCount++ {
		t.heldItemCount -= t.held[publishedCount].countItems()
		publish(t.held[publishedCount])
	}
	t.held = slices.Delete(t.held, 0, publishedCount)
}

// FindChecksum returns the state checksum after the entry at index, if that is one of the latest applied entries.
func (t *Tracker) FindChecksum(index uint64) (checksum uint64, found bool) {
	slot := t.checksums[index%checksumHistoryLength]
	return slot.checksum, index != 0 && slot.index == index
}

// Position describes the applied state. The caller must not modify it.
func (t *Tracker) Position() *state.Position { return &t.position }

// ConfirmedIndex returns the argument of the latest Confirm since Reset, or 0.
func (t *Tracker) ConfirmedIndex() uint64 { return t.confirmedIndex }

// HoldsOutput reports whether any output awaits a confirmation.
func (t *Tracker) HoldsOutput() bool { return len(t.held) > 0 }

// HeldSince returns the time of the oldest output that awaits a confirmation. It requires HoldsOutput.
func (t *Tracker) HeldSince() time.Duration { return t.held[0].heldAt }
