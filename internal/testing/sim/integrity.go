package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	maxScrubTime = 500 * time.Millisecond
	// periodicScrubProbability applies at each maintenance of a damaged replica.
	periodicScrubProbability = 0.1
	// disputeOperatorDelay is the time without faults after which an operator ends a dispute that no replica can decide.
	disputeOperatorDelay = 10 * time.Second

	stateOperatorEndedDispute = "an operator ended a dispute"
	stateDamagedSnapshot      = "refused a damaged snapshot"
)

// Publish checks that no client sees anything of a diverged state.
func (p *process) Publish(publication apply.Publication) {
	s, position := p.simulation, publication.Position
	// The checker has no log before the first election.
	if position.Index != 0 && s.log.getLastIndex() != 0 && !p.host.hasLostHistory &&
		position.Checksum != s.log.getEntry(position.Index).checksum {
		s.failf("answer from a diverged state", "%s publishes index %d", p.host, position.Index)
	}
}

func verifyRecords(store kv.Reader) error {
	return state.VerifyRecords(store, func(_, _ []byte) error { return nil })
}

// RequestScrub takes number 0 for a scrub that the core has not requested. As in the server, every scrub
// also answers the requests that precede it.
func (e *engine) RequestScrub(number uint64) {
	number = max(number, e.latestScrubNumber)
	e.latestScrubNumber = number
	e.simulation.schedule(&e.tasks, e.simulation.drawSkewedDuration(maxScrubTime, 6), func() {
		if e.machine.Scrub(func() error { return verifyRecords(e.disk.store) }) == nil {
			e.postToCore(func(core *replica.Core) { core.PassScrub(number) })
		}
	})
}

// hasDamage also covers the state that a crash would bring back.
func (e *engine) hasDamage() bool {
	return errors.Join(e.machine.Damage(), verifyRecords(e.disk.store), verifyRecords(e.disk.store.CloneDurable())) != nil
}

func (in *injector) damageRecord(target *host) bool {
	return target.getEngine() != nil && !target.hasLostData && in.simulation.canLoseData(target) && target.damageFile()
}

// damageFile changes a record of one file of a running replica, and returns false if it has none. It keeps
// the key of the metadata, without which the next write would diverge.
func (h *host) damageFile() bool {
	s, keys := h.simulation, [][]byte(nil)
	s.requireNoError(state.VerifyRecords(h.disk.store, func(key, _ []byte) error {
		if key[0] == 'c' || key[0] == 'f' {
			keys = append(keys, bytes.Clone(key))
		}
		return nil
	}))
	if len(keys) == 0 {
		return false
	}
	key, batch := drawElement(s.random, keys...), h.disk.Store().NewBatch()
	_, err := h.disk.store.Get(key, func(value []byte) error {
		batch.Delete(key)
		value = bytes.Clone(value)
		switch choice := s.random.IntN(3); {
		case key[0] == 'f' || choice == 0:
			value[s.random.IntN(len(value))] ^= 1 << s.random.IntN(8)
		case choice == 1:
			key[len(key)-1] ^= 1 << s.random.IntN(8)
		default:
			return nil
		}
		batch.Set(key, value)
		return nil
	})
	s.requireNoError(errors.Join(err, batch.Commit(h.getEngine().machine.Position().Index)))
	h.hasLostData, s.model.timeline.hasDamagedFile = true, true
	return true
}

// canDecideDispute reports whether two correct voters remember the checksum of one entry from index on.
func (s *simulation) canDecideDispute(index uint64) bool {
	var witnesses []*engine
	for _, h := range s.listMembers() {
		e := h.getEngine()
		if e == nil || e.core == nil || e.disk.divergedIndex != 0 || !e.core.IsVoter(e.disk.getRaftID()) {
			continue
		}
		if slices.ContainsFunc(witnesses, func(other *engine) bool {
			return max(index, e.process.openedIndex, other.process.openedIndex) <= min(e.machine.Position().Index, other.machine.Position().Index)
		}) {
			return true
		}
		witnesses = append(witnesses, e)
	}
	return false
}

// mayNeedSnapshot reports whether one member has truncated entries that another has not applied. Otherwise
// the log alone can bring every voter to a disputed entry.
func (s *simulation) mayNeedSnapshot() bool {
	members := s.listMembers()
	return slices.ContainsFunc(members, func(receiver *host) bool {
		e := receiver.getEngine()
		return e != nil && slices.ContainsFunc(members, func(sender *host) bool { return e.machine.Position().Index+1 < sender.disk.log.FirstIndex() })
	})
}

// hasUndecidableDispute reports whether the correct replica of h disputes a state that no longer exists. With fewer than
// five replicas, the loss of that state must end the dispute.
func (s *simulation) hasUndecidableDispute(h *host) bool {
	return len(s.hosts) >= 5 && h.disk.hasDispute() &&
		!slices.ContainsFunc(s.listMembers(), func(member *host) bool { return member.disk.divergedIndex != 0 })
}

func (h *host) restartWithConfirmedState() {
	h.kill()
	h.confirmsDisputedState = true
	h.start()
}

// maybeEndDispute follows docs/operations/recovery.md, if the cell cannot decide whether e has diverged.
func (s *simulation) maybeEndDispute(e *engine) {
	if !s.hasOperator || e.disk.divergedIndex == 0 && !s.hasUndecidableDispute(e.host) {
		return
	}
	if e.disputeDuration == 0 {
		e.disputeIndex = e.machine.Position().Index
	}
	if s.canDecideDispute(e.disputeIndex) || !s.mayNeedSnapshot() {
		e.disputeDuration = 0
	} else if e.disputeDuration += maintenanceInterval; e.disputeDuration == disputeOperatorDelay {
		s.countState(stateOperatorEndedDispute)
		s.schedule(&e.tasks, 0, func() {
			if e.disk.divergedIndex != 0 {
				e.host.kill()
				e.host.replaceDisk(newDisk())
				e.host.start()
			}
			for _, h := range s.listMembers() {
				if s.hasUndecidableDispute(h) {
					h.restartWithConfirmedState()
				}
			}
		})
	}
}
