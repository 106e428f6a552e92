package state

import (
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
)

// The rules of format 2, for the entries that precede the upgrade. They must never change.

const format2WorkPerEntry = 1024

func (m *Machine) performFormat2Expiries(commandCount int) {
	m.tx.Work.BeginStep(txn.UnlimitedWork)
	for budget := format2WorkPerEntry; budget > 0 &&
		m.sessions.FindDue() != slab.None; m.removeSession(m.sessions.FindDue()) {
		budget -= 1 + m.sessions.Get(m.sessions.FindDue()).CountRecords()
	}
	for budget := format2WorkPerEntry; budget > 0 && m.locks.FindDueLock() != slab.None; budget-- {
		m.locks.EndLockDelay(m.locks.FindDueLock())
	}
	m.results.ExpireQueuedResults(format2WorkPerEntry + 2*commandCount)
}
