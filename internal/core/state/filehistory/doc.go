// Package filehistory keeps the changes of permanent files with the contents that they replaced, and the administrative
// changes. It answers reads at past points. journal/decisions/file-history.md compares its layout with the
// alternatives.
//
// The version of a file at a revision is the one that its first later change replaced, or else the current one.
//
// A change belongs to an account: that of the deepest subtree with a retention, or else that of its top-level
// directory. Each account appends to its newest segment, a range of keys of KindFileChange that is ordered by path and
// revision. Eviction drops an account's oldest segment with one range deletion, and raises the oldest point at which
// its files can be read. Accounts, segments, skipped revisions and the periods of read permissions are records of
// KindHistoryIndex, and are also in memory.
//
// No entry reads a record of KindFileChange, so damage there changes no result of a mutation. The digest omits those
// records. Each has a checksum instead, and each segment the sum of their hashes.
package filehistory
