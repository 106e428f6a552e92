// Package txn is the context in which the tables execute a log entry: the header with the counters and the lease
// clock, the entry's writes and events, its budget of work, the disk pressure, and the reply to the current command.
//
// Every write of a table passes through its WriteBuffer, which maintains the checksum and the digest. The package
// itself writes only the header, the digest and the watch history. It knows no table.
package txn
