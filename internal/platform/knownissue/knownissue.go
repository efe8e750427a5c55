// Package knownissue marks a test as expected to fail, because it shows a bug that docs/known-issues.md lists.
// Only tests import it.
package knownissue

import "testing"

// Check records the result of a deterministic test of an open bug. violation is the broken promise, or nil if the bug did not show.
// A violation skips the test. Its absence fails the test, so that a fix also removes the mark and the entry.
func Check(t testing.TB, bugNumber int, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("bug %d is expected to fail and did not: make this a regular test, and remove the bug from docs/known-issues.md", bugNumber)
	}
	Report(t, bugNumber, violation)
}

// Report is Check for a test whose result depends on timing. It skips the test with that result, and never fails it.
func Report(t testing.TB, bugNumber int, violation error) {
	t.Helper()
	if violation == nil {
		t.Skipf("bug %d is open, and did not show in this run", bugNumber)
	}
	t.Skipf("expected failure, bug %d: %v", bugNumber, violation)
}
