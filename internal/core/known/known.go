// Package known marks the tests of bugs that are still open, which docs/known-issues.md lists. Only tests import it.
package known

import "testing"

// Issue ends a test that is expected to fail. If its bug no longer shows, the test fails, so that the list stays true.
func Issue(t testing.TB, shows bool) {
	t.Helper()
	if !shows {
		t.Fatal("this known issue no longer shows: make this a plain test, and take the issue out of docs/known-issues.md")
	}
	t.Skip("expected failure: a known issue")
}

// Race is Issue for a bug that shows only sometimes.
func Race(t testing.TB, shows bool) {
	t.Helper()
	t.Skip("expected failure: a known issue; it showed this time: ", shows)
}
