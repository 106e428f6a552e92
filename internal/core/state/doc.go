// Package state is the deterministic state machine that every replica applies the log to: files, sessions, locks,
// request results, shard groups, histories, access rules and quotas.
//
// Each table has a package below this one. Machine dispatches commands and reads to the tables, orders the steps of an
// entry and of a session's removal, and keeps reads from seeing half an entry. It writes no record itself. A package
// imports only packages from the lines below its own:
//
//	results       executes each request ID at most once
//	groups        shard groups; observes the transitions of locks
//	filehistory   past versions of files, and administrative changes
//	files, locks  files and transactions; claims and queues
//	lockhistory   the latest grants and releases of each lock
//	sessions      leases and ownership
//	access        access rules and quotas
//	registry      the subscribers of the cell
//	txn           the header, and the writes, events and work of the current entry
//	eventrecord   the encoding of events
//	codec, slab   the encoding of records; memory without pointers
//
// The store holds the complete state. Sessions, locks, groups and the numbers of session results are also in memory.
// The stored keys and the checksum depend only on the log: not on how entries are grouped into Apply calls, on when
// the machine was opened, or on where a record lies in memory. The checksum covers the order of an entry's writes, so
// that order is part of the state format. TestGoldenChecksums fails if it changes.
package state
