// Package locks holds the locks: their holders and waiters, lock-delays and sequencers.
//
// It writes the records of KindLock, and passes grants and releases to the lock history. It reads sessions, access
// rules and quotas, and changes only the list and the counts of claims in a session, and the count of claims in a
// quota. It does not know shard groups: each change of a claim is a Transition, which goes to the Observer that
// state.Machine has set.
package locks
