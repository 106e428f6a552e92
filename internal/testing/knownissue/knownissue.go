// Package knownissue marks the tests of the bugs that docs/known-issues.md and docs/limits.md list.
package knownissue

import "testing"

// ExpectFailure takes the result of a check of the promise that the bug issueID breaks. It fails the test if the
// promise holds, so that the list stays true. The test's setup must fail in the ordinary way.
func ExpectFailure(t testing.TB, issueID string, isPromiseKept bool) {
	t.Helper()
	if isPromiseKept {
		t.Errorf("%s no longer shows: make this an ordinary test, and remove its entry from the docs", issueID)
	} else {
		t.Logf("expected failure: %s", issueID)
	}
}
