// Package lockhistory stores the latest grants and releases of every lock. journal/decisions/lock-history.md has the
// reasons.
//
// An event costs no lookup and no record of its own. The hash of its lock's path selects a bucket, and the event moves
// through three places:
//
//   - The journal has one record with the events of each entry. Each bucket also keeps its events in memory, in its
//     tail, which Load rebuilds from the journal.
//   - As the journal grows, the buckets take turns to store their tails as blocks. A round is one turn of every bucket.
//     A journal record is deleted one round after it was written.
//   - Once in a fixed number of rounds, a bucket compacts its blocks into one, without the events that their locks no
//     longer retain.
//
// Blocks belong to a generation. When one is full, a range deletion drops the generation before it.
//
// The package writes the records of KindLockHistory and KindLockJournal, and reads no other table.
package lockhistory
