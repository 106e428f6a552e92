// Package compatibility tests that the current source opens the stored data of every release.
//
// Each directory in testdata holds a data directory, a snapshot stream and a backup that one release
// wrote, and transcripts of the responses that the same release gave when it opened them. These
// files never change. Add those of a new release with:
//
//	go test ./test/compatibility -run WriteFixtures -release COMMIT
package compatibility
