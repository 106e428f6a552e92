// Package groups holds the shard groups: their settings, workers, moves and failures, and the planner's views of them.
//
// It writes the records of KindGroup, and reads sessions, access rules and quotas. A shard's owner is the holder of the
// shard's lock, so the package adds and removes the claims of workers through locks.Table, and learns of every change
// of a claim as a locks.Observer. It decides no placement: package planner does.
package groups
