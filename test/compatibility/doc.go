// Package compatibility tests that the current source opens the stored data of every release.
//
// Each directory in testdata holds a data directory and a backup file that one release wrote, and transcripts of the
// responses that the same release gave when it opened them. These files never change. A release that may run beside
// this one also has a snapshot stream. Add the files of a new release with:
//
//	go test ./test/compatibility -run WriteFixtures -release COMMIT
package compatibility
