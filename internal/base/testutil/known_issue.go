package testutil

import "testing"

// ExpectKnownIssue marks a test as an expected failure: it fails once the behaviour is correct.
func ExpectKnownIssue(t testing.TB, isCorrect bool) {
	t.Helper()
	if isCorrect {
		t.Error("the bug no longer shows: assert the correct behaviour, and delete its line in knownissues/README.md")
	}
}
