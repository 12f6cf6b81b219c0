// Package knownbug marks a test as expected to fail, while the bug that it shows is open.
// Each such bug has a file of its name in journal/bugs, and a line in the README's known issues.
package knownbug

import "testing"

// Expect ends a test that shows an open bug. The breach says which promise the test saw broken, and is nil if it saw none.
// The test is then skipped under the bug's name, or fails if the bug no longer shows. A test that has already failed stays so.
func Expect(t testing.TB, name string, breach error) {
	t.Helper()
	if breach == nil {
		t.Fatalf("the known bug %s no longer shows: make this an ordinary test, and take the bug off the known issues", name)
	}
	t.Skipf("known bug %s: %v", name, breach)
}

// Unsteady is Expect for a bug that does not show on every run. A run in which it does not show passes.
func Unsteady(t testing.TB, name string, breach error) {
	t.Helper()
	if breach != nil {
		Expect(t, name, breach)
	}
}
