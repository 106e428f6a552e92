package locks

// The rules of format 2, for the entries that precede the upgrade. They must never change.

// isDelayed depends only on the lease clock. In format 2, a lock-delay lasts until its turn among the expiries of an
// entry.
func (t *Table) isDelayed(l *lock) bool {
	return l.delayedUntil > t.tx.Header.LeaseClock || l.delaySerial != 0 && !t.tx.HasFormat3()
}
