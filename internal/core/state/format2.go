package state

// The rules of format 2, for the entries that precede the upgrade. They must never change.

const format2WorkPerEntry = 1024

// getMaxWorkPerStep is unlimited in format 2, which ends a session or advances a queue in one step.
func (m *Machine) getMaxWorkPerStep() int {
	if m.header.Format == oldestFormatVersion {
		return unlimitedWork
	}
	return m.bounds.maxWorkPerStep
}

func (m *Machine) performFormat2DueWork(commandCount int) {
	m.work.beginStep(unlimitedWork)
	for budget := format2WorkPerEntry; budget > 0 && m.findDueSession() != none; m.removeSession(m.findDueSession()) {
		budget -= 1 + m.sessions.get(m.findDueSession()).countRecords()
	}
	for budget := format2WorkPerEntry; budget > 0 && m.findDueLock() != none; budget-- {
		m.endLockDelay(m.findDueLock())
	}
	m.expireQueuedResults(format2WorkPerEntry + 2*commandCount)
}

// isDelayed depends only on the lease clock. In format 2, a lock-delay lasts until its turn in the due work.
func (m *Machine) isDelayed(l *lock) bool {
	return l.delayedUntil > m.header.LeaseClock || l.delaySerial != 0 && m.header.Format == oldestFormatVersion
}
