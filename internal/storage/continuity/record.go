// Package continuity tells whether a replica's disk is the one that the replica last wrote.
//
// Nothing on a disk can reveal that the disk was reverted. A replica therefore keeps a record of its
// log in memory that outlasts its process, but not a reboot, and compares the two when it starts.
package continuity

// Record holds the latest vote and the last entry that a replica may have acknowledged. The durable log
// contains both at every instant, so no crash makes a current disk appear outdated.
type Record struct {
	Term, Vote          uint64
	LastIndex, LastTerm uint64
	// IsComplete is false if the replica may have acknowledged more before this record was created.
	IsComplete bool
	// ReplacesMember is set while the log is empty, if an earlier replica of the data directory belonged to a cell.
	ReplacesMember bool
	// CounterOffset is the highest of all cells that the data directory has belonged to. It is a multiple of 2^45.
	CounterOffset uint64
}

// Store holds the record of one data directory.
type Store interface {
	// Load is called once, before Save. After an error the replica must not run, because its record would become stale.
	// record.ReplacesMember and record.CounterOffset are valid even if found is false.
	Load(raftID uint64) (record Record, found bool, err error)
	// Save replaces the record atomically. It does not block.
	Save(record Record)
	// Restore stores the latest record again if something has removed it.
	Restore()
}
