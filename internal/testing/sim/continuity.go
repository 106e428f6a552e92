package sim

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

// continuityStore is a machine's tmpfs. It implements continuity.Store.
type continuityStore struct {
	raftID uint64
	record continuity.Record
	exists bool
}

func (c *continuityStore) Load(raftID uint64) (continuity.Record, bool, error) {
	if c.raftID != raftID {
		*c = continuityStore{raftID: raftID}
	}
	return c.record, c.exists, nil
}

func (c *continuityStore) Save(record continuity.Record) { c.record, c.exists = record, true }

// confirmCurrentDisks is an operator who runs `confirm-disks` when the status asks for it, and knows
// which disks are current. A cell whose voters all have their data, or four of five, must recover without that operator.
func (s *simulation) confirmCurrentDisks() {
	if !s.hasOperator || !s.mayLackUnverifiedQuorum() {
		return
	}
	for _, h := range s.hosts {
		if e := h.getEngine(); e != nil && e.core != nil && !h.disk.isRolledBack && e.core.NeedsConfirmation() {
			s.countState("an operator confirmed a disk")
			e.postToCore(func(core *replica.Core) {
				_ = core.ConfirmDisk(&wire.ConfirmDisk{AcceptDataLoss: true}) // The next poll repeats it.
			})
		}
	}
}

// mayLackUnverifiedQuorum reports whether a cold start may need the vote of a Raft ID that has lost its data.
func (s *simulation) mayLackUnverifiedQuorum() bool {
	if s.log.getSettledMembership() != s.log.getMembership() {
		return true
	}
	voters := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return s.log.getSettledVoterID(h) == 0 })
	voterCount := len(voters)
	intactCount := len(slices.DeleteFunc(voters, func(h *host) bool { return h.hasLostData }))
	return intactCount < min(voterCount, voterCount-(voterCount/2+1)+2)
}

// Restore has nothing to do, because only a reboot removes the record.
func (c *continuityStore) Restore() {}
