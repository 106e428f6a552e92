package logwire

// CommittedEntry is one log entry for the state machine.
type CommittedEntry struct {
	Index, Term uint64
	// Payload is an encoded Entry. It is nil in the entries of the consensus layer.
	Payload []byte
	// Configuration, if not nil, is an encoded peerwire.Configuration that must be stored with the entry's effects.
	Configuration []byte
}

// CommittedBatch holds consecutive committed entries.
type CommittedBatch struct{ Entries []CommittedEntry }
