// Package files executes transactions on files, and reads files, directories and subtrees.
//
// It writes the records of KindFileInfo, KindFileContent and KindEphemeralFile. It reads sessions and access rules, and
// changes only the count of ephemeral files in a session, and the count of bytes in a quota. It does not know locks:
// a SequencerCheck decides the fence of a transaction. A ChangeRecorder keeps the history. Its reads use only the
// store, and need no lock against entries.
package files
