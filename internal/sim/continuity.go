package sim

import (
	"slices"

	"github.com/rookline/lockcell/internal/continuity"
	"github.com/rookline/lockcell/internal/replica"
	"github.com/rookline/lockcell/internal/wire"
)

// continuityStore is a machine's tmpfs. It implements continuity.Store.
type continuityStore struct {
	raftID uint64
	record continuity.Record
	exists bool
}

func (c *continuityStore) Load(raftID uint64) (continuity.Record, bool) {
	if c.raftID != raftID {
		*c = continuityStore{raftID: raftID}
	}
	return c.record, c.exists
}

func (c *continuityStore) Save(record continuity.Record) { c.record, c.exists = record, true }

// confirmCurrentDisks is an operator who runs `confirm-disks` when the status asks for it, and knows
// which disks are current. A cell whose voters all have their data must recover without that operator.
func (s *simulation) confirmCurrentDisks() {
	if !s.hasOperator || !s.hasLostVoter() {
		return
	}
	for _, h := range s.hosts {
		if e := h.getEngine(); e != nil && !h.disk.isRolledBack && e.core.NeedsConfirmation() {
			e.postToCore(func(core *replica.Core) {
				_ = core.ConfirmDisk(&wire.ConfirmDisk{AcceptDataLoss: true}) // The next poll repeats it.
			})
		}
	}
}

// hasLostVoter reports whether a replica may be waiting for a Raft ID that cannot vote.
func (s *simulation) hasLostVoter() bool {
	return s.log.getSettledMembership() != s.log.getMembership() || slices.ContainsFunc(s.hosts, func(h *host) bool { return h.hasLostData })
}
